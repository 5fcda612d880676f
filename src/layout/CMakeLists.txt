stripecast_add_library(layout DEPENDS stripecast_base protobuf::libprotobuf)

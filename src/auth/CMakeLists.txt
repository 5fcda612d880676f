stripecast_add_library(auth DEPENDS stripecast_base protobuf::libprotobuf)

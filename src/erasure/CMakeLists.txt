stripecast_add_library(erasure DEPENDS stripecast_base protobuf::libprotobuf)

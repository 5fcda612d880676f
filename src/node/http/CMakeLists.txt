stripecast_add_library(node_http DEPENDS stripecast_node_push Boost::url)

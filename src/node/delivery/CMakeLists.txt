stripecast_add_library(node_delivery DEPENDS stripecast_node_reconstruction stripecast_node_position
                       TEST_DEPENDS stripecast_simulation)

stripecast_add_library(node_push DEPENDS stripecast_node_reconstruction stripecast_node_positions
                       TEST_DEPENDS stripecast_simulation)

stripecast_add_library(headend_streams DEPENDS stripecast_headend_api stripecast_headend_catalog
                       TEST_DEPENDS stripecast_client_api stripecast_metadata stripecast_node_delivery stripecast_simulation)

stripecast_add_library(control_plane DEPENDS stripecast_client_api stripecast_headend_cluster
                                             stripecast_node_membership stripecast_simulation)

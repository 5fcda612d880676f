stripecast_add_library(gateway_playback DEPENDS stripecast_client_api stripecast_packaging stripecast_viewer
                       TEST_DEPENDS stripecast_simulation)

stripecast_add_library(gateway_playback DEPENDS stripecast_client_api stripecast_gateway_cache stripecast_packaging
                       TEST_DEPENDS stripecast_simulation)

stripecast_add_library(protocol DEPENDS stripecast_rpc nlohmann_json::nlohmann_json ICU::uc TEST_DEPENDS stripecast_simulation)

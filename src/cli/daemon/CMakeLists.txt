stripecast_add_library(daemon DEPENDS stripecast_config CLI11::CLI11)

find_package(ICU REQUIRED COMPONENTS uc)

stripecast_add_library(gateway_playlists DEPENDS stripecast_layout stripecast_media_tracks ICU::uc)

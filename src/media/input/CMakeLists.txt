find_package(ICU REQUIRED COMPONENTS i18n uc)

stripecast_add_library(media_input DEPENDS stripecast_media_tracks PkgConfig::libavformat ICU::i18n ICU::uc)

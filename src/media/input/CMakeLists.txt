find_package(ICU REQUIRED COMPONENTS i18n uc)
pkg_check_modules(libswresample REQUIRED IMPORTED_TARGET GLOBAL libswresample)

stripecast_add_library(media_input DEPENDS stripecast_media_tracks PkgConfig::libavformat PkgConfig::libswresample
                                           ICU::i18n ICU::uc)

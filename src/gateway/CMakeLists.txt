find_package(ZLIB REQUIRED)

stripecast_add_subdirectories(cache playback)
stripecast_add_web_page(loader GetLoaderAssets)
stripecast_add_web_page(player GetPlayerAssets node_modules/hls.js/dist/hls.min.js
                        node_modules/dashjs/dist/modern/umd/dash.all.min.js)
stripecast_add_library(gateway DEPENDS ZLIB::ZLIB stripecast_gateway_playback stripecast_web_loader stripecast_web_player)

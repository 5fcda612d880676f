stripecast_add_library(packaging DIRECTORIES . dash hls segmenter DEPENDS stripecast_media stripecast_protocol)

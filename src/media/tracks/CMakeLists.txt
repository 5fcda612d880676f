stripecast_add_library(media_tracks DEPENDS stripecast_media_mp4 stripecast_media_ts protobuf::libprotobuf
                                            PkgConfig::libavcodec)

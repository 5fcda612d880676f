find_package(ICU REQUIRED COMPONENTS i18n uc)
find_package(LibXml2 REQUIRED)
pkg_check_modules(ffmpeg REQUIRED IMPORTED_TARGET GLOBAL libavcodec libavformat libavutil libswresample)

# The servers use no demuxer, so the linker omits libavformat and libxml2 from them.
stripecast_add_library(media DIRECTORIES . codecs demux demux/package mp4 mpegts subtitles timeline tracks validation
                       DEPENDS stripecast_erasure Boost::url ICU::i18n ICU::uc LibXml2::LibXml2 PkgConfig::ffmpeg)

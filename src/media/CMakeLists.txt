find_package(LibXml2 REQUIRED)
pkg_check_modules(ffmpeg REQUIRED IMPORTED_TARGET GLOBAL libavcodec libavformat libavutil libswresample)

# The viewer library joins tracks, and must not depend on FFmpeg.
set(interleaver_sources ${CMAKE_CURRENT_SOURCE_DIR}/mp4/box.cc ${CMAKE_CURRENT_SOURCE_DIR}/tracks/track_interleaver.cc)
add_library(stripecast_interleaver STATIC ${interleaver_sources})
target_link_libraries(stripecast_interleaver PUBLIC stripecast_erasure)

# The servers use no demuxer, so the linker omits libavformat and libxml2 from them.
stripecast_add_library(media DIRECTORIES . codecs demux demux/package mp4 mpegts subtitles timeline tracks validation
                       EXCLUDED_SOURCES ${interleaver_sources}
                       DEPENDS stripecast_interleaver Boost::url ICU::i18n ICU::uc LibXml2::LibXml2 PkgConfig::ffmpeg)

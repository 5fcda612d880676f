find_package(LibXml2 REQUIRED)

stripecast_add_library(media_package DEPENDS stripecast_media_input Boost::url LibXml2::LibXml2)

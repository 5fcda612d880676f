stripecast_add_library(hls_load DEPENDS stripecast_protocol)
target_include_directories(stripecast_hls_load PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(stripecast-hls-load hls_load_main.cc)
target_link_libraries(stripecast-hls-load PRIVATE stripecast_hls_load)

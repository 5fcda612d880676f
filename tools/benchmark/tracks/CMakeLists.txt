add_executable(split-tracks split_main.cc)
target_link_libraries(split-tracks PRIVATE stripecast_media)

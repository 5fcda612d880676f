cmake_minimum_required(VERSION 3.25)
project(play_title LANGUAGES CXX)

find_package(Stripecast 0.2 REQUIRED)

add_executable(play_title play_title.cc)
target_link_libraries(play_title PRIVATE Stripecast::viewer Stripecast::client_api)

find_package(CLI11 REQUIRED)

stripecast_add_library(load DIRECTORIES . http media
                       DEPENDS stripecast_config stripecast_client_api stripecast_ingest_planner stripecast_viewer
                       TEST_DEPENDS stripecast_simulation)
target_include_directories(stripecast_load PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(stripecast-load load_main.cc)
target_link_libraries(stripecast-load PRIVATE stripecast_load CLI11::CLI11)

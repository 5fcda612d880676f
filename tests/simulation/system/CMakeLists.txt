stripecast_add_library(system_simulation DEPENDS stripecast_headend stripecast_ingest stripecast_node
                                                 stripecast_simulation stripecast_viewer)
add_executable(stripecast-simulate simulate_main.cc)
target_link_libraries(stripecast-simulate PRIVATE stripecast_system_simulation)

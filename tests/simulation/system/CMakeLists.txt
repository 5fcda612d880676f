stripecast_add_library(system_simulation DEPENDS stripecast_gateway_playback stripecast_headend stripecast_ingest
                                                 stripecast_node stripecast_simulation stripecast_viewer)
add_executable(stripecast-simulate simulate_main.cc)
target_link_libraries(stripecast-simulate PRIVATE stripecast_system_simulation)

# The sanitizer presets run other seeds, and fewer.
add_test(NAME system_simulation COMMAND stripecast-simulate --seed $<IF:$<CONFIG:Release>,1,1001>
                                        --count $<IF:$<CONFIG:Release>,300,30>)
add_test(NAME rollback_simulation COMMAND stripecast-simulate --rollbacks --seed $<IF:$<CONFIG:Release>,1,1001>
                                          --count $<IF:$<CONFIG:Release>,100,10>)
add_test(NAME disk_simulation COMMAND stripecast-simulate --disks --seed $<IF:$<CONFIG:Release>,1,1001>
                                      --count $<IF:$<CONFIG:Release>,100,10>)
add_test(NAME shard_simulation COMMAND stripecast-simulate --shards --seed $<IF:$<CONFIG:Release>,1,1001>
                                       --count $<IF:$<CONFIG:Release>,50,5>)
add_test(NAME move_simulation COMMAND stripecast-simulate --moves --seed $<IF:$<CONFIG:Release>,1,1001>
                                      --count $<IF:$<CONFIG:Release>,50,5>)
add_test(NAME position_simulation COMMAND stripecast-simulate --positions --seed $<IF:$<CONFIG:Release>,1,1001>
                                          --count $<IF:$<CONFIG:Release>,50,5>)
add_test(NAME copy_simulation COMMAND stripecast-simulate --copies --seed $<IF:$<CONFIG:Release>,1,1001>
                                      --count $<IF:$<CONFIG:Release>,50,5>)
set(simulations system_simulation rollback_simulation disk_simulation shard_simulation move_simulation
                position_simulation copy_simulation)
if(CMAKE_BUILD_TYPE STREQUAL Release)
  set_tests_properties(${simulations} PROPERTIES RUN_SERIAL ON)
else()
  # Their slowest seeds leave most cores idle, so these start first and run beside the unit tests.
  set_tests_properties(${simulations} PROPERTIES PROCESSORS 8 COST 1000)
endif()

stripecast_add_library(commands DEPENDS stripecast_ingest_planner stripecast_ingest_transcode stripecast_local_cluster
                                        stripecast_library_backup stripecast_packaging stripecast_restart stripecast_viewer
                                        stripecast_worker CLI11::CLI11)
# CLI11 is header-only and dominates the compile time of each file.
set_target_properties(stripecast_commands PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 10)

add_executable(stripecast stripecast_main.cc)
# Remuxing allocates for each frame (journal/track-ingest.md). Sanitizers have their own allocator.
target_link_libraries(stripecast PRIVATE stripecast_commands $<$<CONFIG:Release>:jemalloc>)

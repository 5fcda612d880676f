if(NOT TARGET stripecast_ingest OR NOT TARGET stripecast_media OR NOT EXISTS ${PROJECT_SOURCE_DIR}/src/client/api/catalog_api.cc)
  return()
endif()
stripecast_add_library(commands DEPENDS stripecast_ingest stripecast_local_cluster stripecast_media stripecast_viewer
                                        stripecast_headend_streams CLI11::CLI11)

add_executable(stripecast stripecast_main.cc)
target_link_libraries(stripecast PRIVATE stripecast_commands)

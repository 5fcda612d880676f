# Built only by the `fuzz` preset, since libFuzzer needs Clang.
if(NOT CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
  return()
endif()

add_custom_target(fuzzers)

function(stripecast_add_fuzzer name)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc fuzzer.cc)
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzzer)
endfunction()

stripecast_add_fuzzer(credentials stripecast_protocol)
stripecast_add_fuzzer(manifest stripecast_layout)
stripecast_add_fuzzer(media stripecast_media)
stripecast_add_fuzzer(position_log stripecast_node_position stripecast_simulation)
stripecast_add_fuzzer(replica_files stripecast_storage)
stripecast_add_fuzzer(server_input stripecast_protocol stripecast_simulation)

# stripecast_add_library(NAME [DEPENDS target...] [TEST_DEPENDS target...])
#
# Builds the .cc and .proto files of the current directory as the library stripecast_NAME, and its *_test.cc files as
# the test program NAME_test. Files named *_main.cc are left for add_executable.
function(stripecast_add_library name)
  cmake_parse_arguments(ARG "" "" "DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
  file(GLOB proto_files CONFIGURE_DEPENDS *.proto)
  list(FILTER sources EXCLUDE REGEX "_(test|main)\\.cc$")

  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  foreach(proto_file ${proto_files})
    file(RELATIVE_PATH relative_path ${PROJECT_SOURCE_DIR}/src ${proto_file})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated_directory}/${relative_path})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated_directory} ${proto_file}
      DEPENDS ${proto_file})
    list(APPEND sources ${stem}.cc)
  endforeach()

  add_library(stripecast_${name} STATIC ${sources})
  target_include_directories(stripecast_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_include_directories(stripecast_${name} SYSTEM PUBLIC $<BUILD_INTERFACE:${generated_directory}>)
  target_link_libraries(stripecast_${name} PUBLIC ${ARG_DEPENDS})

  if(BUILD_TESTING AND test_sources)
    add_executable(${name}_test ${test_sources})
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
    target_link_libraries(${name}_test PRIVATE stripecast_${name} ${ARG_TEST_DEPENDS} GTest::gmock_main rapidcheck)
    # One process for each case, so that the cases of a slow program run in parallel.
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}_test. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST
                         DISCOVERY_TIMEOUT 60 PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1")
  endif()
endfunction()

function(stripecast_add_subdirectories)
  foreach(directory ${ARGN})
    file(GLOB list_file CONFIGURE_DEPENDS ${directory}/CMakeLists.txt)
    if(list_file)
      add_subdirectory(${directory})
    endif()
  endforeach()
endfunction()

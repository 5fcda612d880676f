# stripecast_add_library(NAME [DIRECTORIES directory...] [EXCLUDED_SOURCES path...] [DEPENDS target...]
#                        [TEST_DEPENDS target...])
#
# Builds the .cc and .proto files of DIRECTORIES (by default the current one) as the library stripecast_NAME, and their
# *_test.cc files as the test program NAME_test. Files named *_main.cc are left for add_executable.
function(stripecast_add_library name)
  cmake_parse_arguments(ARG "" "" "DIRECTORIES;EXCLUDED_SOURCES;DEPENDS;TEST_DEPENDS" ${ARGN})
  if(NOT ARG_DIRECTORIES)
    set(ARG_DIRECTORIES .)
  endif()
  set(files "")
  foreach(directory ${ARG_DIRECTORIES})
    get_filename_component(directory ${directory} ABSOLUTE)
    file(GLOB directory_files CONFIGURE_DEPENDS ${directory}/*.cc ${directory}/*.proto)
    list(APPEND files ${directory_files})
  endforeach()
  list(REMOVE_ITEM files ${ARG_EXCLUDED_SOURCES})
  set(sources ${files})
  set(test_sources ${files})
  set(proto_files ${files})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  list(FILTER proto_files INCLUDE REGEX "\\.proto$")
  list(FILTER sources INCLUDE REGEX "\\.cc$")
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

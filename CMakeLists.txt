cmake_minimum_required(VERSION 3.25)
project(stripecast VERSION 0.4.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)

include(cmake/dependencies.cmake)

option(BUILD_TESTING "Build the unit tests, the simulator and the fuzz targets" ON)
if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  include(GoogleTest)
  enable_testing()
endif()

include(cmake/targets.cmake)
include(cmake/web.cmake)

stripecast_add_subdirectories(src/base src/io src/erasure src/auth src/rpc src/protocol src/media src/packaging
                              src/metadata src/node src/headend src/client src/ingest src/gateway src/cli
                              tools/load tools/scenario)
if(BUILD_TESTING)
  stripecast_add_subdirectories(tools/benchmark tests/simulation tests/fuzz tests/support)
endif()

add_custom_target(programs)
add_dependencies(programs stripecast stripecast-node stripecast-headend stripecast-gateway stripecast-load
                 stripecast-heap-probe)
if(BUILD_TESTING)
  add_dependencies(programs library-player)
endif()

include(cmake/install.cmake)

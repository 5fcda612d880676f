find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)
add_compile_definitions(STRIPECAST_VERSION="${PROJECT_VERSION}")

stripecast_add_subdirectories(config daemon session local_cluster backup restart worker commands)

add_subdirectory(runtime)
add_subdirectory(control_plane)
add_subdirectory(system)
add_subdirectory(load)

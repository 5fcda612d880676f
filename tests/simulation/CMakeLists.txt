add_subdirectory(runtime)
add_subdirectory(control_plane)

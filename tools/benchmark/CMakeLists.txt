add_subdirectory(admission)
add_subdirectory(transport)

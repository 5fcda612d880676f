add_subdirectory(accounts)
add_subdirectory(admission)
add_subdirectory(transport)

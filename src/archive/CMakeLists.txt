add_subdirectory(storage)
add_module_group(archive protocol save server replay deletion)
target_link_libraries(archive_test PRIVATE feedrelay_roles)

file(READ initial_network.toml initial_network)
file(CONFIGURE OUTPUT initial_network.inc CONTENT "R\"toml(@initial_network@)toml\"\n" @ONLY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS initial_network.toml)

pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

# Not a library: the linker would drop the subcommands, which register themselves.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(feedrelay ${sources})
enable_unity_build(feedrelay)
target_include_directories(feedrelay PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
# For map_code_on_huge_pages.
target_link_options(feedrelay PRIVATE LINKER:-z,max-page-size=0x200000 LINKER:-z,separate-code)
target_link_libraries(feedrelay PRIVATE
  absl::time
  feedrelay_archive_deletion
  feedrelay_archive_save
  feedrelay_daemon
  feedrelay_grants
  feedrelay_media_endpoints
  feedrelay_roles_operator
  feedrelay_roles_publisher
  feedrelay_roles_subscriber
  PkgConfig::httplib
)

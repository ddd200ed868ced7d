pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET libmicrohttpd)
add_module(monitoring feedrelay_records PkgConfig::microhttpd prometheus-cpp-core)

# Embeds each file of dashboard/ as {"/NAME", R"asset(TEXT)asset"}.
file(GLOB dashboard_paths CONFIGURE_DEPENDS dashboard/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${dashboard_paths})
foreach(path ${dashboard_paths})
  cmake_path(GET path FILENAME name)
  file(READ ${path} text)
  string(APPEND dashboard_files "{\"/${name}\", R\"asset(${text})asset\"},\n")
endforeach()
file(CONFIGURE OUTPUT dashboard_files.inc CONTENT "@dashboard_files@" @ONLY)
target_include_directories(feedrelay_monitoring PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(monitoring_test PRIVATE feedrelay_roles)

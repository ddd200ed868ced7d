pkg_check_modules(URIPARSER REQUIRED IMPORTED_TARGET liburiparser)
add_module(media_common feedrelay_platform absl::hash absl::strings PkgConfig::URIPARSER)

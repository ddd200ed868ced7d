pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
add_module(link feedrelay_feed feedrelay_connection absl::btree PkgConfig::ISAL)

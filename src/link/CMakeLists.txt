pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
add_module(link feedrelay_connection feedrelay_feed absl::btree PkgConfig::ISAL)

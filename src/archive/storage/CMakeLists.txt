pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
add_module(storage feedrelay_wire absl::btree absl::strings PkgConfig::ISAL)

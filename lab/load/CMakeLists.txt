pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
add_module(lab_load feedrelay_lab_emulator feedrelay_lab_check feedrelay_roles absl::flat_hash_map PkgConfig::ISAL)

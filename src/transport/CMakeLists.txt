pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
add_module(transport feedrelay_security feedrelay_feed  PkgConfig::ISAL)

pkg_check_modules(SODIUM REQUIRED IMPORTED_TARGET libsodium)
add_module(security feedrelay_wire OpenSSL::SSL PkgConfig::SODIUM)

pkg_check_modules(URIPARSER REQUIRED IMPORTED_TARGET liburiparser)
pkg_check_modules(SRT REQUIRED IMPORTED_TARGET srt)
pkg_check_modules(RIST REQUIRED IMPORTED_TARGET librist)
add_module(media feedrelay_runtime absl::hash absl::strings absl::time OpenSSL::Crypto PkgConfig::URIPARSER PkgConfig::SRT PkgConfig::RIST)

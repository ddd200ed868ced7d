pkg_check_modules(RIST REQUIRED IMPORTED_TARGET librist)
add_module(media_rist feedrelay_media_rtp PkgConfig::RIST)

pkg_check_modules(SRT REQUIRED IMPORTED_TARGET srt)
add_module(media_srt feedrelay_media_common feedrelay_srt_protocol PkgConfig::SRT)

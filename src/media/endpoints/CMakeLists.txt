add_module(media_endpoints feedrelay_admission_protocol feedrelay_media_file feedrelay_media_rist feedrelay_media_srt
           feedrelay_media_switching absl::time)

add_module_group(media common mpegts udp rtp srt rist file switching endpoints)

add_executable(stream_probe stream_probe.cpp test_stream.cpp)
add_executable(peer_node peer_node.cpp rist_link.cpp srt_link.cpp test_stream.cpp)
target_link_libraries(stream_probe PRIVATE feedrelay_media)
target_link_libraries(peer_node PRIVATE feedrelay_media)

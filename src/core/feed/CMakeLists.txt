add_module(feed feedrelay_wire absl::inlined_vector)

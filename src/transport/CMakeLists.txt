add_module(transport feedrelay_security feedrelay_feed absl::inlined_vector)

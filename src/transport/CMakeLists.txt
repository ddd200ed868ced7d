add_module(transport feedrelay_security feedrelay_wire absl::inlined_vector)

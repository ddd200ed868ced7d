add_module(feed feedrelay_wire)

add_module(runtime feedrelay_wire)

add_module(node feedrelay_routing)

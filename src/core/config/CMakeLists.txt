add_module(config feedrelay_security)

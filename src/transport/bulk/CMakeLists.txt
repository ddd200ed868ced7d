add_module(bulk feedrelay_connection)

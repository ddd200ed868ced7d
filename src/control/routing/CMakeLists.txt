add_module(routing feedrelay_link)

add_module(node feedrelay_admission)

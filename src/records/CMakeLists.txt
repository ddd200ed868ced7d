add_module(records feedrelay_admin feedrelay_node feedrelay_runtime feedrelay_storage absl::time)

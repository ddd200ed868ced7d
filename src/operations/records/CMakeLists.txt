add_module(records feedrelay_admin feedrelay_roles_protocol absl::btree absl::time)

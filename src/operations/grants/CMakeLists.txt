add_module(grants feedrelay_admin absl::strings absl::time)

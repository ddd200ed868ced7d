add_module(base fmt::fmt spdlog::spdlog absl::flat_hash_map absl::strings Threads::Threads)

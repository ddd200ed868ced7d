add_module(lab_load feedrelay_lab_emulator feedrelay_lab_check feedrelay_roles absl::flat_hash_map)
if(FEEDRELAY_SANITIZERS)
  target_compile_definitions(feedrelay_lab_load PRIVATE FEEDRELAY_HAS_SANITIZER)
endif()

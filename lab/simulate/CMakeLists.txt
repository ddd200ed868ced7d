if(TARGET feedrelay_node)
  add_module(lab_simulate feedrelay_lab_check feedrelay_node)
  target_compile_definitions(feedrelay_lab_simulate INTERFACE FEEDRELAY_HAS_SIMULATOR)
endif()

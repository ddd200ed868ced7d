# add_module builds the unit tests of each module, and pytest runs e2e/.
if(FEEDRELAY_SANITIZERS MATCHES fuzzer)
  add_subdirectory(fuzz)
endif()

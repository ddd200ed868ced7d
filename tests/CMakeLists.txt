# add_module builds the unit tests of each module, and pytest runs e2e/.
if(FEEDRELAY_SANITIZERS MATCHES fuzzer)
  add_subdirectory(fuzz)
endif()

# Python loads this library, so it is built without sanitizers.
pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
add_library(verifier_receiver MODULE independent/receiver.cpp)
target_link_libraries(verifier_receiver PRIVATE PkgConfig::ISAL)
target_compile_options(verifier_receiver PRIVATE -fno-sanitize=all)
target_link_options(verifier_receiver PRIVATE -fno-sanitize=all)
set_target_properties(verifier_receiver PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

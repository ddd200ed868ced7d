include(GoogleTest)

# The modules whose tests start threads. Only they run under TSan.
set(threaded_modules wire storage runtime media monitoring lab_emulator)
add_custom_target(threaded_tests)
add_library(test_default_logger OBJECT ${PROJECT_SOURCE_DIR}/tests/support/default_logger.cpp)
add_library(test_property_seed OBJECT ${PROJECT_SOURCE_DIR}/tests/support/property_seed.cpp)
target_link_libraries(test_default_logger PUBLIC spdlog::spdlog)

# Builds the static library feedrelay_NAME from the current directory's sources except main.cpp, and the test program
# NAME_test from tests/NAME/. The remaining arguments are the libraries that the module depends on.
function(add_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(feedrelay_${name} STATIC ${sources})
  target_include_directories(feedrelay_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(feedrelay_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY FEEDRELAY_MODULES feedrelay_${name})

  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cpp)
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE feedrelay_${name} test_default_logger test_property_seed GTest::gmock_main
                                               rapidcheck)
    # CTest starts each test case through this launcher. CMake has TEST_LAUNCHER only from version 3.29 on.
    set_target_properties(${name}_test PROPERTIES CROSSCOMPILING_EMULATOR
                                                  ${PROJECT_SOURCE_DIR}/tests/support/isolate_network.sh)
    set(label unit)
    if(name IN_LIST threaded_modules)
      add_dependencies(threaded_tests ${name}_test)
      set(label threads)
    endif()
    # One CTest test for each test case, so that they run in parallel.
    gtest_discover_tests(${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} TEST_PREFIX ${name}. NO_PRETTY_VALUES
                         DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${label})
  endif()
endfunction()

include(GoogleTest)
include(${CMAKE_CURRENT_LIST_DIR}/unity_build.cmake)

# The modules whose tests start threads. Only they run under TSan.
set(threaded_modules wire storage platform media monitoring lab_emulator)
add_custom_target(threaded_tests)
add_library(test_default_logger OBJECT ${PROJECT_SOURCE_DIR}/tests/support/default_logger.cpp)
add_library(test_property_seed OBJECT ${PROJECT_SOURCE_DIR}/tests/support/property_seed.cpp)
target_link_libraries(test_default_logger PUBLIC spdlog::spdlog)

# Builds the test program NAME_test, if there are sources, and links it with feedrelay_NAME.
function(add_test_program name)
  if(NOT ARGN)
    return()
  endif()
  add_executable(${name}_test ${ARGN})
  enable_unity_build(${name}_test)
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
endfunction()

# Sets `include_prefix` to the current directory as an #include names it, and `test_directory` to its mirror in tests/.
macro(locate_module)
  file(RELATIVE_PATH include_prefix ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX REPLACE "^src/" "" include_prefix ${include_prefix})
  set(test_directory ${PROJECT_SOURCE_DIR}/tests/${include_prefix})
endmacro()

# Builds the static library feedrelay_NAME from the current directory's sources except main.cpp. The remaining arguments
# are the libraries that the module depends on. The build fails if it includes a header of any other module.
function(add_module name)
  locate_module()
  set(visible_modules ${include_prefix})
  foreach(dependency IN LISTS ARGN)
    if(dependency MATCHES "^feedrelay_")
      get_target_property(modules ${dependency} FEEDRELAY_VISIBLE_MODULES)
      list(APPEND visible_modules ${modules})
    endif()
  endforeach()
  list(REMOVE_DUPLICATES visible_modules)

  file(GLOB files CONFIGURE_DEPENDS *.cpp *.h)
  list(FILTER files EXCLUDE REGEX "/main\\.cpp$")
  set(check_script ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
  add_custom_command(OUTPUT includes.checked DEPENDS ${files} ${check_script} VERBATIM
                     COMMAND ${CMAKE_COMMAND} "-Dfiles=${files}" "-Dvisible_modules=${visible_modules}" -P ${check_script}
                     COMMAND ${CMAKE_COMMAND} -E touch includes.checked)
  add_library(feedrelay_${name} STATIC ${files} includes.checked)
  enable_unity_build(feedrelay_${name})
  set_target_properties(feedrelay_${name} PROPERTIES FEEDRELAY_VISIBLE_MODULES "${visible_modules}")
  target_include_directories(feedrelay_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(feedrelay_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY FEEDRELAY_MODULES feedrelay_${name})

  if(NOT is_in_group)
    file(GLOB test_sources CONFIGURE_DEPENDS ${test_directory}/*.cpp)
    add_test_program(${name} ${test_sources})
  endif()
endfunction()

# Adds the module NAME_DIRECTORY for each remaining argument. feedrelay_NAME stands for all of them, and they share one
# test program, because they share its fixtures.
function(add_module_group name)
  locate_module()
  set(is_in_group TRUE)
  add_library(feedrelay_${name} INTERFACE)
  file(GLOB test_sources CONFIGURE_DEPENDS ${test_directory}/*.cpp)
  foreach(directory IN LISTS ARGN)
    add_subdirectory(${directory})
    target_link_libraries(feedrelay_${name} INTERFACE feedrelay_${name}_${directory})
    get_target_property(modules feedrelay_${name}_${directory} FEEDRELAY_VISIBLE_MODULES)
    set_property(TARGET feedrelay_${name} APPEND PROPERTY FEEDRELAY_VISIBLE_MODULES ${modules})
    file(GLOB module_test_sources CONFIGURE_DEPENDS ${test_directory}/${directory}/*.cpp)
    list(APPEND test_sources ${module_test_sources})
  endforeach()
  add_test_program(${name} ${test_sources})
endfunction()

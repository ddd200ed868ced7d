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
add_executable(verifier_delay_line independent/delay_line.cpp)
add_executable(network_emulator e2e/open_bugs/network_emulator.cpp)

# The program of e2e/test_upgrade.py. It shares the objects of feedrelay.
set(seal_symbol _ZN9feedrelay13ControlCipher4sealERKNS_13ControlHeaderESt4spanIKhLm18446744073709551615EEPh)
set(version_symbol _ZN9feedrelay15get_own_versionEv)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
add_executable(feedrelay-later-release e2e/later_release.cpp $<TARGET_OBJECTS:feedrelay>)
target_link_libraries(feedrelay-later-release PRIVATE $<TARGET_PROPERTY:feedrelay,LINK_LIBRARIES>)
target_compile_definitions(feedrelay-later-release PRIVATE SEAL_SYMBOL="${seal_symbol}" VERSION_SYMBOL="${version_symbol}")
target_link_options(feedrelay-later-release PRIVATE LINKER:--wrap=${seal_symbol},--wrap=${version_symbol})

# Simulations with seeds that guided no fix: consecutive ones from first_seed on. Never change it to make a test pass.
if(NOT FEEDRELAY_SANITIZERS)
  set(first_seed 1000000)
  set(file_seed_count 3)
  set(family_seed_count 10)
  # Open defects. These tests still run, and have to fail, so that a fix removes its line.
  set(known_failures_path ${CMAKE_CURRENT_SOURCE_DIR}/lab/simulate/known_failures.txt)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${known_failures_path})
  file(STRINGS ${known_failures_path} known_failures)

  # Tests with more jobs start first, so that no long one is left to run alone at the end.
  function(add_simulation_test name job_count)
    add_test(NAME scenarios.${name} COMMAND ${ARGN} --jobs ${job_count})
    math(EXPR cost "(${job_count} - 1) * 100")
    set_tests_properties(scenarios.${name} PROPERTIES LABELS scenarios PROCESSORS ${job_count} COST ${cost})
    if(name IN_LIST known_failures)
      set_tests_properties(scenarios.${name} PROPERTIES WILL_FAIL TRUE)
    endif()
  endfunction()

  file(GLOB fault_paths CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/scenarios/faults/*.toml)
  foreach(name crash-on-shared-host gateway-deficit short-edge-deficit site-short-of-cpu venue-host-stays-behind)
    list(APPEND fault_paths ${PROJECT_SOURCE_DIR}/scenarios/shortage/${name}.toml)
  endforeach()
  file(GLOB regression_paths CONFIGURE_DEPENDS lab/simulate/regressions/*.toml)
  math(EXPR last_seed "${first_seed} + ${file_seed_count} - 1")
  foreach(path IN LISTS fault_paths regression_paths)
    cmake_path(GET path STEM name)
    # lab_simulate_test runs each regression with the seed in its file.
    if(path IN_LIST fault_paths)
      add_simulation_test(${name} 1 feedrelay-lab simulate ${path})
    endif()
    foreach(seed RANGE ${first_seed} ${last_seed})
      add_simulation_test(${name}/${seed} 1 feedrelay-lab simulate ${path} --seed ${seed})
    endforeach()
  endforeach()

  # Open bugs that exceed a limit of [expect] with nearly every seed. A fix moves the file to regressions/.
  file(GLOB expected_failure_paths CONFIGURE_DEPENDS lab/simulate/expected_failures/*.toml)
  foreach(name stall-on-shared-host shared-host-stalls-at-peak)
    list(APPEND expected_failure_paths ${PROJECT_SOURCE_DIR}/scenarios/shortage/${name}.toml)
  endforeach()
  foreach(path IN LISTS expected_failure_paths)
    cmake_path(GET path STEM name)
    add_simulation_test(expected_failures/${name} 1 feedrelay-lab simulate ${path})
    set_tests_properties(scenarios.expected_failures/${name} PROPERTIES PASS_REGULAR_EXPRESSION
                         " max_[a-z_]+ is ")
  endforeach()

  # Open bugs of only some seeds. xargs stops at the first failure.
  function(add_seed_search_test name path failure)
    add_test(NAME scenarios.expected_failures/${name}
             COMMAND sh -c [[seq 1000000 1000599 | xargs -n 1 sh -c '"$0" "$@" || exit 255' "$@"]] sh
                     $<TARGET_FILE:feedrelay-lab> simulate ${path} --jobs 1 --seed)
    set_tests_properties(scenarios.expected_failures/${name}
                         PROPERTIES LABELS scenarios PASS_REGULAR_EXPRESSION "${failure}")
  endfunction()

  set(regression_directory ${CMAKE_CURRENT_SOURCE_DIR}/lab/simulate/regressions)
  set(some_seeds_directory ${CMAKE_CURRENT_SOURCE_DIR}/lab/simulate/expected_failures/some_seeds)
  add_seed_search_test(join-before-cut ${regression_directory}/join-behind-restarted-gateway.toml "packets were missed")
  add_seed_search_test(port-change-on-narrow-link ${regression_directory}/port-change-on-narrow-access-link.toml
                       "packets were missed")
  foreach(name all-but-one-edge-fail choked-ingest-on-narrow-venue-links
               processes-share-narrow-link edge-and-standby-lack-cpu
               one-narrow-detour-left slow-uplinks-with-short-delay
               policed-sites-during-shortage impaired-gateway-on-narrow-paths
               takeover-backlog-on-narrow-access-link loss-bursts-on-slow-feeds
               uplink-slows-twice)
    add_seed_search_test(${name} ${some_seeds_directory}/${name}.toml "packets were missed")
  endforeach()
  add_seed_search_test(surge-fills-small-edges ${some_seeds_directory}/surge-fills-small-edges.toml "edge_full")
  add_seed_search_test(archive-pauses-during-live-outage ${some_seeds_directory}/archive-pauses-during-live-outage.toml
                       "saved more than 5 s after publication")

  math(EXPR last_seed "${first_seed} + ${family_seed_count} - 1")
  foreach(seed RANGE ${first_seed} ${last_seed})
    add_simulation_test(families/${seed} 2 ${PROJECT_SOURCE_DIR}/bench/scenario_families.py all --first ${seed}
                        --count 1 --known-failures ${known_failures_path} --lab $<TARGET_FILE:feedrelay-lab>)
  endforeach()
endif()

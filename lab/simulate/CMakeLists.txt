add_module(lab_simulate feedrelay_lab_check feedrelay_roles feedrelay_platform feedrelay_monitoring)

# The one test that starts threads, for TSan.
add_test(NAME lab_simulate_threads COMMAND lab_simulate_test --gtest_filter=*NumberOfThreads)
set_tests_properties(lab_simulate_threads PROPERTIES LABELS threads)
add_dependencies(threaded_tests lab_simulate_test)

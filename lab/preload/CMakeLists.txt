# Loaded with LD_PRELOAD into the processes that the lab starts. It is never linked into feedrelay. Its functions run
# before a sanitizer's runtime is initialized, so it is never instrumented.
add_library(feedrelay_lab_preload MODULE clock_calls.cpp file_calls.cpp undo_log_writer.cpp)
target_include_directories(feedrelay_lab_preload PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_options(feedrelay_lab_preload PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE)
target_link_options(feedrelay_lab_preload PRIVATE -fno-sanitize=all)
set_target_properties(feedrelay_lab_preload PROPERTIES
  PREFIX "" OUTPUT_NAME feedrelay-lab-preload LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
# The formats that it shares with the lab.
add_library(feedrelay_lab_preload_headers INTERFACE)
set_target_properties(feedrelay_lab_preload_headers PROPERTIES FEEDRELAY_VISIBLE_MODULES lab/preload)

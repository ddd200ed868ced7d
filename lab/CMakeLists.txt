foreach(directory scenario link check simulate preload emulator load srt run)
  add_subdirectory(${directory})
endforeach()

add_executable(feedrelay-lab main.cpp)
target_link_libraries(feedrelay-lab PRIVATE feedrelay_lab_simulate feedrelay_lab_run)

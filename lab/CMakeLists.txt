foreach(directory scenario link check simulate preload emulator run)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()

add_executable(feedrelay-lab main.cpp)
target_link_libraries(feedrelay-lab PRIVATE feedrelay_lab_simulate)

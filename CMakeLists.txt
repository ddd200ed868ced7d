cmake_minimum_required(VERSION 3.22)
project(feedrelay VERSION 0.2.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)

set(FEEDRELAY_SANITIZERS "" CACHE STRING "The value of -fsanitize=, such as address,undefined")
set(FEEDRELAY_SANITIZER_OPTIONS "" CACHE STRING "Compiler options that follow -fsanitize=")
if(FEEDRELAY_SANITIZERS)
  add_compile_options(-fsanitize=${FEEDRELAY_SANITIZERS} -fno-sanitize-recover=all -O1 -g1 -fno-omit-frame-pointer)
  add_compile_options(${FEEDRELAY_SANITIZER_OPTIONS})
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${FEEDRELAY_SANITIZERS})
elseif(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(absl REQUIRED)
find_package(GTest REQUIRED)

enable_testing()
include(cmake/modules.cmake)

# Each module may depend only on the modules before it.
foreach(directory
    src/base src/wire src/security src/connection src/feed src/link src/storage src/routing src/admission
    src/node src/archive
    src/runtime src/media src/admin src/records src/monitoring src/daemon src/cli lab tests bench packaging)
  add_subdirectory(${directory})
endforeach()

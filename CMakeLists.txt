cmake_minimum_required(VERSION 3.22)
project(lockstep VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
set(CMAKE_CXX_FLAGS_RELEASE "-O3 -g1")
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

set(LOCKSTEP_SANITIZER "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")
option(LOCKSTEP_BUILD_TESTS "Build the C++ tests" ON)

# Asio's own detection depends on the order of includes, so one file would call free for a block from operator new.
add_compile_definitions(ASIO_HAS_STD_ALIGNED_ALLOC=1)
# A fused multiply-add rounds once where Flink rounds twice, so contraction would change DOUBLE results.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Werror -ffp-contract=off)
# Clang 19 reports a deprecated call inside std::stable_sort of libstdc++ 12.
add_compile_options(-Wno-deprecated-declarations)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_compile_options(-march=x86-64-v2)
endif()
if(LOCKSTEP_SANITIZER)
  add_compile_options(-O1 -fsanitize=${LOCKSTEP_SANITIZER} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  # Instrumented loops cannot always be unrolled as their pragmas request.
  add_compile_options(-Wno-pass-failed)
  add_link_options(-fsanitize=${LOCKSTEP_SANITIZER})
endif()
add_link_options(-fuse-ld=lld-19)

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)

# Batches are allocated on one thread and freed on another (journal/engine-performance.md). Sanitizers have their own.
add_library(lockstep_allocator INTERFACE)
if(NOT LOCKSTEP_SANITIZER)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(lockstep_allocator INTERFACE PkgConfig::jemalloc)
  target_compile_definitions(lockstep_allocator INTERFACE LOCKSTEP_USES_JEMALLOC)
endif()

include(cmake/Libraries.cmake)
include(cmake/Protobuf.cmake)
include(cmake/StatusPage.cmake)

file(GLOB library_files CONFIGURE_DEPENDS src/*/CMakeLists.txt)
foreach(library_file IN LISTS library_files)
  cmake_path(GET library_file PARENT_PATH library_directory)
  add_subdirectory(${library_directory})
endforeach()
lockstep_check_layers()
include(cmake/Packaging.cmake)

if(LOCKSTEP_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  file(GLOB test_files CONFIGURE_DEPENDS tests/*/CMakeLists.txt bench/*/CMakeLists.txt)
  foreach(test_file IN LISTS test_files)
    cmake_path(GET test_file PARENT_PATH test_directory)
    add_subdirectory(${test_directory})
  endforeach()
endif()

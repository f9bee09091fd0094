find_package(CLI11 REQUIRED)
lockstep_add_library(cli LAYERS audit server shadow LIBRARIES CLI11::CLI11)

add_executable(lockstep main.cpp)
target_compile_definitions(lockstep PRIVATE LOCKSTEP_VERSION="${PROJECT_VERSION}")
target_link_libraries(lockstep PRIVATE lockstep_cli)
if(NOT LOCKSTEP_SANITIZER)
  # Batches are allocated on one thread and freed on another, which glibc's allocator serves with locks and page faults.
  find_library(mimalloc_library mimalloc REQUIRED)
  target_link_libraries(lockstep_cli PUBLIC ${mimalloc_library})
  target_compile_definitions(lockstep_cli PRIVATE LOCKSTEP_USES_MIMALLOC)
endif()

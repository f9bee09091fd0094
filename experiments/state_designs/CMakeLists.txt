add_library(plan_runner STATIC plan_runner.cpp)
target_link_libraries(plan_runner PUBLIC lockstep_runtime lockstep_sql lockstep_allocator)

add_executable(work_ahead work_ahead.cpp)
target_link_libraries(work_ahead PRIVATE plan_runner)
add_test(NAME experiment_work_ahead COMMAND work_ahead ${PROJECT_SOURCE_DIR}/workloads/vireo/job.sql 0.001 10)

# Debian's RocksDB is not built with the sanitizers.
find_library(rocksdb_library rocksdb)
if(rocksdb_library AND NOT LOCKSTEP_SANITIZER)
  add_executable(key_value_spill key_value_spill.cpp)
  target_link_libraries(key_value_spill PRIVATE plan_runner ${rocksdb_library})
  add_test(NAME experiment_key_value_spill COMMAND key_value_spill 0.02)
endif()

lockstep_add_test(plans lockstep_job_change SHARD_COUNT 8)

add_executable(record_plans EXCLUDE_FROM_ALL recorder/main.cpp plan_record.cpp)
target_include_directories(record_plans PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(record_plans PRIVATE lockstep_job_change)

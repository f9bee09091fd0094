add_executable(format_benchmark EXCLUDE_FROM_ALL format_benchmark.cpp)
find_package(simdjson REQUIRED)
find_library(mimalloc_library mimalloc REQUIRED)
target_link_libraries(format_benchmark PRIVATE lockstep_connectors lockstep_sql simdjson::simdjson ${mimalloc_library})

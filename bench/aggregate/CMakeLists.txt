foreach(benchmark IN ITEMS fold_benchmark snapshot_benchmark)
  add_executable(${benchmark} EXCLUDE_FROM_ALL ${benchmark}.cpp)
  target_link_libraries(${benchmark} PRIVATE lockstep_native lockstep_allocator)
endforeach()

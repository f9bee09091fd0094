lockstep_add_library(runtime LAYERS physical)
target_compile_options(lockstep_runtime PRIVATE -Wthread-safety)

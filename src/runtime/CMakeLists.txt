lockstep_add_library(runtime LAYERS physical)

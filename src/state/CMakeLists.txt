lockstep_add_library(state LAYERS types)

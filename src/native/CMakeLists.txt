lockstep_add_library(native LAYERS plan state)

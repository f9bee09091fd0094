lockstep_add_library(types LAYERS common)

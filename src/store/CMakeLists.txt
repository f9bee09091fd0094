lockstep_add_library(store LAYERS common)

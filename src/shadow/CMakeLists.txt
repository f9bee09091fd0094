lockstep_add_library(shadow LAYERS audit)

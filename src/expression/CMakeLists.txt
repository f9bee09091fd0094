lockstep_add_library(expression LAYERS types)

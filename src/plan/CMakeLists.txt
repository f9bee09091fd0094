lockstep_add_library(plan LAYERS expression)

lockstep_add_library(replay LAYERS checkpoint reference)

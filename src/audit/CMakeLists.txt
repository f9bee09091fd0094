lockstep_add_library(audit LAYERS checkpoint reference)

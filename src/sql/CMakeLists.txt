lockstep_add_library(sql LAYERS plan)

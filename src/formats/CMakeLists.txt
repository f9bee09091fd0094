lockstep_add_library(formats LAYERS plan)

lockstep_add_library(physical LAYERS native reference sql)

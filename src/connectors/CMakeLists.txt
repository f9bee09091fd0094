lockstep_add_library(connectors LAYERS formats store)

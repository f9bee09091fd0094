lockstep_add_library(audit LAYERS job_change reference replay)

lockstep_add_library(job_change LAYERS migration replay)

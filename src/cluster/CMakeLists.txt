find_package(OpenSSL REQUIRED)
lockstep_add_library(cluster LAYERS job_change replay LIBRARIES OpenSSL::SSL)
lockstep_add_protobuf(cluster control)
target_compile_options(lockstep_cluster PRIVATE -Wthread-safety)

lockstep_add_library(checkpoint LAYERS runtime sql)
lockstep_add_protobuf(checkpoint checkpoint)

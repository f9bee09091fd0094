pkg_check_modules(kafka_libraries REQUIRED IMPORTED_TARGET openssl re2 zlib)
lockstep_add_library(connectors LAYERS formats store LIBRARIES PkgConfig::kafka_libraries)
target_compile_options(lockstep_connectors PRIVATE -Wthread-safety)

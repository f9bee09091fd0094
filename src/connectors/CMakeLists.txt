pkg_check_modules(kafka_libraries REQUIRED IMPORTED_TARGET openssl re2 zlib)
lockstep_add_library(connectors LAYERS formats store LIBRARIES PkgConfig::kafka_libraries)

# Only 'scan.client' = 'librdkafka' uses it.
pkg_check_modules(rdkafka REQUIRED IMPORTED_TARGET rdkafka)
target_link_libraries(lockstep_connectors PRIVATE PkgConfig::rdkafka)

# The benchmark compares the Kafka sink with librdkafka's producer, and exists only where that is installed.
pkg_check_modules(rdkafka QUIET IMPORTED_TARGET rdkafka)
if(rdkafka_FOUND)
  add_executable(kafka_client_bench EXCLUDE_FROM_ALL kafka_client_bench.cpp)
  target_link_libraries(kafka_client_bench PRIVATE lockstep_cli PkgConfig::rdkafka)
endif()

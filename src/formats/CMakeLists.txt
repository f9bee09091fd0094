pkg_check_modules(format_libraries REQUIRED IMPORTED_TARGET libcurl libisal liblz4 libzstd snappy zlib)
find_package(simdjson REQUIRED)
lockstep_add_library(formats LAYERS plan LIBRARIES PkgConfig::format_libraries protobuf::libprotobuf simdjson::simdjson)
target_compile_options(lockstep_formats PRIVATE -Wthread-safety)

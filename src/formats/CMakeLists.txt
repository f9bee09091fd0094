pkg_check_modules(codecs REQUIRED IMPORTED_TARGET libisal liblz4 libzstd snappy)
find_package(simdjson REQUIRED)
lockstep_add_library(formats LAYERS plan LIBRARIES PkgConfig::codecs simdjson::simdjson)

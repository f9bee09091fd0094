pkg_check_modules(codecs REQUIRED IMPORTED_TARGET libisal liblz4 libzstd snappy)
lockstep_add_library(formats LAYERS plan LIBRARIES PkgConfig::codecs)

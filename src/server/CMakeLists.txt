pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
lockstep_add_library(server LAYERS cluster sql LIBRARIES PkgConfig::httplib)

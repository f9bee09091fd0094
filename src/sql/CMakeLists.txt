pkg_check_modules(sql_libraries REQUIRED IMPORTED_TARGET re2)
lockstep_add_library(sql LAYERS plan LIBRARIES PkgConfig::sql_libraries)

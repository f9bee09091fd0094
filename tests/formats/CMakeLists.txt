pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
lockstep_add_test(formats lockstep_connectors lockstep_sql PkgConfig::httplib)

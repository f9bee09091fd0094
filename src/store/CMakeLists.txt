pkg_check_modules(s3_libraries REQUIRED IMPORTED_TARGET libcrypto libcurl pugixml)
lockstep_add_library(store LAYERS common LIBRARIES PkgConfig::s3_libraries)

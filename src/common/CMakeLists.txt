pkg_check_modules(checksum_libraries REQUIRED IMPORTED_TARGET libisal libxxhash)
lockstep_add_library(common LIBRARIES
  absl::flat_hash_map absl::flat_hash_set absl::btree absl::inlined_vector absl::strings absl::time fmt::fmt
  nlohmann_json::nlohmann_json PkgConfig::checksum_libraries spdlog::spdlog Threads::Threads)
target_compile_options(lockstep_common PRIVATE -Wthread-safety)

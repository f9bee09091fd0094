pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
lockstep_add_library(common LIBRARIES
  absl::flat_hash_map absl::flat_hash_set absl::btree absl::inlined_vector absl::strings absl::time fmt::fmt
  nlohmann_json::nlohmann_json PkgConfig::xxhash spdlog::spdlog Threads::Threads)

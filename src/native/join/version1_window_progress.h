#pragma once

#include <string>

#include "native/join/hash_join.h"

namespace lockstep {

// How far version 0.1.0 had emitted one key of a window join, in two nested loops. Not thread-safe.
class Version1WindowProgress {
 public:
  // Its block has one row, with the key and the progress, and precedes the window's rows.
  static constexpr char kTag = 2;

  // `program` must outlive this object.
  Version1WindowProgress(const WindowJoinProgram& program, const Batch& block);

  // Restores the key's `rows` into `join`, and returns the indexes of the other rows.
  std::vector<uint32_t> RestoreKeyRows(size_t side, const Batch& rows, HashJoin& join);

 private:
  const WindowJoinProgram& program_;
  KeyTable key_;
  uint32_t driving_index_ = 0;
  uint32_t probed_index_ = 0;  // After the last driving row, a full join passed over the probed rows once more.
  bool is_driving_row_matched_ = false;
  uint32_t first_number_ = 0;  // Gives sort keys after those that were emitted.
  std::string is_probed_row_matched_;
  std::array<uint32_t, 2> row_counts_ = {};
};

}  // namespace lockstep

#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "formats/avro/avro_packer.h"

namespace lockstep {

// The content of a container's block, which has Record::kPadding.
struct AvroBlock {
  std::string_view content;
  int64_t record_count = 0;
};

// Finds where each record of a block ends, which takes reading all its fields. Thread-safe.
class AvroBlockSplitter {
 public:
  // `root` outlives it.
  explicit AvroBlockSplitter(const AvroType& root);

  // Appends the records of `blocks`, without setting their offsets. Throws MalformedError.
  void Split(std::span<const AvroBlock> blocks, std::vector<Record>& records) const;

 private:
  enum class Encoding { kVarint, kSizedBytes, kFixedSize, kOther };

  // One field of the record.
  struct Step {
    const AvroType* type = nullptr;
    AvroPacker packer;
    Encoding encoding = Encoding::kOther;
    bool is_nullable = false;
    char value_branch = 0;  // The encoded index of the branch that is not null.
    size_t fixed_size = 0;
  };

  struct Lane;

  static Step CreateStep(const AvroType& type);
  template <size_t LaneCount>
  void SplitLanes(Lane* lanes) const;

  std::vector<Step> steps_;
};

}  // namespace lockstep

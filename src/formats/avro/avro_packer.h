#pragma once

#include <vector>

#include "formats/avro/avro_schema_resolution.h"
#include "formats/value_packer.h"

namespace lockstep {

// Converts the values of one Avro type to the packed form in one pass, with the results of AvroSchemaResolution::Read.
// It validates the parts that are not accessed, and writes NULL for them. Its arguments outlive it, except for
// `subfields`. Immutable.
class AvroPacker {
 public:
  AvroPacker(const AvroSchemaResolution& resolution, const Subfields& subfields);
  // Only for Skip, which then accepts what SkipAvroValue does.
  explicit AvroPacker(const AvroType& type);

  // Both return the end of the value at `position`, or nullptr if it is malformed or unusual. `end` has
  // Record::kPadding.
  const char* Pack(const char* position, const char* end, uint32_t row, ValuePacker& output) const;
  const char* Skip(const char* position, const char* end) const;

 private:
  enum class Encoding : uint8_t {
    kText,
    kBytes,
    kLong,
    kInt,
    kTimestamp,
    kDouble,
    kFloat,
    kBoolean,
    kDecimal,
    kSymbol,
    kRecord,
    kArray,
    kMap,
    kOther
  };

  // How to read one type.
  struct Node {
    Encoding encoding = Encoding::kOther;
    bool is_union = false;  // Of null and one other type.
    char value_branch = 0;  // The encoded index of that type.
    bool accepts_null = false;
    bool is_declared = false;
    bool is_packed = false;
    bool has_declared_order = false;  // Of a record: it has all declared fields, in their order.
    int depth = 0;
    const AvroType* type = nullptr;
    const AvroSchemaResolution* resolution = nullptr;  // If `is_declared`.
    size_t field_count = 0;                            // Of the declared ROW.
    std::vector<Node> children;
    PackedKeys packed_keys;
  };

  class Compiler;
  template <bool Writes>
  class Reader;

  Node root_;
};

}  // namespace lockstep

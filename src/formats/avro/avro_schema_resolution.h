#pragma once

#include <string>
#include <vector>

#include "formats/avro/avro_schema.h"
#include "types/value.h"

namespace lockstep {

// How to read values of a writer's type as a declared field, by Avro's rules of schema resolution. It is the
// definition of Avro decoding. Both types outlive it.
struct AvroSchemaResolution {
  // `reader` is the reader's own schema for `field` if the table gives one, or else nullptr.
  AvroSchemaResolution(const AvroType& writer, const Field* field, const AvroType* reader);

  // Throws MalformedError.
  Value Read(AvroInput& input) const;

  // For an enum that is read as a STRING: returns the symbol for an index of one byte, or no text if there is none.
  std::string_view FindSymbol(char encoded_index) const {
    const size_t index = static_cast<uint8_t>(encoded_index) / 2;
    return (encoded_index & 0x81) == 0 && index < symbols.size() ? symbols[index] : std::string_view();
  }

  const AvroType* writer;
  const Field* field;                          // Null if the value is skipped.
  std::vector<AvroSchemaResolution> children;  // One for each of the writer's.
  size_t field_index = 0;                      // In the declared ROW, for a record's field.
  // Why the value cannot be read. As in Avro, a mismatch fails only the records that have such a value.
  std::string mismatch;
  Row defaults;  // For a record: the values of the declared fields that the writer lacks. Empty if all are NULL.
  std::vector<std::string> symbols;  // For an enum: what each of the writer's is read as. Empty if the reader lacks it.

 private:
  void ResolveRecord(const AvroType* reader);
  void ResolveDefault(const AvroType* reader, size_t index);
  void ResolveEnum(const AvroType* reader);
  Value ReadNumber(AvroInput& input) const;
  Value ReadText(AvroInput& input) const;
  Row ReadRecord(AvroInput& input) const;
  Row ReadCollection(AvroInput& input) const;
};

}  // namespace lockstep

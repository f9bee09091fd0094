// The members of ScalarReader that read one field of a whole tile.
#include "formats/text/scalar_reader.h"

namespace lockstep {

bool ScalarReader::ReadTile([[maybe_unused]] const RecordTile& tile, [[maybe_unused]] bool has_quoted_timestamps,
                            [[maybe_unused]] RecordTile::Positions& value_ends) const {
#if defined(__x86_64__)
  constexpr size_t kMinSize = 4;
  if (GetInstructionSet() == InstructionSet::kBaseline || !HasLaneParser(kind_) || tile.size() < kMinSize) return false;
  if (GetInstructionSet() == InstructionSet::kAvx512) {
    ReadLanes<InstructionSet::kAvx512>(tile, has_quoted_timestamps, value_ends);
  } else {
    ReadLanes<InstructionSet::kAvx2>(tile, has_quoted_timestamps, value_ends);
  }
  return true;
#else
  return false;
#endif
}

void ScalarReader::StoreStrings(std::span<const uint32_t> rows, const char* const* texts, const uint32_t* sizes) {
  if (elements_ == nullptr) return;
  RunVectorized([=, column = column_, elements = static_cast<StringRef*>(elements_)]() LOCKSTEP_INLINE {
    size_t byte_size = 0;
    for (size_t index = 0; index < rows.size(); ++index)
      byte_size += sizes[index] > StringRef::kInlineCapacity ? sizes[index] : 0;
    if (byte_size == 0) {
      for (size_t index = 0; index < rows.size(); ++index)
        elements[rows[index]] =
            StringRef::FromPaddedText({texts[index], std::min<size_t>(sizes[index], StringRef::kInlineCapacity)});
      return;
    }
    char* copy = column->AllocateString(byte_size);
    for (size_t index = 0; index < rows.size(); ++index) {
      // Lengths are unpredictable, so short strings are copied too, and then overwritten.
      const size_t size = sizes[index];
      const bool is_inline = size <= StringRef::kInlineCapacity;
      const StringRef prefix = StringRef::FromPaddedText({texts[index], std::min(size, StringRef::kInlineCapacity)});
      CopyPaddedString(texts[index], size, copy);
      const uint64_t words[] = {prefix.head() >> 32 << 32 | size,
                                is_inline ? prefix.tail() : reinterpret_cast<uint64_t>(copy)};
      elements[rows[index]] = std::bit_cast<StringRef>(words);
      copy += is_inline ? 0 : size;
    }
  });
}

}  // namespace lockstep

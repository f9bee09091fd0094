#include "formats/json/json_tile_reader.h"

#include "formats/json/json_syntax.h"

namespace lockstep {
namespace {

// Returns the size of the string's content if it is ASCII without escapes and closes before `end`, and otherwise -1.
LOCKSTEP_INLINE inline int64_t MeasurePlainString(const char* text, const char* end) {
  const ByteBlock<64> block(text);
  const uint64_t quotes = block.FindEqual('"');
  const uint64_t stops = (block.FindBelowOrAnyOf(0, '\\') | quotes) >> 1;
  if (stops == 0) [[unlikely]] {
    const char* stop = end - text > 64 && *text == '"' ? FindPlainStringEnd(text + 64, end) : end;
    return stop < end && *stop == '"' ? stop - text - 1 : -1;
  }
  const int64_t size = std::countr_zero(stops);
  return (quotes & quotes >> 1 >> size & uint64_t{size + 1 < end - text}) != 0 ? size : -1;
}

void ReadStrings(ScalarReader& reader, const RecordTile& tile, RecordTile::Positions& value_ends) {
  RecordTile::Positions texts;
  std::array<uint32_t, RecordTile::kCapacity> sizes;
  RunVectorized([&, positions = tile.positions(), ends = tile.ends()]() LOCKSTEP_INLINE {
    std::array<int64_t, RecordTile::kCapacity> results;
    for (size_t index = 0; index < positions.size(); ++index)
      results[index] = MeasurePlainString(positions[index], ends[index]);
    for (size_t index = 0; index < positions.size(); ++index) {
      const bool is_plain = results[index] >= 0;
      sizes[index] = is_plain ? results[index] : 0;
      texts[index] = positions[index] + is_plain;
      value_ends[index] = is_plain ? positions[index] + results[index] + 2 : nullptr;
    }
  });
  reader.StoreStrings(tile.rows(), texts.data(), sizes.data());
}

}  // namespace

void ReadUsualJsonValues(ScalarReader& reader, const RecordTile& tile, RecordTile::Positions& value_ends) {
  if (reader.kind() == ScalarKind::kString) return ReadStrings(reader, tile, value_ends);
  if (reader.ReadTile(tile, /*has_quoted_timestamps=*/true, value_ends)) return;
  VisitScalarKind(reader.kind(), [&]<ScalarKind Kind>() {
    RunVectorized([&, positions = tile.positions(), ends = tile.ends(), rows = tile.rows()]() LOCKSTEP_INLINE {
      ScalarReader local_reader = reader;
      for (size_t index = 0; index < positions.size(); ++index) {
        value_ends[index] = ReadUsualJsonValue<Kind>(local_reader, positions[index], ends[index], rows[index]);
      }
      if (Kind == ScalarKind::kTimestamp) reader = local_reader;
    });
  });
}

}  // namespace lockstep

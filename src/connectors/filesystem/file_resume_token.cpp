#include "connectors/filesystem/file_resume_token.h"

#include <isa-l/crc64.h>

#include "common/bytes.h"
#include "connectors/filesystem/file_content.h"

namespace lockstep {
namespace {

// Starts a token with a PrefixChecksum. One without starts with the cursor's position.
constexpr uint64_t kPrefixMarker = UINT64_MAX;
// Starts `hashed_columns`, which precede all of that.
constexpr uint64_t kColumnsMarker = UINT64_MAX - 1;

void WriteFields(const Schema& fields, ByteWriter& writer) {
  writer.WriteVarint(fields.size());
  for (const Field& field : fields) {
    writer.WriteString(field.name);
    writer.Write(field.type.kind);
    writer.WriteVarint(field.type.precision);
    writer.WriteVarint(field.type.scale);
    WriteFields(field.type.fields, writer);
  }
}

Schema ReadFields(ByteReader& reader) {
  Schema fields;
  for (uint64_t count = reader.ReadVarint(); count > 0; --count) {
    fields.push_back({std::string(reader.ReadString()),
                      {reader.Read<TypeKind>(), static_cast<int>(reader.ReadVarint()),
                       static_cast<int>(reader.ReadVarint()), ReadFields(reader)}});
  }
  return fields;
}

uint16_t ComputeSampledCheckValue(std::string_view payload) {
  constexpr size_t kSampleSize = 16;
  if (payload.size() < kSampleSize) return static_cast<uint16_t>(XXH3_64bits(payload.data(), payload.size()));
  uint64_t hash = payload.size();
  const size_t last_index = payload.size() - kSampleSize;
  for (const size_t index : {size_t{0}, last_index / 2, last_index}) {
    const UInt128 product = UInt128{LoadUnaligned<uint64_t>(&payload[index]) ^ hash ^ 0x9e3779b97f4a7c15} *
                            (LoadUnaligned<uint64_t>(&payload[index + 8]) ^ 0xbf58476d1ce4e5b9);
    hash = static_cast<uint64_t>(product ^ product >> 64);
  }
  return static_cast<uint16_t>(hash);
}

}  // namespace

void PrefixChecksum::AddBytes(std::string_view bytes) {
  crc = crc64_ecma_refl(crc, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
}

int64_t ReadChangeTime(const std::string& path) {
  const std::optional<InputFileStatus> status = ReadFileStatus(path);
  return status ? status->change_time_ns : -1;
}

FileResumeToken FileResumeToken::Parse(std::string_view bytes) {
  FileResumeToken token;
  if (bytes.empty()) return token;
  ByteReader reader(bytes);
  if (ByteReader(bytes).Read<uint64_t>() == kColumnsMarker) {
    reader.Read<uint64_t>();
    token.hashed_columns = ReadFields(reader);
  }
  if (ByteReader(reader).Read<uint64_t>() == kPrefixMarker) {
    reader.Read<uint64_t>();
    token.prefix = reader.Read<PrefixChecksum>();
    token.first_checked_offset = reader.Read<int64_t>();
  }
  token.cursor = reader.Read<FileCursor>();
  if (!token.prefix) token.first_checked_offset = token.cursor.offset;
  while (!reader.remaining().empty()) token.check_values.push_back(reader.Read<uint16_t>());
  return token;
}

std::string FileResumeToken::Serialize() const {
  std::string bytes;
  ByteWriter writer(bytes);
  if (!hashed_columns.empty()) {
    writer.Write(kColumnsMarker);
    WriteFields(hashed_columns, writer);
  }
  writer.Write(kPrefixMarker);
  writer.Write(prefix.value());
  writer.Write(first_checked_offset);
  writer.Write(cursor);
  bytes.append(reinterpret_cast<const char*>(check_values.data()), check_values.size() * sizeof(uint16_t));
  return bytes;
}

bool FileResumeToken::MatchesRecord(const Record& record, uint16_t check_value) const {
  const size_t index = record.offset - first_checked_offset;
  return index >= check_values.size() ||
         check_values[index] == (prefix ? check_value : ComputeSampledCheckValue(record.payload));
}

}  // namespace lockstep

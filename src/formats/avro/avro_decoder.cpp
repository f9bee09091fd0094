#include "formats/avro/avro_decoder.h"

#include <absl/container/node_hash_map.h>

#include "formats/avro/avro_container.h"
#include "formats/avro/avro_fast_path.h"

namespace lockstep {
namespace {

// A zero byte and a big-endian schema id.
constexpr size_t kConfluentPrefixSize = 5;

// Resolves each writer's schema once.
class ReadingCache {
 public:
  explicit ReadingCache(AvroTable table) : table_(std::move(table)), own_reading_(Resolve(*table_.schema)) {}

  size_t prefix_size() const { return table_.registry ? kConfluentPrefixSize : 0; }

  // Throws MalformedError.
  const AvroReading& FindReading(std::string_view payload) {
    if (!table_.registry) return *current_reading_;
    if (payload.size() < kConfluentPrefixSize || payload[0] != 0) {
      throw MalformedError("the message does not start with Confluent's magic byte and a schema id");
    }
    const auto id = static_cast<int32_t>(__builtin_bswap32(LoadUnaligned<uint32_t>(&payload[1])));
    auto entry = readings_by_id_.find(id);
    if (entry == readings_by_id_.end())
      entry = readings_by_id_.emplace(id, Resolve(table_.registry->FetchSchema(id))).first;
    return entry->second;
  }

  void SetFileHeader(const std::string& header) {
    FileSchema& file = file_schemas_[header.substr(0, header.size() - kAvroSyncSize)];
    if (!file.reading) {
      file.schema = std::make_unique<AvroSchema>(FindAvroHeaderSchema(header));
      file.reading = Resolve(*file.schema);
    }
    current_reading_ = &*file.reading;
  }

 private:
  struct FileSchema {
    std::unique_ptr<AvroSchema> schema;
    std::optional<AvroReading> reading;
  };

  AvroReading Resolve(const AvroSchema& writer) const { return {writer.root(), &table_.row, &table_.schema->root()}; }

  const AvroTable table_;
  const AvroReading own_reading_;
  const AvroReading* current_reading_ = &own_reading_;
  absl::node_hash_map<int32_t, AvroReading> readings_by_id_;
  absl::node_hash_map<std::string, FileSchema> file_schemas_;
};

class AvroParser final : public RecordParser {
 public:
  explicit AvroParser(std::shared_ptr<ReadingCache> readings) : readings_(std::move(readings)) {}

  void Parse(std::string_view payload, std::vector<Row>& rows) override {
    const AvroReading& reading = readings_->FindReading(payload);
    AvroInput input(payload.substr(readings_->prefix_size()));
    rows.push_back(std::get<Row>(reading.Read(input).data));
  }

 private:
  std::shared_ptr<ReadingCache> readings_;
};

class AvroFastPath final : public FastPath {
 public:
  AvroFastPath(std::shared_ptr<ReadingCache> readings, std::vector<FieldPath> fields)
      : readings_(std::move(readings)), fields_(std::move(fields)) {}

  void Decode(std::span<const Record> records, std::span<Column> columns,
              std::vector<uint32_t>& declined_indexes) override {
    DecodeTiles(records, rows_, declined_indexes, [&](std::vector<uint32_t>& failed_rows) {
      pending_rows_.clear();
      pending_rows_.swap(failed_rows);
      while (!pending_rows_.empty()) DecodeFirstSchema(records, columns, failed_rows);
    });
  }

 private:
  // Decodes the pending records that have the schema of the first, and leaves the others pending.
  void DecodeFirstSchema(std::span<const Record> records, std::span<Column> columns,
                         std::vector<uint32_t>& failed_rows) {
    const std::string_view first_payload = records[pending_rows_.front()].payload;
    const AvroReading* reading = nullptr;
    try {
      reading = &readings_->FindReading(first_payload);
    } catch (const MalformedError&) {
      failed_rows.insert(failed_rows.end(), pending_rows_.begin(), pending_rows_.end());
      return pending_rows_.clear();
    }
    tile_.Reset(records, pending_rows_);
    pending_rows_.clear();
    const size_t prefix_size = readings_->prefix_size();
    const uint64_t first_word = LoadUnaligned<uint64_t>(first_payload.data());
    tile_.Advance(pending_rows_, [&](const RecordCursor& cursor) {
      const bool has_prefix =
          ((LoadUnaligned<uint64_t>(cursor.position) ^ first_word) & MakeLowMask(prefix_size * 8)) == 0;
      return has_prefix ? cursor.position + prefix_size : nullptr;
    });
    DecodeAvroTile(*reading, fields_, columns, tile_, failed_rows);
  }

  const std::shared_ptr<ReadingCache> readings_;
  const std::vector<FieldPath> fields_;
  RecordTile tile_;
  std::vector<uint32_t> rows_;
  std::vector<uint32_t> pending_rows_;
};

class AvroDecoder final : public RecordDecoder {
 public:
  AvroDecoder(const Schema& schema, const std::vector<FieldPath>& fields, DecodeMode mode,
              const std::shared_ptr<ReadingCache>& readings)
      : RecordDecoder(schema, fields, false, std::make_unique<AvroParser>(readings),
                      [&](const std::vector<FieldPath>& decoded_fields) {
                        return mode == DecodeMode::kPlain ? nullptr
                                                          : std::make_unique<AvroFastPath>(readings, decoded_fields);
                      }),
        readings_(readings) {}

  void SetFileHeader(const std::shared_ptr<const std::string>& header) override { readings_->SetFileHeader(*header); }

 private:
  std::shared_ptr<ReadingCache> readings_;
};

}  // namespace

std::unique_ptr<Decoder> CreateAvroDecoder(const AvroTable& table, const std::vector<FieldPath>& fields,
                                           DecodeMode mode) {
  return std::make_unique<AvroDecoder>(table.row.type.fields, fields, mode, std::make_shared<ReadingCache>(table));
}

}  // namespace lockstep

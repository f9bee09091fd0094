#include "formats/avro/avro_decoder.h"

#include <absl/container/node_hash_map.h>

#include "formats/avro/avro_container.h"
#include "formats/avro/avro_fast_path.h"

namespace lockstep {
namespace {

// A zero byte and a big-endian schema id.
constexpr size_t kConfluentPrefixSize = 5;

// Resolves each writer's schema once.
class ResolutionCache {
 public:
  explicit ResolutionCache(AvroTable table) : table_(std::move(table)), own_resolution_(Resolve(*table_.schema)) {}

  size_t prefix_size() const { return table_.registry ? kConfluentPrefixSize : 0; }

  // Throws MalformedError.
  const AvroSchemaResolution& FindResolution(std::string_view payload) {
    if (!table_.registry) return *current_resolution_;
    if (payload.size() < kConfluentPrefixSize || payload[0] != 0) {
      throw MalformedError("the message does not start with Confluent's magic byte and a schema id");
    }
    const auto id = static_cast<int32_t>(__builtin_bswap32(LoadUnaligned<uint32_t>(&payload[1])));
    auto entry = resolutions_by_id_.find(id);
    if (entry == resolutions_by_id_.end())
      entry = resolutions_by_id_.emplace(id, Resolve(table_.registry->FetchSchema(id))).first;
    return entry->second;
  }

  void SetFileHeader(const std::string& header) {
    FileSchema& file = file_schemas_[header.substr(0, header.size() - kAvroSyncSize)];
    if (!file.resolution) {
      file.schema = std::make_unique<AvroSchema>(FindAvroHeaderSchema(header));
      file.resolution = Resolve(*file.schema);
    }
    current_resolution_ = &*file.resolution;
  }

 private:
  struct FileSchema {
    std::unique_ptr<AvroSchema> schema;
    std::optional<AvroSchemaResolution> resolution;
  };

  AvroSchemaResolution Resolve(const AvroSchema& writer) const {
    return {writer.root(), &table_.row, &table_.schema->root()};
  }

  const AvroTable table_;
  const AvroSchemaResolution own_resolution_;
  const AvroSchemaResolution* current_resolution_ = &own_resolution_;
  absl::node_hash_map<int32_t, AvroSchemaResolution> resolutions_by_id_;
  absl::node_hash_map<std::string, FileSchema> file_schemas_;
};

class AvroParser final : public RecordParser {
 public:
  explicit AvroParser(std::shared_ptr<ResolutionCache> resolutions) : resolutions_(std::move(resolutions)) {}

  void Parse(std::string_view payload, std::vector<Row>& rows) override {
    const AvroSchemaResolution& resolution = resolutions_->FindResolution(payload);
    AvroInput input(payload.substr(resolutions_->prefix_size()));
    rows.push_back(std::get<Row>(resolution.Read(input).data));
    nulled_values() = std::move(input.nulled_values());
  }

 private:
  std::shared_ptr<ResolutionCache> resolutions_;
};

class AvroFastPath final : public FastPath {
 public:
  AvroFastPath(std::shared_ptr<ResolutionCache> resolutions, std::vector<FieldPath> fields, Subfields subfields)
      : resolutions_(std::move(resolutions)), fields_(std::move(fields)), subfields_(std::move(subfields)) {}

  void Decode(std::span<const Record> records, std::span<Column> columns,
              std::vector<uint32_t>& declined_indexes) override {
    DecodeTiles(records, columns, rows_, declined_indexes, [&](std::vector<uint32_t>& failed_rows) {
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
    const AvroSchemaResolution* resolution = nullptr;
    try {
      resolution = &resolutions_->FindResolution(first_payload);
    } catch (const MalformedError&) {
      failed_rows.insert(failed_rows.end(), pending_rows_.begin(), pending_rows_.end());
      return pending_rows_.clear();
    }
    tile_.Reset(records, pending_rows_);
    pending_rows_.clear();
    const size_t prefix_size = resolutions_->prefix_size();
    const uint64_t first_word = LoadUnaligned<uint64_t>(first_payload.data());
    if (prefix_size > 0) {
      tile_.Advance(pending_rows_, [&](const RecordCursor& cursor) {
        const bool has_prefix =
            ((LoadUnaligned<uint64_t>(cursor.position) ^ first_word) & MakeLowMask(prefix_size * 8)) == 0;
        return has_prefix ? cursor.position + prefix_size : nullptr;
      });
    }
    tile_decoders_.try_emplace(resolution, *resolution, fields_, subfields_)
        .first->second.Decode(columns, tile_, failed_rows);
  }

  const std::shared_ptr<ResolutionCache> resolutions_;
  const std::vector<FieldPath> fields_;
  const Subfields subfields_;
  absl::node_hash_map<const AvroSchemaResolution*, AvroTileDecoder> tile_decoders_;
  RecordTile tile_;
  std::vector<uint32_t> rows_;
  std::vector<uint32_t> pending_rows_;
};

class AvroDecoder final : public RecordDecoder {
 public:
  AvroDecoder(const Schema& schema, const std::vector<FieldPath>& fields, const DecodeOptions& decode_options,
              const std::shared_ptr<ResolutionCache>& resolutions)
      : RecordDecoder(
            schema, fields, false, std::make_unique<AvroParser>(resolutions),
            [&](const std::vector<FieldPath>& decoded_fields) {
              return decode_options.mode == DecodeMode::kPlain
                         ? nullptr
                         : std::make_unique<AvroFastPath>(resolutions, decoded_fields, decode_options.subfields);
            },
            /*decodes_whole_columns=*/decode_options.mode != DecodeMode::kPlain),
        resolutions_(resolutions) {}

  void SetFileHeader(const std::shared_ptr<const std::string>& header) override {
    // A file that ends within its header has only a skipped record.
    if (!header->empty()) resolutions_->SetFileHeader(*header);
  }

 private:
  std::shared_ptr<ResolutionCache> resolutions_;
};

}  // namespace

std::unique_ptr<Decoder> CreateAvroDecoder(const AvroTable& table, const std::vector<FieldPath>& fields,
                                           const DecodeOptions& decode_options) {
  return std::make_unique<AvroDecoder>(table.row.type.fields, fields, decode_options,
                                       std::make_shared<ResolutionCache>(table));
}

}  // namespace lockstep

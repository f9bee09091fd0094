#include "formats/json/json_fast_path.h"

#include "formats/json/json_field_finder.h"
#include "formats/json/json_index_reader.h"
#include "formats/json/json_layout.h"

namespace lockstep {
namespace {

constexpr size_t kMaxLayoutCount = 4;
constexpr size_t kMaxLearnedRecordSize = 64 << 10;
// A layout is learned from one in so many unpredicted records, so input without any pattern wastes little.
constexpr size_t kLearningInterval = 256;
// Fewer records do not repay the cost of visiting every declared field.
constexpr size_t kMinIndexedRecordCount = 4;
// After a search that failed for most of a tile, so many tiles are not searched.
constexpr size_t kSearchPauseTileCount = 32;

class JsonFastPath final : public FastPath {
 public:
  JsonFastPath(const Schema& schema, const std::vector<FieldPath>& fields, const Subfields& subfields,
               const JsonOptions& options, bool is_scan)
      : reader_(schema, fields, subfields, options), index_reader_(reader_, options.fails_on_missing_field) {
    if (is_scan && fields.size() == 1 && fields[0].size() == 1 && IsSearchableName(schema[fields[0][0]].name)) {
      searched_field_ = &reader_.root().children[fields[0][0]];
    }
  }

  void Decode(std::span<const Record> records, std::span<Column> columns,
              std::vector<uint32_t>& declined_indexes) override {
    reader_.Bind(columns);
    DecodeTiles(records, columns, rows_, declined_indexes, [&](std::vector<uint32_t>& rows) {
      if (searched_field_ != nullptr) SearchField(records, rows);
      for (ScoredLayout& layout : layouts_) {
        if (!rows.empty()) ApplyLayout(layout, records, rows);
      }
      if (!rows.empty()) ReadUnpredicted(records, rows);
    });
  }

 private:
  struct ScoredLayout {
    JsonLayout layout;
    size_t score = 0;  // Matched records, halved whenever a layout is learned.
  };

  void SearchField(std::span<const Record> records, std::vector<uint32_t>& rows) {
    if (paused_tile_count_ > 0) {
      --paused_tile_count_;
      return;
    }
    failed_rows_.clear();
    FindJsonField(reader_, *searched_field_, records, rows, failed_rows_);
    if (failed_rows_.size() * 2 > rows.size()) paused_tile_count_ = kSearchPauseTileCount;
    rows.swap(failed_rows_);
  }

  void ApplyLayout(ScoredLayout& layout, std::span<const Record> records, std::vector<uint32_t>& rows) {
    failed_rows_.clear();
    tile_.Reset(records, rows);
    layout.layout.Decode(tile_, reader_, failed_rows_);
    layout.score += tile_.size();
    reader_.ClearNulls(failed_rows_);
    rows.swap(failed_rows_);
  }

  void ReadUnpredicted(std::span<const Record> records, std::vector<uint32_t>& rows) {
    unlearned_record_count_ += rows.size();
    if (unlearned_record_count_ >= kLearningInterval && LearnLayout(records[rows.back()].payload, rows.back())) {
      rows.pop_back();
    }
    if (rows.size() >= kMinIndexedRecordCount) index_reader_.Decode(records, rows);
    std::erase_if(rows, [&](uint32_t row) { return reader_.ReadRecord(records[row].payload, row, nullptr); });
  }

  // Returns whether it has also decoded the record.
  bool LearnLayout(std::string_view payload, uint32_t row) {
    if (payload.size() > kMaxLearnedRecordSize) return false;
    leaves_.clear();
    if (!reader_.ReadRecord(payload, row, &leaves_)) return false;
    unlearned_record_count_ = 0;
    std::ranges::sort(layouts_, std::greater(), &ScoredLayout::score);
    for (ScoredLayout& layout : layouts_) layout.score /= 2;
    // A layout that matches nothing only costs time.
    while (!layouts_.empty() && (layouts_.size() == kMaxLayoutCount || layouts_.back().score == 0)) layouts_.pop_back();
    layouts_.push_back({JsonLayout(payload, leaves_, reader_.root().column_count)});
    return true;
  }

  JsonValueReader reader_;
  JsonIndexReader index_reader_;
  JsonField* searched_field_ = nullptr;
  size_t paused_tile_count_ = 0;
  std::vector<ScoredLayout> layouts_;
  size_t unlearned_record_count_ = kLearningInterval;
  RecordTile tile_;
  std::vector<uint32_t> rows_;
  std::vector<uint32_t> failed_rows_;
  std::vector<JsonLeaf> leaves_;
};

}  // namespace

std::unique_ptr<FastPath> CreateJsonFastPath(const Schema& schema, const std::vector<FieldPath>& fields,
                                             const Subfields& subfields, const JsonOptions& options, bool is_scan) {
  return std::make_unique<JsonFastPath>(schema, fields, subfields, options, is_scan);
}

}  // namespace lockstep

#include "physical/spilling_row_operator.h"

#include <algorithm>

#include "native/row_store.h"
#include "physical/node_properties.h"
#include "reference/shuffle.h"
#include "reference/stateful_operator.h"
#include "state/key_hash.h"

namespace lockstep {
namespace {

constexpr size_t kMaxPageSize = 64 << 10;
constexpr size_t kMinPageCountPerCapacity = 64;
// A page with fewer live records is loaded, which bounds the disk space.
constexpr size_t kMinLiveShareDivisor = 4;

class NoOutputCollector final : public RowCollector {
 public:
  void Emit(Row row, const Firing* /*firing*/) override {
    throw InternalError("an operator without state emitted a row of {} columns", row.size());
  }
  void ReportLateRow(Lateness /*lateness*/) override {}
};

void ReadRecord(std::string_view record, const SpillingRowOperator::StateConsumer& consume) {
  ByteReader reader(record);
  const Value key = ReadValue(reader);
  while (!reader.remaining().empty()) consume(key.Get<Row>(), ReadValue(reader));
}

}  // namespace

SpillingRowOperator::SpillingRowOperator(LogicalNodePtr node, std::shared_ptr<PageAllocator> allocator)
    : node_(std::move(node)),
      allocator_(std::move(allocator)),
      key_types_(SelectElements(GetColumnTypes(node_->inputs.front()->schema), GetKeyColumns(*node_, 0))),
      resident_(CreateEmptyOperator()) {}

std::unique_ptr<RowOperator> SpillingRowOperator::CreateEmptyOperator() const {
  std::unique_ptr<RowOperator> row_operator = CreateRowOperator(node_);
  NoOutputCollector collector;
  if (watermark_ != kMinWatermark) row_operator->ProcessWatermark(watermark_, collector);
  return row_operator;
}

uint64_t SpillingRowOperator::HashKey(const Row& key) const {
  uint64_t hash = 0;
  HashKeys(MakeBatch(key_types_, {&key, 1}).columns, {&hash, 1});
  return hash;
}

void SpillingRowOperator::ProcessRow(int input_index, const Row& row, RowCollector& collector) {
  if (!locations_.empty()) {
    const std::optional<Row> shuffled = ApplyShuffle(row, node_->inputs[input_index]->schema);
    LoadKey(SelectColumns(shuffled ? *shuffled : row, GetKeyColumns(*node_, input_index)));
  }
  resident_->ProcessRow(input_index, row, collector);
}

// Earlier timers fire before each page is loaded, so only the keys of one fire time are resident together.
void SpillingRowOperator::ProcessWatermark(int64_t watermark, RowCollector& collector) {
  for (; !pages_.empty() && pages_.begin()->first <= watermark; LoadPage(pages_.begin())) {
    const int64_t fire_time = pages_.begin()->first;
    if (fire_time > watermark_ + 1) resident_->ProcessWatermark(watermark_ = fire_time - 1, collector);
  }
  resident_->ProcessWatermark(watermark_ = watermark, collector);
}

int64_t SpillingRowOperator::GetNextFireTime() const {
  return std::min(resident_->GetNextFireTime(), pages_.empty() ? kMaxWatermark : pages_.begin()->first);
}

void SpillingRowOperator::ExportState(const StateConsumer& consume) const {
  resident_->ExportState(consume);
  for (const auto& [fire_time, page] : pages_) {
    ScanLiveRecords(page, [&](uint64_t /*hash*/, std::string_view record) { ReadRecord(record, consume); });
  }
}

void SpillingRowOperator::ImportState(const Row& key, const Value& value) {
  if (!locations_.empty()) LoadKey(key);
  resident_->ImportState(key, value);
}

void SpillingRowOperator::SpillResidentKeys() {
  std::map<Row, std::string, KeyLess> records;
  std::exchange(resident_, CreateEmptyOperator())->ExportState([&](const Row& key, const Value& value) {
    std::string& record = records[key];
    ByteWriter writer(record);
    if (record.empty()) WriteValue({key}, writer);
    WriteValue(value, writer);
  });
  std::multimap<int64_t, std::pair<uint64_t, std::string_view>> records_by_fire_time;
  for (const auto& [key, record] : records) {
    if (record.size() > kMaxPageSize) {
      ImportRecord(record);
      continue;
    }
    const std::unique_ptr<RowOperator> row_operator = CreateEmptyOperator();
    ReadRecord(record, std::bind_front(&RowOperator::ImportState, row_operator.get()));
    records_by_fire_time.insert({row_operator->GetNextFireTime(), {HashKey(key), record}});
  }
  const size_t page_size = std::min(kMaxPageSize, allocator_->manager()->capacity() / kMinPageCountPerCapacity);
  for (auto next = records_by_fire_time.begin(); next != records_by_fire_time.end();) {
    const auto page = pages_.insert({next->first, {}});
    std::string bytes;
    for (; next != records_by_fire_time.end() && bytes.size() <= page_size; ++next) {
      const auto [hash, record] = next->second;
      if (locations_.contains(hash)) {
        ImportRecord(record);
        continue;
      }
      ByteWriter writer(bytes);
      writer.Write(hash);
      writer.WriteString(record);
      locations_[hash] = {page, static_cast<uint32_t>(bytes.size() - record.size()),
                          static_cast<uint32_t>(record.size())};
      page->second.live_count = ++page->second.record_count;
    }
    page->second.page = allocator_->CreateSpilledPage(bytes);
    page_bytes_ += bytes.size();
  }
}

void SpillingRowOperator::ImportRecord(std::string_view record) {
  ReadRecord(record, std::bind_front(&RowOperator::ImportState, resident_.get()));
}

void SpillingRowOperator::LoadKey(const Row& key) {
  const auto entry = locations_.extract(HashKey(key));
  if (!entry) return;
  const RecordLocation location = entry.mapped();
  RecordPage& page = location.page->second;
  std::string record(location.size, '\0');
  page.page->ReadPart(location.position, record);
  ImportRecord(record);
  if (--page.live_count * kMinLiveShareDivisor < page.record_count) LoadPage(location.page);
}

void SpillingRowOperator::LoadPage(RecordPages::iterator page) {
  ScanLiveRecords(page->second, [&](uint64_t hash, std::string_view record) {
    locations_.erase(hash);
    ImportRecord(record);
    --page->second.live_count;
  });
  LOCKSTEP_CHECK(page->second.live_count == 0, "{} keys of a page were not found in it", page->second.live_count);
  page_bytes_ -= page->second.page->size();
  pages_.erase(page);
}

void SpillingRowOperator::ScanLiveRecords(const RecordPage& page,
                                          const std::function<void(uint64_t, std::string_view)>& consume) const {
  if (page.live_count == 0) return;
  const std::string bytes = page.page->Read();
  for (ByteReader reader(bytes); !reader.remaining().empty();) {
    const auto hash = reader.Read<uint64_t>();
    const std::string_view record = reader.ReadString();
    const auto location = locations_.find(hash);
    if (location != locations_.end() && &location->second.page->second == &page) consume(hash, record);
  }
}

OperatorMetrics SpillingRowOperator::GetSpilledMetrics() const {
  const size_t index_bytes = locations_.capacity() * (sizeof(uint64_t) + sizeof(RecordLocation) + 1);
  return {locations_.size(), index_bytes + page_bytes_, page_bytes_};
}

}  // namespace lockstep

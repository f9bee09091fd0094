#include <array>
#include <map>

#include "reference/join_matcher.h"
#include "reference/operator_factories.h"
#include "reference/stateful_operator.h"
#include "reference/stored_clock.h"

namespace lockstep {
namespace {

class RegularJoin final : public StatefulOperator {
 public:
  explicit RegularJoin(const LogicalNodePtr& node)
      : StatefulOperator(node), join_(std::get<RegularJoinNode>(node->operation)), matcher_(*node, join_.condition) {}

  void ProcessTick(const ClockTick& tick) override {
    ttl_clock_.ApplyTick(tick, watermark());
    RaiseClock(ttl_clock_.GetTime(watermark()));
  }

  int64_t GetNextFireTime() const override { return kMaxWatermark; }

  // A row's value is (side, row, count, stamp). With a TTL, the clock comes first, as a key with a BOOLEAN value.
  void ExportState(const StateConsumer& consume) const override {
    if (HasTtl()) consume(AppendClockState(Row{Value{clock_}}, ttl_clock_), {true});
    for (const int side : {JoinMatcher::kLeft, JoinMatcher::kRight}) {
      for (const auto& [key, rows] : sides_[side].rows_by_key) {
        for (const auto& [row, entry] : rows) consume(key, {Row{{int64_t{side}}, {row}, {entry.count}, {entry.stamp}}});
      }
    }
  }

  void ImportState(const Row& key, const Value& value) override {
    if (const auto* has_ticks = std::get_if<bool>(&value.data)) {
      ttl_clock_ = ReadClockState(key, 1, *has_ticks);
      clock_ = key.at(0).Get<int64_t>();
      return;
    }
    const Row& fields = value.Get<Row>();
    StoreRow(static_cast<int>(fields.at(0).Get<int64_t>()), fields.at(1).Get<Row>(), fields.at(2).Get<int64_t>(),
             fields.at(3).Get<int64_t>());
  }

 private:
  struct Entry {
    int64_t count = 0;  // Of identical rows, which expire together.
    int64_t stamp = 0;  // The clock at the last one's arrival.
  };

  struct Side {
    std::map<Row, std::map<Row, Entry, KeyLess>, KeyLess> rows_by_key;
    std::multimap<int64_t, Row> rows_by_stamp;  // Only with a TTL. It keeps a row's former stamps too.
  };

  bool HasTtl() const { return join_.GetTtl(JoinMatcher::kLeft) != 0 || join_.GetTtl(JoinMatcher::kRight) != 0; }

  void AddRow(int side, const Row& row, RowCollector& collector) override {
    StoreRow(side, row, 1, clock_);
    const auto& other_rows_by_key = sides_[1 - side].rows_by_key;
    const auto other_rows = other_rows_by_key.find(matcher_.GetKey(side, row));
    if (other_rows == other_rows_by_key.end()) return;
    for (const auto& [other_row, entry] : other_rows->second) {
      const std::optional<Row> result = matcher_.JoinRows(side, row, other_row);
      for (int64_t index = 0; result && index < entry.count; ++index) collector.Emit(*result, nullptr);
    }
  }

  void FireTimers(RowCollector& /*collector*/) override { RaiseClock(ttl_clock_.GetTime(watermark())); }

  void StoreRow(int side, const Row& row, int64_t count, int64_t stamp) {
    Entry& entry = sides_[side].rows_by_key[matcher_.GetKey(side, row)][row];
    entry = {entry.count + count, stamp};
    if (join_.GetTtl(side) != 0) sides_[side].rows_by_stamp.emplace(stamp, row);
  }

  void RaiseClock(int64_t clock) {
    if (clock <= clock_) return;
    const bool is_first_clock = std::exchange(clock_, clock) == kMinWatermark;
    for (const int side : {JoinMatcher::kLeft, JoinMatcher::kRight}) {
      if (is_first_clock) {
        for (const auto& [stamp, row] : std::exchange(sides_[side].rows_by_stamp, {})) StoreRow(side, row, 0, clock);
      }
      RemoveExpiredRows(side);
    }
  }

  void RemoveExpiredRows(int side) {
    auto& [rows_by_key, rows_by_stamp] = sides_[side];
    while (!rows_by_stamp.empty() && Int128{rows_by_stamp.begin()->first} + join_.GetTtl(side) <= clock_) {
      const auto expired = rows_by_stamp.extract(rows_by_stamp.begin());
      const auto rows = rows_by_key.find(matcher_.GetKey(side, expired.mapped()));
      if (rows == rows_by_key.end()) continue;
      const auto entry = rows->second.find(expired.mapped());
      if (entry != rows->second.end() && entry->second.stamp == expired.key()) rows->second.erase(entry);
      if (rows->second.empty()) rows_by_key.erase(rows);
    }
  }

  const RegularJoinNode& join_;
  JoinMatcher matcher_;
  std::array<Side, 2> sides_;
  int64_t clock_ = kMinWatermark;
  TtlClock ttl_clock_;
};

}  // namespace

std::unique_ptr<RowOperator> CreateRegularJoinRowOperator(const LogicalNodePtr& node) {
  return std::make_unique<RegularJoin>(node);
}

}  // namespace lockstep

#pragma once

#include <map>
#include <utility>
#include <vector>

#include "reference/stateful_operator.h"
#include "reference/window.h"

namespace lockstep {

// The base of the operators whose rows each belong to one window. It keeps one state for each window and key, drops
// rows whose window has fired, and emits and forgets a state when its window fires (section 2).
template <typename State>
class PerWindowOperator : public StatefulOperator {
 public:
  PerWindowOperator(LogicalNodePtr node, WindowSpec spec) : StatefulOperator(std::move(node)), spec_(std::move(spec)) {}

  int64_t GetNextFireTime() const final { return windows_.empty() ? kMaxWatermark : windows_.begin()->first.fire_time; }

  void ExportState(const StateConsumer& consume) const final {
    for (const auto& [window, states] : windows_) {
      for (const auto& [key, state] : states) consume(key, {Row{{window.start}, {window.end}, EncodeState(state)}});
    }
  }

  void ImportState(const Row& key, const Value& value) final {
    const Row& fields = value.Get<Row>();
    windows_[MakeWindow(spec_, fields[0].Get<int64_t>(), fields[1].Get<int64_t>())][key] = DecodeState(fields[2]);
  }

 protected:
  virtual std::vector<Row> ComputeResults(const Window& window, const Row& key, State& state) const = 0;
  virtual Value EncodeState(const State& state) const = 0;
  virtual State DecodeState(const Value& value) const = 0;

  // Reports a late row and returns nullptr if `window` has fired.
  State* FindOrCreateState(const Window& window, Row key, RowCollector& collector) {
    if (!window.HasFired(watermark())) return &windows_[window][std::move(key)];
    collector.ReportLateRow(Lateness::kDropped);
    return nullptr;
  }

 private:
  void FireTimers(RowCollector& collector) final {
    while (!windows_.empty() && windows_.begin()->first.HasFired(watermark())) {
      auto& [window, states] = *windows_.begin();
      for (auto& [key, state] : states) EmitResults(window, key, ComputeResults(window, key, state), collector);
      windows_.erase(windows_.begin());
    }
  }

  WindowSpec spec_;
  std::map<Window, std::map<Row, State, KeyLess>> windows_;
};

// Converts between rows and their exported form.
inline Value EncodeRows(const std::vector<Row>& rows) {
  Row encoded;
  for (const Row& row : rows) encoded.push_back({row});
  return {std::move(encoded)};
}

inline std::vector<Row> DecodeRows(const Value& value) {
  std::vector<Row> rows;
  for (const Value& row : value.Get<Row>()) rows.push_back(row.Get<Row>());
  return rows;
}

}  // namespace lockstep

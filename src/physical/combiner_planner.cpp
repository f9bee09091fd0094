#include "physical/combiner_planner.h"

#include <algorithm>
#include <numeric>

#include "native/row_store.h"

namespace lockstep {
namespace {

// Sharing stops where a common slice would be this many times shorter than the shortest of its aggregates' slices.
constexpr int64_t kMaxSliceDivisor = 16;
// Every group has every accumulator, also those of filters that none of its rows pass.
constexpr size_t kMaxAccumulatorCount = 32;
// A further level pays only if it is this much coarser than its parent and has this many aggregates below it.
constexpr int64_t kMinLevelRatio = 4;
constexpr int64_t kMinLevelAggregateCount = 3;
// Every checkpoint empties the combiner, so a longer slice would hold memory and reduce nothing.
constexpr int64_t kMaxLevelSliceLength = kMillisPerMinute;

int64_t GetSliceLength(const BoundAggregate* aggregate) {
  return WindowAssigner(aggregate->definition.window()).slice_length();
}

// Returns the longest slice whose boundaries include those of all `aggregates`.
int64_t ComputeCommonSliceLength(std::span<const BoundAggregate* const> aggregates) {
  int64_t length = 0;
  for (const BoundAggregate* aggregate : aggregates) {
    const int64_t offset_difference = aggregate->definition.window().offset - aggregates[0]->definition.window().offset;
    length = std::gcd(std::gcd(length, GetSliceLength(aggregate)), offset_difference);
  }
  return length;
}

// Adds the aggregate's accumulators to `specs`, and returns an output that refers to them.
CombinerOutput BindOutput(const BoundAggregate& aggregate, AggregateColumns& columns,
                          std::vector<AccumulatorSpec>& specs) {
  CombinerOutput output{.windows = WindowAssigner(aggregate.definition.window()),
                        .reports_late_rows = !aggregate.request->query_indexes.empty()};
  for (const AccumulatorSpec& spec : columns.AddAccumulators(aggregate, true)) {
    output.accumulators.push_back(FindOrAppend(specs, spec));
  }
  if (const int filter_column = columns.AddFilter(aggregate); filter_column >= 0) {
    output.presence_accumulator = FindOrAppend(specs, {.filter_column = filter_column});
  }
  return output;
}

bool CanShareCombiner(std::span<const BoundAggregate* const> aggregates) {
  const int64_t shortest_length = GetSliceLength(std::ranges::min(aggregates, {}, GetSliceLength));
  if (ComputeCommonSliceLength(aggregates) < shortest_length / kMaxSliceDivisor) return false;
  AggregateColumns columns(aggregates);
  std::vector<AccumulatorSpec> specs;
  for (const BoundAggregate* aggregate : aggregates) BindOutput(*aggregate, columns, specs);
  return specs.size() <= kMaxAccumulatorCount;
}

// Whether every slice boundary of `coarse` is one of `fine`.
bool CanRollUp(const WindowAssigner& fine, const WindowAssigner& coarse) {
  return coarse.slice_length() % fine.slice_length() == 0 &&
         (coarse.spec().offset - fine.spec().offset) % fine.slice_length() == 0;
}

// Returns the coarsest level that can roll up into `target`. The levels ascend by slice length.
int FindSourceLevel(const CombinerPlan& plan, const WindowAssigner& target) {
  int index = static_cast<int>(plan.levels.size()) - 1;
  while (!CanRollUp(plan.levels[index].slices, target)) --index;
  return index;
}

WindowAssigner MakeSlices(const WindowSpec& window, int64_t length) {
  return WindowAssigner({.size = length, .step = length, .offset = window.offset, .time_zone = window.time_zone});
}

void AddCoarserLevels(std::vector<CombinerOutput> outputs, CombinerPlan& plan) {
  std::ranges::stable_sort(outputs, {}, [](const CombinerOutput& output) { return output.windows.slice_length(); });
  for (const CombinerOutput& candidate : outputs) {
    const WindowAssigner slices = MakeSlices(candidate.windows.spec(), candidate.windows.slice_length());
    const int parent_level = FindSourceLevel(plan, slices);
    const int64_t aggregate_count =
        std::ranges::count_if(outputs, [&](const CombinerOutput& output) { return CanRollUp(slices, output.windows); });
    if (aggregate_count >= kMinLevelAggregateCount && slices.slice_length() <= kMaxLevelSliceLength &&
        slices.slice_length() / plan.levels[parent_level].slices.slice_length() >= kMinLevelRatio) {
      plan.levels.push_back({.slices = slices, .parent_level = parent_level});
    }
  }
}

// Gives each level only the accumulators that its outputs and children need. The outputs refer to `specs` at first.
void AssignAccumulators(const std::vector<AccumulatorSpec>& specs, CombinerPlan& plan) {
  std::vector<std::vector<int>> needed_by_level(plan.levels.size());
  for (size_t index = plan.levels.size(); index-- > 0;) {
    CombinerLevel& level = plan.levels[index];
    std::vector<int>& needed = needed_by_level[index];
    for (CombinerOutput& output : level.outputs) {
      for (int& accumulator : output.accumulators) accumulator = FindOrAppend(needed, accumulator);
      if (output.presence_accumulator >= 0)
        output.presence_accumulator = FindOrAppend(needed, output.presence_accumulator);
    }
    level.layout = std::make_shared<RecordLayout>(SelectElements(specs, needed));
    if (level.parent_level < 0) continue;
    for (const int accumulator : needed) {
      level.parent_accumulators.push_back(FindOrAppend(needed_by_level[level.parent_level], accumulator));
    }
  }
}

}  // namespace

std::vector<std::vector<const BoundAggregate*>> GroupByCombiner(std::span<const BoundAggregate* const> aggregates) {
  std::vector<std::vector<const BoundAggregate*>> groups;
  for (const BoundAggregate* aggregate : aggregates) {
    const auto group = std::ranges::find_if(groups, [&](std::vector<const BoundAggregate*> candidate) {
      candidate.push_back(aggregate);
      return CanShareCombiner(candidate);
    });
    (group == groups.end() ? groups.emplace_back() : *group).push_back(aggregate);
  }
  return groups;
}

CombinerPlan PlanCombiner(std::span<const BoundAggregate* const> aggregates, AggregateColumns& columns) {
  std::vector<AccumulatorSpec> specs;
  std::vector<CombinerOutput> outputs;
  for (const BoundAggregate* aggregate : aggregates) {
    outputs.push_back(BindOutput(*aggregate, columns, specs));
    outputs.back().output_index = static_cast<int>(outputs.size()) - 1;
  }
  const AggregateDefinition& first = aggregates[0]->definition;
  CombinerPlan plan{.key_count = first.key_count(), .filter_column = columns.DeferFilter()};
  plan.levels.push_back({.slices = MakeSlices(first.window(), ComputeCommonSliceLength(aggregates))});
  AddCoarserLevels(outputs, plan);
  for (const CombinerOutput& output : outputs)
    plan.levels[FindSourceLevel(plan, output.windows)].outputs.push_back(output);
  AssignAccumulators(specs, plan);
  return plan;
}

}  // namespace lockstep

#include "shadow/subset_search.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <utility>

namespace lockstep {
namespace {

using Subset = std::vector<size_t>;

Subset MakePrefix(size_t size) {
  Subset indexes(size);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

Subset ToggleIndexes(const Subset& subset, const Subset& toggled) {
  Subset result;
  std::ranges::set_symmetric_difference(subset, toggled, std::back_inserter(result));
  return result;
}

// Advances `indexes` to the next combination of values below `count`. Returns false after the last.
bool AdvanceCombination(Subset& indexes, size_t count) {
  for (size_t position = indexes.size(); position-- > 0;) {
    if (indexes[position] + indexes.size() - position >= count) continue;
    std::iota(indexes.begin() + static_cast<ptrdiff_t>(position), indexes.end(), indexes[position] + 1);
    return true;
  }
  return false;
}

class SubsetSearch {
 public:
  SubsetSearch(size_t count, const Subset& baseline, size_t max_trial_count, const SubsetScorer& score)
      : count_(count), baseline_(baseline), remaining_trial_count_(max_trial_count), score_(score) {}

  std::optional<Subset> FindMatch() {
    const Subset all = MakePrefix(count_);
    ImproveLocally(all);
    ImproveLocally(baseline_);
    for (size_t size = 0; size < count_ && !IsDone(); ++size) TrySubset(MakePrefix(size));
    for (size_t size = 1; size <= count_ / 2 && !IsDone(); ++size) {
      Subset chosen = MakePrefix(size);
      do {
        TrySubset(ToggleIndexes(baseline_, chosen));
        TrySubset(ToggleIndexes(baseline_, ToggleIndexes(all, chosen)));
      } while (!IsDone() && AdvanceCombination(chosen, count_));
    }
    return match_;
  }

 private:
  bool IsDone() const { return match_ || remaining_trial_count_ == 0; }

  // Returns the similarity.
  double TrySubset(const Subset& subset) {
    if (IsDone()) return 0;
    --remaining_trial_count_;
    const SubsetScore score = score_(subset);
    if (score.is_match && subset != baseline_) match_ = subset;
    return score.similarity;
  }

  // Toggles single indexes as long as that raises the similarity.
  void ImproveLocally(Subset subset) {
    double best_similarity = TrySubset(subset);
    for (size_t index = 0, failure_count = 0; failure_count < count_ && !IsDone(); index = (index + 1) % count_) {
      Subset neighbor = ToggleIndexes(subset, {index});
      const double similarity = TrySubset(neighbor);
      ++failure_count;
      if (similarity <= best_similarity) continue;
      subset = std::move(neighbor);
      best_similarity = similarity;
      failure_count = 0;
    }
  }

  size_t count_;
  const Subset& baseline_;
  size_t remaining_trial_count_;
  const SubsetScorer& score_;
  std::optional<Subset> match_;
};

}  // namespace

std::optional<std::vector<size_t>> SearchSubsets(size_t count, const std::vector<size_t>& baseline,
                                                 size_t max_trial_count, const SubsetScorer& score) {
  if (count == 0) return std::nullopt;
  return SubsetSearch(count, baseline, max_trial_count, score).FindMatch();
}

}  // namespace lockstep

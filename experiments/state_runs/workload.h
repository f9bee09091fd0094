// Seeded, skewed events and their expected answers. An event's time is its sequence number.
// The oracle uses arrays indexed by integer id, and shares no data structure with the stores.
#pragma once

#include <array>
#include <cmath>
#include <random>
#include <vector>

#include "entry_store.h"

namespace state_runs {

constexpr size_t kMaxKeyBytes = 40;
constexpr size_t kValueBytes = 32;

// The count and an order-sensitive digest of the matches of one probe.
struct Answer {
  void AddMatch(int64_t time, std::string_view value) {
    ++match_count;
    digest = (digest + time + HashBytes(value)) * 0x9e3779b97f4a7c15;
  }
  bool operator==(const Answer&) const = default;

  uint64_t match_count = 0;
  uint64_t digest = 0;
};

// Pseudo-random text with 6 bits of entropy per byte, determined by `number` and `seed`.
class RandomText {
 public:
  RandomText() = default;
  RandomText(uint64_t number, uint64_t seed, size_t size) : size_(size) {
    for (size_t i = 0; i * 8 < size; ++i) {
      const uint64_t input[] = {number, seed * words_.size() + i};
      words_[i] = (XXH3_64bits(input, sizeof(input)) & 0x3f3f3f3f3f3f3f3f) + 0x3030303030303030;
    }
  }
  std::string_view GetView() const { return {reinterpret_cast<const char*>(words_.data()), size_}; }

 private:
  std::array<uint64_t, kMaxKeyBytes / 8> words_{};
  size_t size_ = 0;
};

enum class Operation { kInsert, kProbe, kInsertIfAbsent };

struct Event {
  Operation operation;
  int64_t time;
  RandomText key;
  RandomText value;
  Answer expected;
};

class Workload {
 public:
  // `lookback_percent` of the events refer to an earlier id: retries in deduplication, wins in the join.
  Workload(bool is_join, int64_t ttl, int64_t event_count, uint64_t lookback_percent, uint64_t seed)
      : is_join_(is_join),
        ttl_(ttl),
        lookback_share_(lookback_percent / 100.0),
        seed_(seed),
        random_(seed),
        last_time_by_id_(kHotIdCount + event_count, -1),
        previous_time_(is_join ? event_count : 0, -1) {
    REQUIRE(event_count <= INT32_MAX, "event_count " + std::to_string(event_count));
  }

  Event GenerateEvent() {
    ++time_;
    return is_join_ ? GenerateJoinEvent() : GenerateDeduplicationEvent();
  }

 private:
  static constexpr int64_t kHotIdCount = 100'000;
  static constexpr int64_t kEventsPerAuction = 4;

  double DrawUniform() { return static_cast<double>(random_() >> 11) * 0x1p-53; }
  // Approximates Zipf's law with exponent 1 on [1, limit).
  int64_t DrawLogUniform(int64_t limit) { return std::pow(limit, DrawUniform()); }
  int64_t DrawEarlierTime() {
    const int64_t age = DrawUniform() < 0.8 ? DrawLogUniform(ttl_) : DrawUniform() * 1.25 * ttl_;
    return age <= time_ ? time_ - age : time_;
  }
  RandomText MakeKey(int64_t id) const { return RandomText(id, seed_, kMaxKeyBytes - id % 17); }
  RandomText MakeValue(int64_t time) const { return RandomText(~time, seed_, kValueBytes); }
  bool IsLive(int64_t time) const { return time >= 0 && time > time_ - ttl_; }

  Event GenerateDeduplicationEvent() {
    int64_t id = kHotIdCount + time_;
    if (DrawUniform() < lookback_share_)
      id = DrawUniform() < 0.2 ? DrawLogUniform(1000) : kHotIdCount + DrawEarlierTime();
    Event event{Operation::kInsertIfAbsent, time_, MakeKey(id), {}, {}};
    if (IsLive(last_time_by_id_[id])) {
      event.expected.AddMatch(last_time_by_id_[id], {});
    } else {
      last_time_by_id_[id] = time_;
    }
    return event;
  }

  Event GenerateJoinEvent() {
    const bool is_win = DrawUniform() < lookback_share_;
    const int64_t auction_time = is_win ? DrawEarlierTime() : std::max<int64_t>(0, time_ - random_() % 1000);
    const int64_t id =
        DrawUniform() < 0.005 ? DrawLogUniform(kHotIdCount) : kHotIdCount + auction_time / kEventsPerAuction;
    if (!is_win) {
      previous_time_[time_] = last_time_by_id_[id];
      last_time_by_id_[id] = time_;
      return {Operation::kInsert, time_, MakeKey(id), MakeValue(time_), {}};
    }
    Event event{Operation::kProbe, time_, MakeKey(id), {}, {}};
    for (int64_t time = last_time_by_id_[id]; IsLive(time); time = previous_time_[time]) match_times_.push_back(time);
    for (; !match_times_.empty(); match_times_.pop_back())
      event.expected.AddMatch(match_times_.back(), MakeValue(match_times_.back()).GetView());
    return event;
  }

  const bool is_join_;
  const int64_t ttl_;
  const double lookback_share_;
  const uint64_t seed_;
  std::mt19937_64 random_;
  int64_t time_ = -1;
  std::vector<int32_t> last_time_by_id_;
  std::vector<int32_t> previous_time_;  // By a bid's time: the previous bid with its id.
  std::vector<int64_t> match_times_;
};

}  // namespace state_runs

#include "connectors/generator/vireo_stream.h"

#include <algorithm>
#include <cmath>

#include "connectors/generator/record_text.h"

// The recorded digests of Flink's output depend on every draw here and on its order.
namespace lockstep {
namespace {

// `name` has at most 7 characters and is padded with zeros.
char* WriteName(const char (&name)[8], char* output) {
  std::memcpy(output, name, sizeof(name));
  return output + sizeof(name) - std::countl_zero(LoadUnaligned<uint64_t>(name)) / 8;
}

// As "%.6f", for a `score` from 0 to 1.
char* WriteScore(double score, char* output) {
  const double scaled = score * 1e6;
  const double rounded = std::nearbyint(scaled);
  if (std::abs(scaled - rounded) > 0.499999) return fmt::format_to(output, "{:.6f}", score);
  return WriteDecimal(static_cast<int64_t>(rounded), 6, true, output);
}

}  // namespace

int64_t VireoParameters::GetDefaultStartMs(int64_t duration_ms) {
  constexpr int64_t kHourBoundaryMs = 1799236800000;  // 2027-01-06 12:00:00 UTC
  return kHourBoundaryMs - duration_ms * 2 / 3;
}

bool IsSparsePartition(int partition_index) { return partition_index % 64 == 63; }

// The busiest of 256 partitions gets about 11 times the median rate.
std::vector<double> ComputePartitionRates(const VireoParameters& parameters) {
  constexpr double kSparseEventsPerSecond = 0.2;
  std::vector<double> rates(parameters.partition_count);
  double weight_sum = 0;
  for (int partition = 0; partition < parameters.partition_count; ++partition) {
    rates[partition] =
        IsSparsePartition(partition) ? 0 : 1 / std::sqrt(1 + partition * 37 % parameters.partition_count);
    weight_sum += rates[partition];
  }
  const double total_rate = VireoParameters::kEventsPerSecondAtScaleOne * parameters.scale * parameters.rate_factor;
  for (double& rate : rates) rate = rate == 0 ? kSparseEventsPerSecond : rate / weight_sum * total_rate;
  return rates;
}

VireoPartition::ZipfDistribution::ZipfDistribution(double unscaled_count, double scale, double exponent)
    : count(static_cast<uint64_t>(std::max(unscaled_count * scale, 10.0))),
      range(std::pow(static_cast<double>(count) + 1, 1 - exponent) - 1),
      inverse_power(1 / (1 - exponent)) {}

uint64_t VireoPartition::ZipfDistribution::Draw(uint64_t& random_state) const {
  return std::min(static_cast<uint64_t>(std::pow(DrawUniform(random_state) * range + 1, inverse_power) - 1), count - 1);
}

VireoPartition::VireoPartition(const VireoParameters& parameters, int partition_index, double events_per_second)
    : parameters_(parameters),
      events_per_second_(events_per_second),
      bidders_(50000, parameters.scale, 1.05),
      items_(300000, parameters.scale, 0.9),
      user_slots_(400000, parameters.scale, 0.6),
      state_{.random_state = MixBits(parameters.seed * 1000003 + partition_index)} {
  DrawNextArrival();
}

void VireoPartition::DrawNextArrival() {
  state_.elapsed_ms -= std::log1p(-DrawUniform(state_.random_state)) * 1000 / events_per_second_;
}

char* VireoPartition::WriteNextRecord(char* output) {
  const bool is_retry = state_.offset++ > 0 && DrawUniform(state_.random_state) < 0.005;
  if (!is_retry) {
    state_.last_random_state = state_.random_state;
    state_.last_arrival_ms = GetNextArrivalMs();
  }
  uint64_t random_state = state_.last_random_state;
  output = WriteBid(random_state, state_.last_arrival_ms, output);
  if (!is_retry) state_.random_state = random_state;
  DrawNextArrival();
  return output;
}

char* VireoPartition::WriteBid(uint64_t& random_state, int64_t arrival_ms, char* output) {
  static constexpr char kChannels[][8] = {"display", "display", "video", "video", "native", "search", "audio", "ctv"};
  static constexpr char kCountries[][8] = {"US", "US", "US", "US", "US", "GB", "GB", "DE",
                                           "DE", "FR", "JP", "BR", "IN", "CA", "AU", "MX"};
  static constexpr char kDevices[][8] = {"mobile", "mobile", "desktop", "tablet"};
  const uint64_t seed = parameters_.seed;
  const int64_t event_ms = arrival_ms - DrawDelayMs(random_state);
  const uint64_t bidder = MixBits(bidders_.Draw(random_state) * 3 + 1 + (seed << 40));
  const uint64_t item = MixBits(items_.Draw(random_state) * 3 + 2 + (seed << 40));
  // A user slot gets a new user every 10 to 90 s, so sessions open and close continuously.
  const uint64_t slot = MixBits(user_slots_.Draw(random_state) + (seed << 32));
  const uint64_t user = MixBits(slot + (static_cast<uint64_t>(event_ms) + (slot >> 24)) / (10000 + slot % 80000));
  const uint64_t user_low = MixBits(user);
  const uint64_t campaign = MixBits(bidder + DrawBits(random_state) % 2) % 2000000000;
  const uint64_t bid_id = DrawBits(random_state) >> 1;
  const auto price_units = static_cast<int64_t>(std::exp(6 + 6.5 * DrawUniform(random_state)));
  const double fraud_score = std::pow(DrawUniform(random_state), bidder % 50 == 0 ? 0.5 : 8);
  const bool is_win = DrawUniform(random_state) < 0.03;
  last_bid_keys_ = {event_ms, bidder >> 24, user >> 32};

  output = WriteUnsigned(bid_id, WriteLiteral(R"({"bid_id":)", output));
  output = WriteUnsigned(item >> 20, WriteLiteral(R"(,"item_id":)", output));
  output = WriteUnsigned(bidder >> 24, WriteLiteral(R"(,"bidder_id":)", output));
  output = WriteUnsigned(campaign, WriteLiteral(R"(,"campaign_id":)", output));
  output = WriteUuid(user, user_low, WriteLiteral(R"(,"user_id":")", output));
  output = WriteName(kChannels[item % 8], WriteLiteral(R"(","channel":")", output));
  output = WriteName(kCountries[user % 16], WriteLiteral(R"(","country":")", output));
  output = WriteName(kDevices[user_low % 4], WriteLiteral(R"(","device":")", output));
  output = WriteDecimal(price_units, 4, true, WriteLiteral(R"(","price":)", output));
  output = WriteScore(fraud_score, WriteLiteral(R"(,"fraud_score":)", output));
  output = is_win ? WriteLiteral(R"(,"is_win":true)", output) : WriteLiteral(R"(,"is_win":false)", output);
  return FinishRecord(event_ms, timestamp_writer_, output);
}

}  // namespace lockstep

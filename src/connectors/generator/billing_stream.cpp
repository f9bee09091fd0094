#include "connectors/generator/billing_stream.h"

#include <cmath>
#include <fstream>
#include <numeric>

#include "connectors/generator/record_text.h"

namespace lockstep {
namespace {

constexpr int64_t kCurrencyCount = 32;
constexpr double kRetryFraction = 0.02;
// Of retries, wins and clicks. The others follow their bid within kPromptDelayMs.
constexpr double kDelayedFraction = 0.1;
constexpr double kPromptDelayMs = 2000;
constexpr double kMaxDelayMs = 2 * 3600'000;  // Beyond both the job's TTL and its join intervals.

bool IsVersioned(BillingTable table) { return table >= BillingTable::kRates; }

double GetRecordsPerBid(BillingTable table) {
  constexpr std::array kFactors = {1.0, 0.1, 0.01};
  return kFactors.at(static_cast<size_t>(table));
}

int64_t CountCampaigns(const VireoParameters& parameters) {
  return std::llround(std::max(200'000 * parameters.scale, 50.0));
}

// Returns a value below `count` whose probability is about inversely proportional to the value plus 1.
uint64_t DrawSkewedKey(int64_t count, uint64_t& random_state) {
  return static_cast<uint64_t>(std::pow(static_cast<double>(count + 1), DrawUniform(random_state))) - 1;
}

double DrawFollowUpDelayMs(uint64_t& random_state) {
  const double fraction = DrawUniform(random_state);
  if (DrawUniform(random_state) >= kDelayedFraction) return fraction * kPromptDelayMs;
  return kPromptDelayMs * std::pow(kMaxDelayMs / kPromptDelayMs, fraction);
}

}  // namespace

std::vector<double> ComputeBillingRates(const VireoParameters& parameters, BillingTable table) {
  constexpr double kVersionsPerSecond = 4;
  std::vector rates(parameters.partition_count, kVersionsPerSecond);
  if (IsVersioned(table)) return rates;
  for (size_t index = 0; index < rates.size(); ++index) rates[index] = 1 / std::sqrt(static_cast<double>(index + 1));
  const double factor = VireoParameters::kEventsPerSecondAtScaleOne * parameters.scale * parameters.rate_factor *
                        GetRecordsPerBid(table) / std::reduce(rates.begin(), rates.end());
  for (double& rate : rates) rate *= factor;
  return rates;
}

BillingPartition::BillingPartition(const VireoParameters& parameters, BillingTable table, int partition_index,
                                   double records_per_second)
    : parameters_(parameters),
      table_(table),
      partition_index_(partition_index),
      records_per_ms_(records_per_second / 1000) {}

// A partition of a versioned table has the keys with its remainder, and starts with one version of each.
int64_t BillingPartition::CountVersionedKeys() const {
  if (!IsVersioned(table_)) return 0;
  return (table_ == BillingTable::kRates ? kCurrencyCount : CountCampaigns(parameters_)) / parameters_.partition_count +
         1;
}

int64_t BillingPartition::GetNextArrivalMs() const {
  const auto index = static_cast<double>(std::max<int64_t>(state_.offset - CountVersionedKeys(), 0));
  return parameters_.start_ms + static_cast<int64_t>(index / records_per_ms_);
}

uint64_t BillingPartition::GetRandomState(BillingTable table, int64_t offset) const {
  return MixBits(
      MixBits(MixBits(parameters_.seed) + partition_index_ * kBillingTableNames.size() + static_cast<uint64_t>(table)) +
      offset);
}

char* BillingPartition::WriteNextRecord(char* output) {
  const uint64_t random_state = GetRandomState(table_, state_.offset);
  if (table_ == BillingTable::kBids) {
    output = WriteBid(random_state, output);
  } else {
    output = IsVersioned(table_) ? WriteVersion(random_state, output) : WriteBidEvent(random_state, output);
  }
  ++state_.offset;
  return output;
}

// A negative offset gives the id of a bid from before the stream.
char* BillingPartition::WriteBidId(int64_t bid_offset, char* output) const {
  const uint64_t bits = GetRandomState(BillingTable::kBids, bid_offset);
  return WriteLiteral("\"", WriteUuid(bits, MixBits(bits), WriteLiteral(R"({"bid_id":")", output)));
}

// A retry has the id and the campaign of an earlier bid, and its own event time.
char* BillingPartition::WriteBid(uint64_t random_state, char* output) {
  int64_t offset = state_.offset;
  if (DrawUniform(random_state) < kRetryFraction)
    offset -= std::llround(DrawFollowUpDelayMs(random_state) * records_per_ms_);
  uint64_t bid_state = ~GetRandomState(BillingTable::kBids, offset);
  output = WriteLiteral(R"(,"campaign_id":)", WriteBidId(offset, output));
  output = WriteUnsigned(DrawSkewedKey(CountCampaigns(parameters_), bid_state), output);
  const uint64_t user = MixBits(DrawSkewedKey(500 * CountCampaigns(parameters_), bid_state) + (parameters_.seed << 40));
  output = WriteUnsigned(user >> 16, WriteLiteral(R"(,"user_id":)", output));
  return WriteEventTime(GetNextArrivalMs() - DrawDelayMs(random_state), output);
}

char* BillingPartition::WriteBidEvent(uint64_t random_state, char* output) {
  const double index = static_cast<double>(state_.offset) - DrawFollowUpDelayMs(random_state) * records_per_ms_;
  output = WriteBidId(std::llround(index / GetRecordsPerBid(table_)), output);
  if (table_ == BillingTable::kWins) {
    const auto price_units = static_cast<int64_t>(std::exp(6 + 6.5 * DrawUniform(random_state)));
    output = WriteDecimal(price_units, 4, true, WriteLiteral(R"(,"price":)", output));
    output = WriteUnsigned(DrawSkewedKey(kCurrencyCount, random_state), WriteLiteral(R"(,"currency":"C)", output));
    output = WriteLiteral("\"", output);
  }
  return WriteEventTime(GetNextArrivalMs() - DrawDelayMs(random_state), output);
}

char* BillingPartition::WriteVersion(uint64_t random_state, char* output) {
  const bool is_initial = state_.offset < CountVersionedKeys();
  const uint64_t index = is_initial ? state_.offset : DrawSkewedKey(CountVersionedKeys(), random_state);
  const uint64_t key = index * parameters_.partition_count + partition_index_;
  if (table_ == BillingTable::kRates) {
    output = fmt::format_to(output, R"({{"currency":"C{}","rate":{:.6f})", key, 0.5 + DrawUniform(random_state));
  } else {
    output = fmt::format_to(output, R"({{"campaign_id":{},"advertiser_id":{},"fee":{:.4f})", key,
                            MixBits(key) % (CountCampaigns(parameters_) / 10), DrawUniform(random_state) / 5);
  }
  return WriteEventTime(GetNextArrivalMs() - (is_initial ? kMillisPerMinute : 0), output);
}

char* BillingPartition::WriteEventTime(int64_t time_ms, char* output) {
  return FinishRecord(time_ms, timestamp_writer_, output);
}

int64_t WriteBillingFiles(const VireoParameters& parameters, const std::filesystem::path& directory) {
  int64_t bid_count = 0;
  for (size_t table_index = 0; table_index < kBillingTableNames.size(); ++table_index) {
    const auto table = static_cast<BillingTable>(table_index);
    const std::filesystem::path table_directory = directory / kBillingTableNames[table_index];
    std::filesystem::create_directories(table_directory);
    for (int index = 0; const double rate : ComputeBillingRates(parameters, table)) {
      const std::filesystem::path path = table_directory / fmt::format("part-{:07}.jsonl", index);
      std::ofstream file(path, std::ios::binary);
      BillingPartition partition(parameters, table, index++, rate);
      for (char line[BillingPartition::kMaxRecordSize]; file && !partition.IsFinished();)
        file << std::string_view(line, partition.WriteNextRecord(line)) << '\n';
      if (!file.flush()) throw JobError("cannot write '{}'", path.string());
      if (table == BillingTable::kBids) bid_count += partition.state().offset;
    }
  }
  return bid_count;
}

}  // namespace lockstep

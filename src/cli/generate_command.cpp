#include <absl/time/clock.h>

#include <algorithm>
#include <ctime>
#include <thread>

#include "cli/commands.h"
#include "connectors/generator/billing_stream.h"
#include "connectors/generator/vireo_producer.h"
#include "reference/driver/override_text.h"
#include "reference/driver/partition_clock.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

struct GenerateArguments {
  VireoParameters parameters;
  double events_per_second = 0;
  int64_t duration_s = 90;
  std::string start_time;
  std::string directory;
  uint64_t sample_divisor = 1;
  size_t shard_count = 0;
  std::filesystem::path override_path;
  bool writes_archive = false;
  bool writes_billing_tables = false;
  std::string brokers;
  VireoTopic topic{.name = "bid"};
  std::vector<std::string> properties;
  int thread_count = 0;
};

VireoParameters ResolveParameters(const GenerateArguments& arguments) {
  VireoParameters parameters = arguments.parameters;
  if (arguments.events_per_second > 0) {
    parameters.scale = arguments.events_per_second / VireoParameters::kEventsPerSecondAtScaleOne;
  }
  const int64_t duration_ms = arguments.duration_s * 1000;
  parameters.start_ms = VireoParameters::GetDefaultStartMs(duration_ms);
  if (arguments.topic.is_live)
    parameters.start_ms = absl::ToUnixSeconds(absl::Now()) * 1000 + 1000 - arguments.topic.clock_offset_ms;
  if (!arguments.start_time.empty()) {
    const std::optional<Timestamp> start = ParseFormattedTimestamp(arguments.start_time, {});
    if (!start)
      throw PlanError("--start-time must have the form 'yyyy-MM-dd HH:mm:ss', but is '{}'", arguments.start_time);
    parameters.start_ms = start->millis;
  }
  parameters.end_ms = parameters.start_ms + duration_ms;
  return parameters;
}

// Returns the overrides of each partition of the table `bid`, by position.
std::vector<std::vector<WatermarkOverride>> ReadPartitionOverrides(const GenerateArguments& arguments) {
  std::vector<std::vector<WatermarkOverride>> partitions(arguments.parameters.partition_count);
  if (arguments.override_path.empty()) return partitions;
  LogicalPlan plan;
  plan.tables.push_back(std::make_shared<TableDefinition>(TableDefinition{.name = "bid"}));
  JobConnectors connectors;
  std::vector<WatermarkOverride> overrides = ReadOverrideFile(plan, arguments.override_path, connectors);
  std::ranges::stable_sort(overrides, {}, &WatermarkOverride::position);
  for (const WatermarkOverride& entry : overrides) {
    const size_t index = GetPartitionIndex(entry.partition_id);
    if (index >= partitions.size()) {
      throw PlanError("--overrides names partition {}, but --partitions is {}", index, partitions.size());
    }
    partitions[index].push_back(entry);
  }
  return partitions;
}

int64_t GenerateSampleShards(const GenerateArguments& arguments, const VireoParameters& parameters, int thread_count) {
  const std::vector<std::vector<WatermarkOverride>> overrides = ReadPartitionOverrides(arguments);
  const WatermarkOptions options;
  const auto create_step_assigner = [&](int partition_index) {
    return
        [&, clock = ReferenceClock(options, overrides[partition_index])](int64_t offset, int64_t arrival_ms) mutable {
          return clock.AssignStep({.offset = offset, .timestamp = arrival_ms + arguments.topic.clock_offset_ms});
        };
  };
  return WriteVireoSampleShards(
      parameters, {arguments.directory, arguments.sample_divisor, arguments.shard_count, create_step_assigner},
      thread_count);
}

int64_t GenerateBids(const GenerateArguments& arguments, const VireoParameters& parameters) {
  // Each producer has its own connections, so a few are enough.
  const int core_count = static_cast<int>(std::max(std::thread::hardware_concurrency(), 1U));
  const int default_thread_count = arguments.brokers.empty() ? core_count : std::min(core_count, 8);
  const int thread_count = arguments.thread_count > 0 ? arguments.thread_count : default_thread_count;
  if (arguments.writes_billing_tables)
    return WriteBillingFiles(parameters, std::filesystem::path(arguments.directory) / "input");
  if (arguments.shard_count > 0) return GenerateSampleShards(arguments, parameters, thread_count);
  if (!arguments.directory.empty()) {
    VireoFiles files{std::filesystem::path(arguments.directory) / "input" / "bid", arguments.sample_divisor};
    if (arguments.writes_archive) files.clock_offset_ms = arguments.topic.clock_offset_ms;
    return WriteVireoFiles(parameters, files, thread_count);
  }
  if (arguments.brokers.empty()) return DiscardVireoBids(parameters, thread_count);
  VireoTopic topic = arguments.topic;
  topic.properties["bootstrap.servers"] = arguments.brokers;
  for (const std::string& property : arguments.properties) {
    const size_t index = property.find('=');
    if (index == std::string::npos) throw PlanError("--property must have the form KEY=VALUE");
    topic.properties[property.substr(0, index)] = property.substr(index + 1);
  }
  return ProduceVireoBids(parameters, topic, thread_count);
}

void RunGenerate(const GenerateArguments& arguments) {
  const VireoParameters parameters = ResolveParameters(arguments);
  const int64_t bid_count = GenerateBids(arguments, parameters);
  char start_text[kMaxTimeTextSize];
  const std::string_view start_time(start_text, TimestampWriter({}).Write({parameters.start_ms}, start_text));
  fmt::print("generated {} bids from start time {} in {:.2f} CPU-seconds\n", bid_count, start_time,
             static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
}

}  // namespace

void AddGenerateCommand(CLI::App& app) {
  CLI::App* command = app.add_subcommand("generate", "Generate Vireo's bids into files or a Kafka topic");
  const auto arguments = std::make_shared<GenerateArguments>();
  VireoParameters& parameters = arguments->parameters;
  command->option_defaults()->always_capture_default();
  CLI::Option* scale =
      command->add_option("--scale", parameters.scale, "1 is 2 million bids per second")->check(CLI::Range(1e-9, 1e3));
  command->add_option("--rate", arguments->events_per_second, "Bids per second, instead of --scale")
      ->check(CLI::Range(1e-3, 2e9))
      ->excludes(scale);
  command->add_option("--rate-factor", parameters.rate_factor, "Multiplies the rate, but not the number of keys")
      ->check(CLI::Range(1, 1000));
  command->add_option("--seconds", arguments->duration_s, "Length in event time")->check(CLI::Range(1, 1'000'000'000));
  command->add_option("--seed", parameters.seed, "Seed of all random draws");
  command->add_option("--partitions", parameters.partition_count, "Number of files or partitions")
      ->check(CLI::Range(1, 1 << kPartitionIndexBits));
  command
      ->add_option("--only-partitions", parameters.selected_partitions,
                   "Indexes with commas, to divide a stream among machines")
      ->delimiter(',');
  command->add_option("--start-time", arguments->start_time, "First arrival in UTC; with --live the default is now");
  command->add_option("--threads", arguments->thread_count, "0 chooses by the core count")->check(CLI::Range(0, 1024));

  CLI::App* destination = command->add_option_group("Destination")->require_option(1);
  CLI::Option* directory =
      destination->add_option("--directory", arguments->directory, "Write files to DIRECTORY/input/bid");
  CLI::Option* kafka = destination->add_option("--kafka", arguments->brokers, "Produce to these brokers (HOST:PORT)");
  destination->add_flag("--discard")->description("Keep nothing, to measure the generator's CPU time");
  command->add_option("--topic", arguments->topic.name, "Created if it is missing")->needs(kafka);
  command->add_flag("--live", arguments->topic.is_live, "Send each bid at its arrival time")->needs(kafka);
  command->add_option("--clock-offset-ms", arguments->topic.clock_offset_ms, "Send time minus arrival time")
      ->check(CLI::Range(-1e15, 1e15));
  command->add_flag("--archive", arguments->writes_archive, "Add each bid's Kafka timestamp as the field append_time")
      ->needs(directory);
  command->add_option("--sample", arguments->sample_divisor, "Write only what one in N users and bidders depends on")
      ->check(CLI::Range(1, 1'000'000'000))
      ->needs(directory);
  CLI::Option* shards =
      command->add_option("--shards", arguments->shard_count, "Divide the sample by key, for replays in append order")
          ->check(CLI::Range(1, 64))
          ->needs(directory);
  command->add_option("--overrides", arguments->override_path, "Apply the clock overrides in this JSON lines file")
      ->needs(shards);
  command
      ->add_flag("--billing", arguments->writes_billing_tables, "Write the five tables of the billing workload instead")
      ->needs(directory)
      ->excludes("--archive", "--sample", "--shards", "--only-partitions");
  command->add_option("--property", arguments->properties, "A client property, such as compression.type=lz4")
      ->needs(kafka);
  command->footer(
      "Examples:\n  lockstep generate --directory data --scale 0.01 --seconds 90 --seed 7\n  lockstep generate --kafka "
      "127.0.0.1:9092 --topic bid --rate 5000 --live");
  command->callback([arguments] { RunGenerate(*arguments); });
}

}  // namespace lockstep

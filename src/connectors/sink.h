#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "common/server_monitor.h"
#include "connectors/checkpoint_history.h"
#include "connectors/completeness_marker.h"
#include "types/batch.h"

namespace lockstep {

// Turns a query's rows into staged bytes. Not thread-safe.
class SinkEncoder {
 public:
  virtual ~SinkEncoder() = default;

  // Appends to `staged_bytes`. The concatenation of several calls' bytes, in any order, is valid too.
  virtual void Encode(const Batch& rows, std::string& staged_bytes) = 0;
};

// Says that a destination's commit log has a checkpoint or a descendant of it.
struct CommitReceipt {
  bool merges_output = false;            // The destination has a ClaimedDestination::merged_format.
  uint64_t published_checkpoint_id = 0;  // The output up to it has been visible, and consumers may have removed it.
};

// The output of one shard of a sink at one checkpoint. Its content never changes.
struct OutputUnit {
  uint64_t checkpoint_id = 0;
  // Each returns whole results of SinkEncoder::Encode, a few MiB at most. They block, and may be called again.
  std::vector<std::function<std::string()>> segment_loaders;
  // Numbers the units of one checkpoint and shard if several tables have the same destination.
  int writer_index = 0;
  std::optional<CommitReceipt> receipt;  // Without one, the publisher records the checkpoint itself.
};

// Makes the output of one shard of a sink visible exactly once. Calls block. Not thread-safe.
class SinkPublisher {
 public:
  virtual ~SinkPublisher() = default;

  // Makes `unit` visible unless some publisher of this job and shard has already done so. A shard's units arrive by
  // ascending checkpoint id, and after a failure a suffix of them arrives again, possibly while a stale publisher still
  // runs. Throws TransientError if the call should be repeated.
  virtual void Publish(const OutputUnit& unit) = 0;

  // Optional: does ahead of time what the first Publish would have to do. Throws as Publish does.
  virtual void Prepare() {}
};

struct PublisherOptions {
  std::string job_id;  // Unique to the job and its store. It consists of letters, digits and '-'.
  int shard_index = 0;
  // Asks the store whether this node's attempt is still current, and throws TransientError if not. Blocks.
  std::function<void()> confirm_ownership;
  // Publish throws JobError if the destination has output of a checkpoint outside this history.
  CheckpointHistory history;
  // As the leader's claim returned it. Publish throws JobError if this node reaches another destination.
  std::optional<uint64_t> destination_id;
  // Whether the node is known to reach the same S3 servers as the leader, and so the same destination on them.
  bool is_s3_endpoint_confirmed = false;
  std::stop_token stop_token;  // Tells, without I/O, that the node has ended the attempt.
  // Publish throws JobError if the destination's completeness marker conflicts with this and `history`.
  MarkerBaseline baseline;
};

struct SinkClaim {
  std::string job_id;
  CheckpointHistory history;  // Up to the checkpoint from which the job resumes.
  bool is_new = true;         // No checkpoint of the job has this sink, so the destination may be unclaimed.
  uint64_t proposed_id = 0;   // Random. It becomes the id of a destination that has none.
};

struct ClaimedDestination {
  std::optional<uint64_t> id;  // Read from the directory or topic itself. Absent if the sink keeps no rows.
  bool has_rows = false;       // Of the job.
  std::string merged_format;   // If not empty, all tables of the destination write into the same files of this format.
  std::vector<PublishedMarker> markers;  // The caller must refuse a job that conflicts with one of them.
  std::string description;               // For that refusal.
};

// Says that all shards of a destination have published their output up to a checkpoint.
struct PublishedOutput {
  std::string job_id;
  CheckpointHistory history;
  uint64_t checkpoint_id = 0;
  int64_t watermark = 0;                    // Of the destination's queries at that checkpoint.
  int64_t watermark_limit = kMaxWatermark;  // See FindWatermarkLimit.
  int64_t wall_time_ms = 0;
  bool is_last = false;                             // The job is stopping or has finished.
  std::function<void()> confirm_ownership = [] {};  // As in PublisherOptions.
};

// A shard has published its units before `checkpoint_id`, and the first `segment_count` segments of that one.
struct PublishedSegments {
  uint64_t checkpoint_id = 0;
  uint64_t segment_count = 0;

  auto operator<=>(const PublishedSegments& other) const = default;
};

// A result row that an operator has told a sink to withhold.
struct SkippedOutputRow {
  uint64_t checkpoint_id = 0;
  std::string sink_name;
  std::string description;

  auto operator<=>(const SkippedOutputRow& other) const = default;
};

// `attributes` is one line of printable text with what a consumer gets besides the payload, such as a message's key.
using AttributedRowConsumer = std::function<void(std::string_view payload, std::string_view attributes)>;

// A table to write, with validated options. Thread-safe.
class Sink {
 public:
  virtual ~Sink() = default;

  virtual std::unique_ptr<SinkEncoder> CreateEncoder() const = 0;

  // Returns what precedes the staged bytes in each published file. They are valid only after this header.
  virtual std::string GetFileHeader() const { return ""; }

  // Throws PlanError if the options of a new sink need input that ends.
  virtual void CheckUnboundedInput() const {}

  // Records that the job writes here. Blocks. Throws JobError if the destination belongs to another job, has lost the
  // job's claim, or has output of a checkpoint outside the claim's history, which the job would publish again.
  virtual ClaimedDestination Claim(const SinkClaim& claim) const = 0;

  // Returns the ClaimedDestination::id of a claimed destination whose location has several spellings. Blocks.
  virtual std::optional<uint64_t> ReadDestinationId() const { return std::nullopt; }

  // Returns the key of an option that had another value for the last published rows, if they show one. Blocks.
  virtual std::optional<std::string> FindChangedOption() const { return std::nullopt; }

  // For a sink with servers: fetches what ValidateStaged needs, which then waits only briefly for silent ones. Blocks.
  virtual void PrepareValidation() const {}

  // Throws JobError for a row that the destination is known to reject. Runs before the row is checkpointed. May block.
  virtual void ValidateStaged(std::string_view /*staged_bytes*/) const {}

  // A larger cluster merges the output of several nodes into each shard. It must not change while a job exists.
  virtual int GetMaxShardCount() const { return std::numeric_limits<int>::max(); }

  // nullptr if the sink has no servers of its own.
  virtual std::shared_ptr<const ServerMonitor> GetServerMonitor() const { return nullptr; }

  // Whether each checkpoint with rows must be recorded in the destination, once for all shards, before they publish it.
  virtual bool RecordsCheckpoints() const { return false; }

  // Blocks, and throws as SinkPublisher::Publish does. The checkpoint must be saved.
  virtual CommitReceipt RecordCheckpoint(const PublisherOptions& /*options*/, uint64_t /*checkpoint_id*/) const {
    return {};
  }

  // Whether the destination cannot tell what it has received, so that the job's store must record it.
  virtual bool NeedsStoredProgress() const { return false; }

  // Performs no I/O.
  virtual std::unique_ptr<SinkPublisher> CreatePublisher(PublisherOptions options) const = 0;

  // Whether FinalizeOutput needs an advancing watermark even from a query without state.
  virtual bool NeedsWatermarks() const { return false; }

  // Does the work that needs the output of all shards, and returns whether all of it is visible to consumers. It may
  // be repeated, skipped for a checkpoint that is not the last, or called by a stale leader. Blocks.
  virtual bool FinalizeOutput(const PublishedOutput& /*output*/) const { return true; }

  // Makes `marker` visible to consumers, if it raises a watermark of the current one. Blocks. Throws as
  // SinkPublisher::Publish does.
  virtual void PublishCompleteness(const CompletenessMarker& marker) const = 0;

  // Returns the watermark of the last PublishCompleteness of `job_id`, which is kMinWatermark before the first, or
  // nothing if the sink keeps no rows. Blocks, and creates nothing. Throws JobError unless the destination is the
  // job's.
  virtual std::optional<int64_t> ReadCompleteness(const std::string& /*job_id*/) const { return std::nullopt; }

  // Returns a checkpoint up to which no recovery publishes output again, or 0 if that is unknown. Blocks.
  virtual uint64_t ReadLastPublishedCheckpointId() const { return 0; }

  // Likewise by shard index, for a destination that records each shard of this table separately.
  virtual std::map<int, PublishedSegments> ReadShardProgress(const std::string& /*job_id*/) const { return {}; }

  // Returns those of all the job's tables with this destination. Blocks.
  virtual std::vector<SkippedOutputRow> ListSkippedRows(const std::string& /*job_id*/) const { return {}; }

  // Calls `consume` with the payload of each visible row, as a consumer would read it. Blocks.
  virtual void ReadCommitted(const std::function<void(std::string_view payload)>& consume) const = 0;

  // Likewise for the published rows that await FinalizeOutput. A later ReadCommitted has those that this call misses.
  virtual void ReadUnfinalized(const std::string& /*job_id*/,
                               const std::function<void(std::string_view payload)>& /*consume*/) const {}

  // Calls `consume` with the payload of each row in `staged_bytes`.
  virtual void ReadStaged(std::string_view staged_bytes,
                          const std::function<void(std::string_view payload)>& consume) const = 0;

  // Returns the prefix of this sink's payloads in the directory of `nested_sink`, if that is one of its partitions and
  // the names of some files there do not show which of the two wrote them. Blocks.
  virtual std::optional<std::string> FindSharedDirectory(const Sink& /*nested_sink*/) const { return std::nullopt; }

  // For such a nested sink: as ReadCommitted, with the other sink's rows in its directory.
  virtual void ReadSharedDirectory(const std::function<void(std::string_view payload)>& consume) const {
    ReadCommitted(consume);
  }

  // Returns the first visible payload, if there is one, of each partition whose oldest rows were deleted. Blocks.
  virtual std::vector<std::optional<std::string>> ReadFirstRowsAfterDeletion() const { return {}; }

  // Whether the destination can hold attributes, as a topic can.
  virtual bool StoresAttributes() const { return false; }

  // As ReadCommitted and ReadStaged, with each row's attributes.
  virtual void ReadCommittedWithAttributes(const AttributedRowConsumer& consume) const {
    ReadCommitted([&](std::string_view payload) { consume(payload, ""); });
  }
  virtual void ReadStagedWithAttributes(std::string_view staged_bytes, const AttributedRowConsumer& consume) const {
    ReadStaged(staged_bytes, [&](std::string_view payload) { consume(payload, ""); });
  }
};

}  // namespace lockstep

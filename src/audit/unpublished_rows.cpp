#include "audit/unpublished_rows.h"

#include <algorithm>

#include "checkpoint/manifest.h"
#include "checkpoint/stored_message.h"
#include "connectors/sink_reader.h"

namespace lockstep {

void ReadUnpublishedRows(ObjectStore& store, const StoredJob& job, const JobConnectors& connectors,
                         const std::map<int, AttributedRowConsumer>& consumers) {
  std::map<int, SinkProgress> progress;
  for (const auto& [table_index, consumer] : consumers) {
    progress[table_index] = connectors.sinks.at(table_index)->GetReader().ReadProgress(job.record.job_id());
  }
  for (const proto::PendingCheckpoint& checkpoint : job.manifest.pending()) {
    // A shard's unit has the segments of its parts in the order of their indexes.
    std::vector<proto::PartReference> parts(checkpoint.parts().begin(), checkpoint.parts().end());
    std::ranges::sort(parts, {}, &proto::PartReference::shard_index);
    std::map<std::pair<int, int>, uint64_t> segment_counts;  // By table index and shard index.
    try {
      for (const proto::PartReference& part : parts) {
        for (const proto::PartIndex index = ReadPartIndex(store, part); const auto& output : index.outputs()) {
          const auto consumer = consumers.find(output.destination());
          if (consumer == consumers.end() ||
              std::ranges::count(checkpoint.skipped_sink_indexes(), consumer->first) != 0)
            continue;
          if (checkpoint.checkpoint_id() <= progress.at(consumer->first).checkpoint_id) continue;
          const Sink& sink = *connectors.sinks.at(consumer->first);
          const int shard_index = static_cast<int>(part.shard_index()) % sink.GetProperties().max_shard_count;
          for (const proto::Extent& segment : output.segments()) {
            const PublishedSegments segment_end{checkpoint.checkpoint_id(),
                                                ++segment_counts[{consumer->first, shard_index}]};
            if (segment_end <= progress.at(consumer->first).shards[shard_index]) continue;
            sink.GetReader().ReadStagedWithAttributes(ReadExtent(store, segment), consumer->second);
          }
        }
      }
    } catch (const JobError&) {
      // A running job deletes the parts of a checkpoint that it has published.
      const StoredJob later_job = ReadStoredJob(store, job.record.name());
      const bool is_pending = std::ranges::count(later_job.manifest.pending(), checkpoint.checkpoint_id(),
                                                 &proto::PendingCheckpoint::checkpoint_id) != 0;
      if (is_pending && !later_job.record.is_drained()) throw;
    }
  }
}

}  // namespace lockstep

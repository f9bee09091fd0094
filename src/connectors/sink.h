#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "common/server_monitor.h"
#include "connectors/sink_encoder.h"

namespace lockstep {

class SinkCommitter;
class SinkPartitioner;
class SinkReader;

// What the engine must know about a sink. It follows from the table's options alone.
struct SinkProperties {
  // Set if the destination consists of ordered partitions. Otherwise each node's output is a shard, without order.
  std::shared_ptr<const SinkPartitioner> partitioner;
  // The destination keeps the rows, so that SinkReader::ReadCommitted can read them.
  bool keeps_rows = true;
  // The destination can hold attributes beside a payload, as a topic can.
  bool stores_attributes = false;
  // SinkReader::ReadCommitted returns this table's columns, even of rows that another declaration has written.
  bool reads_declared_columns = false;
  // Set if a row replaces the earlier one with its key. It takes a row of the SinkReader, which reads a key's rows in
  // their order if it still has several.
  std::function<std::string(std::string_view payload, std::string_view attributes)> extract_primary_key;
  // Each checkpoint with rows must be recorded in the destination, once for all shards, before they publish it.
  bool records_checkpoints = false;
  // The destination cannot tell what it has received, so the job's store must record it.
  bool needs_stored_progress = false;
  // SinkCommitter::FinalizeOutput needs an advancing watermark even from a query without state.
  bool needs_watermarks = false;
  // Staged bytes can be published only by a sink with the same value, such as the header of its files.
  std::string staged_layout;
  // Its rows do not name their fields, so a file that merges two layouts of them could not be read.
  bool has_positional_rows = false;
  // Its rows can also be visible in the destination of another sink. See SinkRelations.
  bool has_relations = false;
  // If not empty, a new sink whose input does not end is refused with this message.
  std::string unbounded_input_error;
  // Of a filesystem sink: its absolute path without links, or its S3 location, with a final '/'.
  std::string directory;
  // nullptr if the sink has no servers of its own.
  std::shared_ptr<const ServerMonitor> server_monitor;
};

// A table to write, with validated options. A connector supplies three parts: encoders turn rows into staged bytes, the
// committer makes those visible, and the reader reads both back. Thread-safe.
class Sink {
 public:
  using EncoderFactory = std::function<std::unique_ptr<SinkEncoder>()>;

  Sink(SinkProperties properties, EncoderFactory create_encoder, std::shared_ptr<const SinkCommitter> committer,
       std::shared_ptr<const SinkReader> reader)
      : properties_(std::move(properties)),
        create_encoder_(std::move(create_encoder)),
        committer_(std::move(committer)),
        reader_(std::move(reader)) {}

  const SinkProperties& GetProperties() const { return properties_; }
  std::unique_ptr<SinkEncoder> CreateEncoder() const { return create_encoder_(); }
  const SinkCommitter& GetCommitter() const { return *committer_; }
  const SinkReader& GetReader() const { return *reader_; }

 private:
  SinkProperties properties_;
  EncoderFactory create_encoder_;
  std::shared_ptr<const SinkCommitter> committer_;
  std::shared_ptr<const SinkReader> reader_;
};

}  // namespace lockstep

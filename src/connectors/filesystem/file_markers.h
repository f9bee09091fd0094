#pragma once

#include <string>

#include "connectors/filesystem/file_commit_log.h"
#include "connectors/filesystem/file_sink_options.h"

// The files with which a filesystem sink tells its consumers how far it has published. All functions block.
namespace lockstep {

// Returns the default value unless the current completeness marker is of `job_id`.
PublishedMarker ReadFileMarker(ObjectStore& store, const std::string& job_id);

// Throws JobError, after confirming the publisher's ownership, if the completeness marker conflicts with its history.
void CheckFileMarker(const FileSinkOptions& sink, const PublisherOptions& publisher);

// Likewise for the checkpoint and the marker of an `entry` of the commit log.
void CheckFileLogEntry(const FileSinkOptions& sink, const FileCommit& entry, const PublisherOptions& publisher);

// As SinkCommitter::PublishCompleteness.
void WriteFileMarker(const FileSinkOptions& sink, const CompletenessMarker& marker);

// Returns a checkpoint up to which every file has been visible, or 0. Consumers may have removed those files.
uint64_t ReadPublishedCheckpointId(ObjectStore& store);

// Raises that checkpoint to the one of `output`, whose files must all be visible. It never passes the commit log's last
// entry, so every copy of the job that the log accepts has the same checkpoints up to it.
void RecordPublishedCheckpoint(ObjectStore& store, const PublishedOutput& output);

}  // namespace lockstep

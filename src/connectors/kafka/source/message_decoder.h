#pragma once

#include <memory>
#include <vector>

#include "connectors/kafka/message_layout.h"
#include "connectors/record_skips.h"
#include "connectors/source.h"

namespace lockstep {

// Returns a decoder of KafkaChunks. As in Flink, a message yields one row for each pair of a row of its value and a
// row of its key, so one without a value or a key is skipped. A column that is in both comes from the value.
std::unique_ptr<ChunkDecoder> CreateMessageDecoder(TablePtr table, const MessageLayout& layout, RecordSkips skips,
                                                   const std::vector<FieldPath>& fields,
                                                   const DecodeOptions& decode_options);

}  // namespace lockstep

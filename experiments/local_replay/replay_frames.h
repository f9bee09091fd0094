#pragma once

#include <cstring>
#include <string>
#include <string_view>

#include "common/error.h"
#include "runtime/epoch_messages.h"

// Reads and rewrites the engines' frames from outside. Each function throws JobError if `frame` is too short.
namespace lockstep {

inline FrameKind GetFrameKind(std::string_view frame) { return ByteReader(frame).Read<FrameKind>(); }

// `Message` is EpochPlan or EpochReport.
template <typename Message>
Message ParseFrame(std::string_view frame, size_t pipeline_count) {
  ByteReader reader(frame);
  reader.Read<FrameKind>();
  return Message::Parse(reader, pipeline_count);
}

inline FrameTrailer GetTrailer(std::string_view frame) {
  return ByteReader(frame.substr(frame.size() - std::min(frame.size(), sizeof(FrameTrailer)))).Read<FrameTrailer>();
}

inline void SetEpochNumber(std::string& frame, uint64_t epoch_number) {
  FrameTrailer trailer = GetTrailer(frame);
  trailer.epoch_number = epoch_number;
  std::memcpy(&frame[frame.size() - sizeof(trailer)], &trailer, sizeof(trailer));
}

inline std::string PrependKind(FrameKind kind, const std::string& frame) { return static_cast<char>(kind) + frame; }

}  // namespace lockstep

#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "connectors/sink_encoder.h"
#include "formats/format.h"

namespace lockstep {

// Stages each row as its payload and a line feed.
class LineSinkEncoder final : public SinkEncoder {
 public:
  explicit LineSinkEncoder(std::unique_ptr<Encoder> encoder) : encoder_(std::move(encoder)) {}

  void Encode(const Batch& rows, std::string& staged_bytes) override {
    row_ends_.clear();
    encoder_->Encode(rows, "\n", staged_bytes, row_ends_);
  }

 private:
  std::unique_ptr<Encoder> encoder_;
  std::vector<size_t> row_ends_;
};

// Calls `consume` with each line of `text`, without its line feed.
inline void ForEachStagedLine(std::string_view text, const std::function<void(std::string_view)>& consume) {
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    consume(line);
    text.remove_prefix(std::min(line.size() + 1, text.size()));
  }
}

}  // namespace lockstep

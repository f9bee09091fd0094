#pragma once

#include "formats/format.h"

namespace lockstep {

// Splits UTF-8 text at LF or CRLF, and drops empty lines. The header is the byte-order mark, if there is one.
class LineSplitter : public RecordSplitter {
 public:
  std::optional<size_t> ReadHeader(std::string_view bytes, bool is_file_end) override;
  SplitResult Split(std::string_view bytes, bool is_file_end, std::vector<Record>& records,
                    std::string& storage) override;
};

}  // namespace lockstep

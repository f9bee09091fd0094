#pragma once

#include <string>
#include <string_view>

#include "formats/output_buffer.h"

namespace lockstep {

// Decodes the string whose content starts at `cursor` into `text`, as Jackson does. Returns the position after
// the closing quote, or nullptr if the string is malformed, does not close before `end`, which has Record::kPadding, or
// has an unpaired surrogate without `accepts_surrogates` (formats/unpaired_surrogates.h).
const char* DecodeJsonString(const char* cursor, const char* end, OutputBuffer& text, bool accepts_surrogates = true);

// Appends `text` in quotes. Jackson escapes surrogates, paired or not, when it writes bytes, but not when it writes a
// Java string.
void AppendJsonString(std::string_view text, bool escapes_supplementary, OutputBuffer& output);

}  // namespace lockstep

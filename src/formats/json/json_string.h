#pragma once

#include <string>
#include <string_view>

#include "formats/output_buffer.h"

namespace lockstep {

// Decodes the string whose content starts at `cursor` into `text`, as Jackson and then Java's UTF-8 encoder do: an
// unpaired surrogate becomes '?'. Returns the position after the closing quote, or nullptr if the string is malformed
// or does not close before `end`, which has Record::kPadding.
const char* DecodeJsonString(const char* cursor, const char* end, OutputBuffer& text);

// Appends `text` in quotes. Jackson escapes supplementary characters when it writes bytes, but not when it writes a
// Java string.
void AppendJsonString(std::string_view text, bool escapes_supplementary, OutputBuffer& output);

}  // namespace lockstep

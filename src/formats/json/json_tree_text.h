#pragma once

#include <string>

#include "formats/json/json_tokenizer.h"

namespace lockstep {

// Reads the object or array at the current token, and returns it as Jackson prints its tree: compact, with the last
// value of a repeated name, and with fractions as Java's BigDecimal or else Double prints them.
std::string ReadJsonTreeText(JsonTokenizer& tokenizer, bool uses_big_decimal);

}  // namespace lockstep

#include "formats/utf8_validation.h"

#include <simdjson.h>

namespace lockstep {

bool IsUtf8(std::string_view text) { return simdjson::validate_utf8(text); }

}  // namespace lockstep

#pragma once

#include "formats/format.h"

namespace lockstep {

// As CreateFormat. Flink's 'raw' format: a key or value of a message is the bytes of one column.
std::shared_ptr<const Format> CreateRawFormat(const std::string& option_prefix, const Schema& schema,
                                              OptionReader& options);

}  // namespace lockstep

#pragma once

#include "formats/format.h"

namespace lockstep {

// As CreateFormat, for Flink's 'avro' and 'avro-confluent'. Files are Avro containers.
std::shared_ptr<const Format> CreateAvroFormat(const std::string& option_prefix, const Schema& schema,
                                               OptionReader& options);
std::shared_ptr<const Format> CreateConfluentAvroFormat(const std::string& option_prefix, const Schema& schema,
                                                        OptionReader& options);

}  // namespace lockstep

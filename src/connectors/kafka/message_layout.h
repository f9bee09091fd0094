#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "connectors/payload_layout.h"
#include "formats/external_schema.h"

namespace lockstep {

// A sink's marker topic is by default this, followed by the name of the output topic.
inline constexpr char kMarkerTopicPrefix[] = "_lockstep.";

struct MessageLayout {
  FieldEncodings GetFieldEncodings() const;

  PayloadLayout key;
  PayloadLayout value;
};

// Reads 'format' or 'value.format', 'key.format', 'key.fields', 'key.fields-prefix' and 'value.fields-include'.
MessageLayout ReadMessageLayout(OptionReader& options, const std::filesystem::path& working_directory = {});

// Reads 'topic', a list separated by semicolons, and checks each name. The result is empty without the option.
std::vector<std::string> ReadTopicNames(OptionReader& options);

bool IsValidTopicName(const std::string& name);

}  // namespace lockstep

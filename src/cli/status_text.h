#pragma once

#include <nlohmann/json.hpp>

#include <string>

// Render the documents of server/status_json.h for a terminal.
namespace lockstep {

std::string FormatClusterText(const nlohmann::json& cluster);

std::string FormatJobText(const nlohmann::json& job);

}  // namespace lockstep

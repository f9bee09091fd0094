#include "connectors/filesystem/nested_sinks.h"

#include "connectors/filesystem/sink_directory.h"

namespace lockstep {

std::vector<std::string> ListEnclosingDirectories(const std::string& directory) {
  std::vector<std::string> directories;
  for (std::string path = directory; !path.empty();) {
    path.pop_back();
    std::string parent = GetKeyDirectory(path);
    if (IsHiddenName(path.substr(parent.size()), /*is_directory=*/true)) break;
    path = directories.emplace_back(std::move(parent));
  }
  return directories;
}

std::map<int, std::set<int>> FindNestedSinks(const std::map<int, std::shared_ptr<const Sink>>& sinks) {
  std::map<std::string, std::vector<int>> table_indexes;  // By directory.
  for (const auto& [table_index, sink] : sinks) {
    if (!sink->GetProperties().directory.empty()) table_indexes[sink->GetProperties().directory].push_back(table_index);
  }
  std::map<int, std::set<int>> nested_indexes;
  for (const auto& [directory, inner_indexes] : table_indexes) {
    for (const std::string& path : ListEnclosingDirectories(directory)) {
      const auto outer = table_indexes.find(path);
      if (outer == table_indexes.end()) continue;
      for (const int index : outer->second) nested_indexes[index].insert(inner_indexes.begin(), inner_indexes.end());
    }
  }
  return nested_indexes;
}

}  // namespace lockstep

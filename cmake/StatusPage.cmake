# Compiles the text files of `directory` into `target`, as the definition of GetPageAssets.
function(lockstep_embed_status_page target directory)
  file(GLOB paths CONFIGURE_DEPENDS ${directory}/*)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${paths})
  set(entries "")
  foreach(path IN LISTS paths)
    cmake_path(GET path FILENAME name)
    file(READ ${path} content)
    string(APPEND entries "      {\"/${name}\", R\"asset(${content})asset\"},\n")
  endforeach()
  set(source ${CMAKE_CURRENT_BINARY_DIR}/page_assets.cpp)
  file(CONFIGURE OUTPUT ${source} @ONLY CONTENT [[
#include "server/monitoring/page_assets.h"

const std::map<std::string_view, std::string_view>& lockstep::GetPageAssets() {
  static const std::map<std::string_view, std::string_view> kAssets = {
@entries@  };
  return kAssets;
}
]])
  target_sources(${target} PRIVATE ${source})
endfunction()

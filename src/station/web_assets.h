// The static files that are compiled into the station.
#pragma once

#include <span>
#include <string_view>

namespace fieldmesh::station {

struct WebAsset {
  std::string_view url_path;
  const char* content_type;
  std::string_view contents;
};

std::span<const WebAsset> get_web_assets();

}  // namespace fieldmesh::station

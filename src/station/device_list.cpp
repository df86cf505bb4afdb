#include "station/device_list.h"

#include "host/text.h"

namespace fieldmesh::station {

std::string format_device(NodeId id, const SiteIndex& sites) {
  const std::string_view name = sites.get_site_name(id);
  return name.empty() ? fmt::to_string(id) : fmt::format(R"({} "{}")", id, name);
}

std::string format_device_list(const std::vector<NodeId>& ids, const SiteIndex& sites) {
  constexpr std::size_t kMaxListedCount = 10;
  std::vector<std::string> entries;
  for (std::size_t index = 0; index < std::min(ids.size(), kMaxListedCount); ++index)
    entries.push_back(format_device(ids[index], sites));
  if (ids.size() > kMaxListedCount) entries.emplace_back("...");
  return fmt::to_string(fmt::join(entries, ", "));
}

}  // namespace fieldmesh::station

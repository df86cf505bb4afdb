#include "station/export_codecs.h"

namespace fieldmesh::station {

ExportCodecs::ExportCodecs(std::span<const PumpDirectory> directories, const SiteIndex& sites,
                           const std::optional<std::string>& override_path)
    : sites_(sites), sets_(directories.size()) {
  if (override_path) {
    std::ranges::fill(sets_, unwrap_result(load_codec_file(*override_path, sites)));
    return;
  }
  std::vector<NodeId> pump_ids;
  for (const PumpDirectory& directory : directories) {
    auto& codecs = sets_[pump_ids.size()];
    const NodeId id = directory.read_pump_id().value_or(kNoNode);
    // A successor continues the district of the pump that it replaces.
    const Site* site = sites.find_site(id);
    pump_ids.push_back(site != nullptr ? site->id : id);
    if (!std::filesystem::exists(directory.get_codec_path())) continue;
    codecs = unwrap_result(load_codec_file(directory.get_codec_path(), sites));
    if (id != kNoNode) pump_sets_.try_emplace(pump_ids.back(), codecs);
  }
  for (std::size_t index = 0; index < sets_.size(); ++index) {
    const auto entry = pump_sets_.try_emplace(pump_ids[index], std::make_shared<CodecSet>()).first;
    if (!sets_[index]) sets_[index] = entry->second;
  }
}

const CodecSet& ExportCodecs::select_codecs(const InboxMessage& message,
                                            std::size_t directory_index) const {
  if (message.kind == MessageKind::kStandby) {
    const Site* site = sites_.find_site(message.source);
    const Site* pump = site != nullptr ? sites_.find_site(site->pump_id) : nullptr;
    if (const auto entry = pump != nullptr ? pump_sets_.find(pump->id) : pump_sets_.end();
        entry != pump_sets_.end())
      return *entry->second;
  }
  return *sets_.at(directory_index);
}

}  // namespace fieldmesh::station

#include "station/export_codecs.h"

#include "host/file.h"
#include "station/restore.h"

namespace fieldmesh::station {
namespace {

/// Of one pump's directories, the least has the current codecs.
struct DirectoryRank {
  /// The present device of the pump's site, because a successor continues its district.
  NodeId pump_id = kNoNode;
  std::ptrdiff_t successor_count = 0;
  bool is_replaced = false;
  std::size_t index = 0;

  auto operator<=>(const DirectoryRank&) const = default;
};

/// Returns the ranks in ascending order.
std::vector<DirectoryRank> rank_directories(std::span<const PumpDirectory> directories,
                                            const SiteIndex& sites) {
  std::vector<DirectoryRank> ranks;
  for (const PumpDirectory& directory : directories) {
    const NodeId id = directory.read_pump_id().value_or(kNoNode);
    DirectoryRank rank{id, 0, is_replaced_directory(directory), ranks.size()};
    if (const Site* site = sites.find_site(id)) {
      rank.pump_id = site->id;
      rank.successor_count = site->replaced_ids.end() - std::ranges::find(site->replaced_ids, id);
    }
    ranks.push_back(rank);
  }
  std::ranges::sort(ranks);
  return ranks;
}

}  // namespace

ExportCodecs::ExportCodecs(std::span<const PumpDirectory> directories, const SiteIndex& sites,
                           const std::optional<std::string>& override_path)
    : sites_(sites), sets_(directories.size()) {
  if (override_path) {
    std::ranges::fill(sets_, unwrap_result(load_codec_file(*override_path, sites)));
    return;
  }
  const std::vector<DirectoryRank> ranks = rank_directories(directories, sites);
  std::map<NodeId, std::filesystem::path> used_paths;
  for (const DirectoryRank& rank : ranks) {
    const std::filesystem::path path = directories[rank.index].get_codec_path();
    if (!std::filesystem::exists(path)) continue;
    if (rank.pump_id == kNoNode) {
      sets_[rank.index] = unwrap_result(load_codec_file(path, sites));
    } else if (const auto [used, is_first] = used_paths.emplace(rank.pump_id, path); is_first) {
      pump_sets_[rank.pump_id] = unwrap_result(load_codec_file(path, sites));
    } else if (read_file(path).value_or("") != read_file(used->second).value_or("")) {
      warnings_.push_back(fmt::format("{} differs from {}, which decodes all readings of pump {}",
                                      path.native(), used->second.native(), rank.pump_id));
    }
  }
  for (const DirectoryRank& rank : ranks) {
    const auto entry = pump_sets_.try_emplace(rank.pump_id, std::make_shared<CodecSet>()).first;
    if (!sets_[rank.index]) sets_[rank.index] = entry->second;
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

#include "authority/assignment_history.h"

#include <set>

namespace fieldmesh {
namespace {

constexpr int kMaxVersionCount = 8;
/// Adds at most two chunks to an order.
constexpr std::size_t kMaxIdCount = 63;

}  // namespace

void AssignmentHistory::record_table(const AssignmentMap& previous, const AssignmentMap& table,
                                     std::uint16_t version, const std::set<NodeId>& redundant_ids) {
  for (const auto& [id, pump] : previous) {
    const auto entry = table.find(id);
    if (entry == table.end() ? !redundant_ids.contains(id) : entry->second != pump)
      change_versions[id] = version;
  }
  std::set<NodeId> destinations;
  for (const auto& [id, pump] : table) destinations.insert(pump);
  // A new entry undoes a move only as part of a chain.
  for (const auto& [id, pump] : table) {
    if (!previous.contains(id) && (destinations.contains(id) || table.contains(pump)))
      change_versions[id] = version;
  }
  const auto count_versions = [&] {
    return version - base_version -
           std::distance(withdrawn_versions.upper_bound(base_version), withdrawn_versions.end());
  };
  while (count_versions() > kMaxVersionCount || change_versions.size() > kMaxIdCount) {
    ++base_version;
    std::erase_if(change_versions, [&](const auto& entry) { return entry.second <= base_version; });
  }
}

void AssignmentHistory::withdraw_table(std::uint16_t version, const AssignmentHistory* previous) {
  while (withdrawn_versions.contains(version)) --version;
  withdrawn_versions.insert(version);
  if (previous != nullptr) {
    base_version = previous->base_version;
    change_versions = previous->change_versions;
    return;
  }
  // The table's changes have overwritten earlier ones, of which only the latest possible version is
  // known. A node that has that version has missed none.
  while (version != 0 && withdrawn_versions.contains(version)) --version;
  base_version = std::min(base_version, version);
  for (auto& [id, change_version] : change_versions)
    change_version = std::min(change_version, version);
  std::erase_if(change_versions, [&](const auto& entry) { return entry.second <= base_version; });
}

std::vector<std::uint32_t> AssignmentHistory::encode_words() const {
  std::map<std::uint32_t, std::vector<std::uint32_t>> groups{{base_version, {}}};
  for (const auto& [id, version] : change_versions) groups[version].push_back(to_underlying(id));
  std::vector<std::uint32_t> words;
  for (const auto& [version, ids] : groups) {
    words.insert(words.end(),
                 {to_underlying(kNoNode), static_cast<std::uint32_t>(1 + ids.size()), version});
    words.insert(words.end(), ids.begin(), ids.end());
  }
  ancestry.append_words(words);
  if (is_standby_change) append_standby_change_mark(words);
  return words;
}

}  // namespace fieldmesh

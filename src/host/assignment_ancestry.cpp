#include "host/assignment_ancestry.h"

#include "crypto/host_crypto.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kMaxAncestorCount = 16;
constexpr std::uint32_t kAncestorHashMask = 0xFFFFFF;
/// In place of a pump id. The groups of the history, which come first, have 0 there.
constexpr std::uint32_t kAncestryGroupId = 1;
constexpr std::uint32_t kStandbyChangeGroupId = 3;

std::optional<AssignmentGroup> find_group_after_moves(const StoredOrder& order,
                                                      std::uint32_t group_id) {
  bool is_after_moves = false;
  for (auto group = order.read_any_group(order.get_id_count()); group;
       group = order.read_any_group(group->end_index)) {
    is_after_moves |= group->pump_id == kNoNode;
    if (is_after_moves && to_underlying(group->pump_id) == group_id) return group;
  }
  return std::nullopt;
}

}  // namespace

void TableAncestry::record_table(const AssignmentMap& table, const StandbyMap& standbys,
                                 std::uint32_t version_count) {
  HostCrypto crypto;
  hashes.insert(
      hashes.end(), version_count,
      compute_table_hash(crypto, encode_table_words(table, standbys)) & kAncestorHashMask);
  while (hashes.size() > kMaxAncestorCount) hashes.erase(hashes.begin());
}

bool TableAncestry::has_diverged_from(AssignmentTableId other, std::uint16_t version) const {
  if (other.version == 0 || other.version >= version || other.version + hashes.size() < version)
    return false;
  // After a withdrawal, a later version may have had that table. An earlier one proves nothing.
  const auto later_hashes = std::span(hashes).last(version - other.version);
  return std::ranges::count(later_hashes, other.hash & kAncestorHashMask) == 0;
}

bool TableAncestry::is_too_short_for(AssignmentTableId other, std::uint16_t version) const {
  return hashes.size() >= kMaxAncestorCount && other.version + hashes.size() < version;
}

void TableAncestry::append_words(std::vector<std::uint32_t>& words) const {
  if (hashes.empty()) return;
  words.insert(words.end(), {kAncestryGroupId, static_cast<std::uint32_t>(hashes.size())});
  words.insert(words.end(), hashes.begin(), hashes.end());
}

TableAncestry read_ancestry(const StoredOrder& order) {
  TableAncestry ancestry;
  const auto group = find_group_after_moves(order, kAncestryGroupId).value_or(AssignmentGroup{});
  for (std::size_t index = group.begin_index; index < group.end_index; ++index)
    ancestry.hashes.push_back(to_underlying(decode_id(order.read_id(index))));
  return ancestry;
}

void append_standby_change_mark(std::vector<std::uint32_t>& words) {
  words.insert(words.end(), {kStandbyChangeGroupId, 0});
}

bool has_standby_change_mark(const StoredOrder& order) {
  return find_group_after_moves(order, kStandbyChangeGroupId).has_value();
}

}  // namespace fieldmesh

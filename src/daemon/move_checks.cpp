#include "daemon/move_checks.h"

#include "crypto/host_crypto.h"
#include "host/assignment_ancestry.h"
#include "host/order_ids.h"

namespace fieldmesh::daemon {
namespace {

constexpr std::string_view kOutdatedAuthorityAdvice =
    "If the authority was restored or copied, run `fieldmesh authority recover`, and sign the "
    "order again";
/// Keeps an error within one line of the local socket.
constexpr std::size_t kMaxListedMoveCount = 1000;

bool has_new_revocation(const RevocationLog& log, const StoredOrder& order) {
  return !std::ranges::all_of(list_order_ids(order), [&](NodeId id) { return log.is_revoked(id); });
}

/// Whether `current_table` has every move of `order`, and none that `order` may have ended. An
/// order without a history does not say which it has ended.
bool is_in_force(const OrderHead& head, const StoredOrder& order, const AssignmentMap& table,
                 const AssignmentMap& current_table) {
  const bool has_history =
      head.table_word_count > encode_table_words(table, read_standbys(order)).size();
  const auto may_be_ended = [&](const auto& entry) {
    return has_history && !table.contains(entry.first) &&
           order.may_have_moved_since(head.table_id.version - 1, entry.first, entry.first);
  };
  return std::ranges::includes(current_table, table) &&
         std::ranges::none_of(current_table, may_be_ended);
}

/// Names the ids whose moves in `current_table` are absent from `table`, or differ there.
std::string describe_unverified_moves(const AssignmentMap& table,
                                      const AssignmentMap& current_table) {
  std::vector<NodeId> ids;
  for (const auto& [id, pump_id] : current_table) {
    const auto entry = table.find(id);
    if (entry == table.end() || entry->second != pump_id) ids.push_back(id);
  }
  const auto listed = std::span(ids).first(std::min(ids.size(), kMaxListedMoveCount));
  return fmt::format(
      "The order ends or changes the moves of these ids: {}{}. It is too many tables ahead, so "
      "this node cannot tell whether its signer knew them. ",
      fmt::join(listed, ", "),
      listed.size() < ids.size() ? fmt::format(" and {} more", ids.size() - listed.size()) : "");
}

}  // namespace

RevocationLog::Result submit_checked_order(NodeHost& host, ByteView order) {
  Node& node = host.get_node();
  HostCrypto crypto;
  const auto head = verify_order(crypto, host.get_identity().root_key, order);
  const std::optional<StoredOrder> current = node.find_assignment_order();
  if (!head || head->table_id.version == 0 || !current) return node.submit_order(order);

  const StoredOrder submitted(*head, order);
  const std::uint16_t current_version = current->get_table_id().version;
  const AssignmentMap current_table = read_assignments(*current);
  const AssignmentMap table = read_assignments(submitted);
  const TableAncestry ancestry = read_ancestry(submitted);
  const bool may_end_unknown_move =
      ancestry.is_too_short_for(current->get_table_id(), head->table_id.version) &&
      !std::ranges::includes(table, current_table);
  const bool has_other_standbys = read_standbys(submitted) != read_standbys(*current);
  const bool is_different = table != current_table || has_other_standbys;
  const bool is_conflict =
      is_different && (head->table_id.version == current_version || may_end_unknown_move ||
                       ancestry.has_diverged_from(current->get_table_id(), head->table_id.version));
  const std::string advice =
      (may_end_unknown_move ? describe_unverified_moves(table, current_table) : "") +
      std::string(kOutdatedAuthorityAdvice);
  if (is_conflict && !has_new_revocation(*node.find_revocation_log(), submitted)) {
    throw RequestFailure(
        "order_conflict",
        fmt::format("moves of version {} that its signer {} are in force, which "
                    "the order would end. {}",
                    current_version, may_end_unknown_move ? "may not have known" : "did not know",
                    advice));
  }
  // A move only repeats the standbys, which a signer that knew it may since have changed.
  const bool are_standbys_overridden =
      has_other_standbys &&
      (has_standby_change_mark(submitted) ||
       read_ancestry(*current).has_diverged_from(head->table_id, current_version));
  const RevocationLog::Result outcome = node.submit_order(order);
  // A later order of the same authority repeats the moves that are still in force.
  const bool is_repeated =
      outcome == OrderOutcome::kRedundant && is_in_force(*head, submitted, table, current_table);
  const bool are_moves_overridden = table != current_table && !is_repeated;
  const bool is_ignored =
      head->table_id.version < current_version && (are_moves_overridden || are_standbys_overridden);
  if (!outcome || !(is_conflict || is_ignored)) return outcome;
  throw RequestFailure(
      "moves_superseded",
      fmt::format("the order's revocations are in force, but its {}, of version {}, {} those "
                  "of version {}. {}",
                  are_moves_overridden ? "moves" : "standbys", head->table_id.version,
                  is_conflict ? "conflict with" : "are overridden by", current_version, advice));
}

}  // namespace fieldmesh::daemon

#include "pump/summary.h"

namespace fieldmesh {
namespace {

using Kind = SummaryChange::Kind;

void append_change(const SummaryChange& change, std::vector<SummaryChange>& changes) {
  if (!changes.empty() && change.kind != Kind::kUnconfirmed && changes.back().kind == change.kind &&
      changes.back().get_end() == to_underlying(change.first_id)) {
    ++changes.back().id_count;
  } else {
    changes.push_back(change);
  }
}

}  // namespace

std::vector<SummaryChange> compute_changes(const ConfirmationTable& base,
                                           const ConfirmationTable& target) {
  std::vector<SummaryChange> changes;
  auto old_entry = base.begin();
  for (const auto& [id, last_seen_at] : target) {
    for (; old_entry != base.end() && old_entry->first < id; ++old_entry) {
      append_change({Kind::kRemoved, old_entry->first}, changes);
    }
    const bool is_known = old_entry != base.end() && old_entry->first == id;
    if (is_known && (old_entry++)->second == last_seen_at) continue;
    append_change({last_seen_at ? Kind::kUnconfirmed : Kind::kConfirmed, id, 1,
                   last_seen_at.value_or(WallTime{})},
                  changes);
  }
  for (; old_entry != base.end(); ++old_entry)
    append_change({Kind::kRemoved, old_entry->first}, changes);
  return changes;
}

void apply_changes(const std::vector<SummaryChange>& changes, ConfirmationTable& table) {
  for (const SummaryChange& change : changes) {
    for (std::uint32_t id = to_underlying(change.first_id); id < change.get_end(); ++id) {
      if (change.kind == Kind::kRemoved) {
        table.erase(NodeId{id});
      } else {
        table[NodeId{id}] =
            change.kind == Kind::kConfirmed ? std::nullopt : std::optional(change.last_seen_at);
      }
    }
  }
}

}  // namespace fieldmesh

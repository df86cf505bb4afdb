#include "pump/confirmation_table.h"

#include "pump/summary_limits.h"

namespace fieldmesh {
namespace {

enum class ChangeKind : std::uint8_t {
  kConfirmedRange,
  kValue,
  kRemoved,
  kConfirmed,  // One id. Most take one byte, even if the pumps' ids are interleaved.
};
constexpr std::uint32_t kChangeKindCount = 4;

struct TableChange {
  ChangeKind kind{};
  std::uint32_t first_id = 0;
  std::uint32_t argument = 0;  // The count of kConfirmedRange, or the value of kValue.

  std::uint64_t get_end() const {
    return std::uint64_t{first_id} + (kind == ChangeKind::kConfirmedRange ? argument : 1);
  }
  bool has_argument() const { return kind <= ChangeKind::kValue; }
};

void append_entry_change(const TableEntry& entry, std::vector<TableChange>& changes) {
  const std::uint32_t id = to_underlying(entry.id);
  if (entry.value != TableEntry::kConfirmed) {
    changes.push_back({ChangeKind::kValue, id, entry.value});
  } else if (!changes.empty() && changes.back().get_end() == id &&
             (changes.back().kind == ChangeKind::kConfirmed ||
              changes.back().kind == ChangeKind::kConfirmedRange)) {
    changes.back().kind = ChangeKind::kConfirmedRange;
    ++changes.back().argument;
  } else {
    changes.push_back({ChangeKind::kConfirmed, id, 1});
  }
}

}  // namespace

TableEntry TableEntry::make_unconfirmed(NodeId id, WallTime last_seen_at) {
  const std::int64_t seconds = last_seen_at.time_since_epoch() / 1s;
  return {id, static_cast<std::uint32_t>(
                  std::clamp<std::int64_t>(seconds, kConfirmedAsGuest + 1, UINT32_MAX))};
}

const TableEntry* find_table_entry(const ConfirmationTable& table, NodeId id) {
  const auto entry = std::ranges::lower_bound(table, id, {}, &TableEntry::id);
  return entry != table.end() && entry->id == id ? &*entry : nullptr;
}

ByteVector encode_table_changes(const ConfirmationTable& base, const ConfirmationTable& target) {
  std::vector<TableChange> changes;
  auto old_entry = base.begin();
  const auto remove_entries_below = [&](NodeId end) {
    for (; old_entry != base.end() && old_entry->id < end; ++old_entry)
      changes.push_back({ChangeKind::kRemoved, to_underlying(old_entry->id)});
  };
  for (const TableEntry& entry : target) {
    remove_entries_below(entry.id);
    const bool is_known = old_entry != base.end() && old_entry->id == entry.id;
    if (!is_known || *old_entry++ != entry) append_entry_change(entry, changes);
  }
  remove_entries_below(NodeId{kMaxNodeId + 1});

  ByteVector bytes;
  for (std::uint32_t end = 0; const TableChange& change : changes) {
    append_varint(bytes, (change.first_id - end) * kChangeKindCount + to_underlying(change.kind));
    if (change.has_argument()) append_varint(bytes, change.argument);
    end = static_cast<std::uint32_t>(change.get_end());
  }
  return bytes;
}

std::optional<ConfirmationTable> apply_table_changes(const ConfirmationTable& base,
                                                     ByteView changes) {
  ConfirmationTable table;
  table.reserve(base.size());
  auto old_entry = base.begin();
  Reader reader(changes);
  for (std::uint32_t end = 0; !reader.is_complete();) {
    const std::uint32_t prefix = read_varint(reader);
    TableChange change{static_cast<ChangeKind>(prefix % kChangeKindCount),
                       end + prefix / kChangeKindCount};
    if (change.has_argument()) change.argument = read_varint(reader);
    if (!reader.is_valid() || change.first_id == 0 || change.get_end() > kMaxNodeId + 1 ||
        table.size() + (change.get_end() - change.first_id) > kMaxSummaryEntryCount)
      return std::nullopt;
    end = static_cast<std::uint32_t>(change.get_end());
    for (; old_entry != base.end() && old_entry->id < NodeId{end}; ++old_entry) {
      if (old_entry->id < NodeId{change.first_id}) table.push_back(*old_entry);
    }
    const std::uint32_t value =
        change.kind == ChangeKind::kValue ? change.argument : TableEntry::kConfirmed;
    for (std::uint32_t id = change.first_id; id < end && change.kind != ChangeKind::kRemoved; ++id)
      table.push_back({NodeId{id}, value});
  }
  table.insert(table.end(), old_entry, base.end());
  if (table.size() > kMaxSummaryEntryCount) return std::nullopt;
  table.shrink_to_fit();
  return table;
}

}  // namespace fieldmesh

#include "pump/table_encoder.h"

#include <utility>

namespace fieldmesh {

void TableEncoder::prefer_listed_table(const ConfirmationTable& table, Summary& summary) {
  const std::size_t size = encode_table_changes(listed_table_, table).size();
  if (listed_table_.empty() || size > kMaxInlineChangeBytes ||
      size + kMaxStableChangeBytes >= encode_changes(table).size())
    return;
  base_table_ = patched_table_ = listed_table_;
  base_changed_at_ = patch_changed_at_ = std::nullopt;
  summary.table = attachments_.add_content(encode_table_changes({}, listed_table_));
  summary.table_patch = {};
}

void TableEncoder::replace_attachments(const ConfirmationTable& table, Summary& summary,
                                       Instant now) {
  // Most unconfirmed controllers soon confirm. While they fit in one fragment, it lists them.
  patched_table_ = table;
  for (TableEntry& entry : patched_table_) entry.value = TableEntry::kConfirmed;
  if (encode_changes(table).size() > kMaxStableChangeBytes) patched_table_ = table;
  patch_changed_at_ = now;
  // The other pumps have the first two bases already.
  for (const ConfirmationTable* base : {&listed_table_, &base_table_, &patched_table_}) {
    ByteVector content = encode_table_changes({}, *base);
    ByteVector patch = encode_table_changes(*base, patched_table_);
    if (patch.size() > std::max(kMaxInlineChangeBytes, content.size() / 3)) continue;
    if (*base != base_table_) base_changed_at_ = now;
    base_table_ = *base;
    summary.table = attachments_.add_content(std::move(content));
    summary.table_patch = attachments_.add_content(std::move(patch));
    return;
  }
}

std::optional<ConfirmedSubset> TableEncoder::select_subset(const ConfirmationTable& table,
                                                           Instant spread_at) {
  if (patch_changed_at_ < spread_at) return std::nullopt;
  const ConfirmationTable& spread_base = base_changed_at_ < spread_at ? base_table_ : listed_table_;
  if (patched_table_ == spread_base) return std::nullopt;
  // Few guests are needed, because most have confirmed to their own pump too.
  for (const std::uint32_t max_value : {TableEntry::kConfirmedAsGuest, TableEntry::kConfirmed}) {
    ConfirmationTable subset = table;
    std::erase_if(subset, [=](const TableEntry& entry) { return entry.value > max_value; });
    for (const ConfirmationTable* base : {&spread_base, &std::as_const(listed_table_)}) {
      ByteVector changes = encode_table_changes(*base, subset);
      if (changes.size() > kMaxInlineChangeBytes) continue;
      return ConfirmedSubset{attachments_.add_content(encode_table_changes({}, *base)),
                             std::move(changes)};
    }
  }
  return std::nullopt;
}

ConfirmationTable merge_confirmed_subset(const ConfirmationTable& confirmed,
                                         const ConfirmationTable& previous, bool has_same_state,
                                         WallTime time) {
  ConfirmationTable others = previous;
  for (TableEntry& entry : others) {
    if (entry.is_confirmed() && !has_same_state)
      entry = TableEntry::make_unconfirmed(entry.id, time);
  }
  ConfirmationTable merged;
  std::ranges::set_union(confirmed, others, std::back_inserter(merged), {}, &TableEntry::id,
                         &TableEntry::id);
  return merged;
}

}  // namespace fieldmesh

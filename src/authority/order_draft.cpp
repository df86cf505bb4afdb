#include "authority/order_draft.h"

#include "authority/order_compaction.h"

namespace fieldmesh {

OrderContents OrderDraft::get_contents() const {
  return {.rotation_count = rotation_count,
          .ids = ids,
          .table_version = table_version,
          .table_words = table_words,
          .history_words = history_words,
          .packed_words = packed_words,
          .kind = kind,
          .duty_serial = duty_serial,
          .duty_words = duty_words};
}

OrderDraft draft_root_order(const NodeIdSet& ids, const AssignmentRecord& assignments) {
  OrderDraft draft{.ids = {ids.begin(), ids.end()},
                   .table_version = assignments.version,
                   .table_words = encode_table_words(assignments.table, assignments.standbys)};
  OrderContents contents = draft.get_contents();
  std::vector<std::uint32_t> history_words = assignments.history.encode_words();
  if (assignments.version != 0 &&
      contents.get_word_count() + history_words.size() <= OrderLayout::kMaxWordCount) {
    draft.history_words = std::move(history_words);
  }
  ByteVector buffer;
  pack_order_contents(contents, buffer);
  draft.packed_words.assign(contents.packed_words.begin(), contents.packed_words.end());
  return draft;
}

OrderDraft draft_delegation(const DutyRecord& record, std::uint16_t void_serial) {
  return {.kind = OrderKind::kDelegation,
          .duty_serial = record.state.get_serial(),
          .duty_words = record.encode_words(void_serial)};
}

}  // namespace fieldmesh

// An order before it is signed.
#pragma once

#include "authority/order_ledger.h"
#include "host/text.h"

namespace fieldmesh {

struct OrderDraft {
  /// Ascending.
  std::vector<NodeId> ids;
  std::uint32_t rotation_count = 0;
  std::optional<std::uint16_t> token_index;
  std::uint16_t table_version = 0;
  std::vector<std::uint32_t> table_words;
  std::vector<std::uint32_t> history_words;
  ByteVector packed_words;
  OrderKind kind = OrderKind::kRoot;
  std::uint16_t duty_serial = 0;
  ByteVector duty_words;

  /// The result refers to this object, and has neither a token nor a final key.
  OrderContents get_contents() const;
};

/// Returns a draft with `ids`, and with the table of `assignments` unless its version is 0.
OrderDraft draft_root_order(const NodeIdSet& ids, const AssignmentRecord& assignments = {});
OrderDraft draft_delegation(const DutyRecord& record, std::uint16_t void_serial);

}  // namespace fieldmesh

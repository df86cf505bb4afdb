// A node that has received every order of a ledger. It runs the node's own RevocationLog on a flash
// in memory, and is the authority's only source of a node's state, room and standbys.
//
// Its orders have placeholders for the signature and for as many seals as fit. So it needs no
// secret, and its log is never smaller than a node's.
#pragma once

#include <memory>

#include "authority/order_draft.h"
#include "core/epoch/revocation_log.h"

namespace fieldmesh {

class NodeModel {
 public:
  explicit NodeModel(const OrderLedger& ledger);
  NodeModel(const NodeModel&) = delete;
  NodeModel& operator=(const NodeModel&) = delete;
  ~NodeModel();

  const RevocationLog& get_log() const;
  /// False if the log has refused an order of the ledger other than that of its table.
  bool has_all_revocations() const { return has_all_revocations_; }
  /// False if the log has refused the ledger's table, and has stored none since.
  bool has_table_version(std::uint16_t version) const;
  /// Returns what the orders of OrderKind::kRoot take of kMaxStoredOrderBytes.
  std::size_t count_root_order_bytes() const;

  /// Returns false if the log refuses the order.
  [[nodiscard]] bool apply_order(const OrderDraft& draft);

 private:
  class PlaceholderCrypto;
  struct Components;

  void add_duty_keys(const DutyLedger& duty);
  void add_live_order(const LiveOrder& order);
  /// Returns the order's id, or nullopt if the log refuses it.
  std::optional<OrderId> add_contents(const OrderContents& contents);

  std::unique_ptr<Components> components_;
  /// For a live order that stands for several on the nodes, the bytes that those take beyond it.
  std::map<OrderId, std::size_t> surplus_bytes_;
  bool has_all_revocations_ = true;
};

}  // namespace fieldmesh

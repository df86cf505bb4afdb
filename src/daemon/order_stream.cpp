#include "daemon/order_stream.h"

namespace fieldmesh::daemon {
namespace {

/// Holds a copy of the log, at most 80 kB, because compaction changes the indexes of its orders.
class OrderStream final : public Stream {
 public:
  explicit OrderStream(std::vector<ByteVector> orders) : orders_(std::move(orders)) {}

  std::optional<Json> read_item() override {
    if (next_index_ == orders_.size()) return std::nullopt;
    return Json{{"order", encode_hex(orders_[next_index_++])}};
  }

  std::optional<Json> get_result() const override { return Json{{"order_count", orders_.size()}}; }

 private:
  std::vector<ByteVector> orders_;
  std::size_t next_index_ = 0;
};

ByteVector read_stored_order(const RevocationLog& log, std::size_t order_index) {
  ByteVector order;
  for (std::size_t index = 0; const auto chunk = log.read_chunk(order_index, index); ++index) {
    order.insert(order.end(), chunk->begin(), chunk->end());
  }
  if (!parse_order(order)) {
    throw RequestFailure(kStorageFailure, "a stored order is corrupt; use another node");
  }
  return order;
}

}  // namespace

std::unique_ptr<Stream> open_order_stream(NodeHost& host, Request& request) {
  request.reject_unknown_fields();
  const MeshStatus mesh = host.get_node().get_status().mesh;
  if (mesh.is_missing_orders || !mesh.is_reconciled ||
      host.get_role().get_quarantine_status().is_active) {
    throw RequestFailure("orders_missing",
                         "this node may lack an order, because it has not caught up with its "
                         "neighbours; wait, or use another node");
  }
  const RevocationLog& log = *host.get_node().find_revocation_log();
  std::vector<ByteVector> orders(log.get_order_count());
  for (std::size_t index = 0; index < orders.size(); ++index) {
    orders[index] = read_stored_order(log, index);
  }
  return std::make_unique<OrderStream>(std::move(orders));
}

}  // namespace fieldmesh::daemon

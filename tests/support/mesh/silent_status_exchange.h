#pragma once

#include "core/link/status_exchange.h"

namespace fieldmesh::test {

/// For a handshake without an epoch layer: it claims epoch 0, and adds no frame.
class SilentStatusExchange : public StatusExchange {
 public:
  Burst seal_statuses(Neighbor& /*neighbor*/, bool /*is_query*/) override { return {}; }
  void append_introduction(Neighbor& /*neighbor*/, Epoch /*epoch*/, Burst& /*frames*/) override {}
  Epoch get_epoch() const override { return {}; }
  bool is_receiving_orders() const override { return false; }
  bool is_fetching_orders() const override { return false; }
};

}  // namespace fieldmesh::test

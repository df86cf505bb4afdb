#pragma once

#include "core/link/neighbor_table.h"
#include "core/platform/radio.h"

namespace fieldmesh {

/// The epoch layer, which writes and reads the content of statuses.
class StatusExchange {
 public:
  virtual Burst seal_statuses(Neighbor& neighbor, bool is_query) = 0;
  /// Appends the *introduction* to a hello reply or confirm: a status, and before it the newest
  /// order if `neighbor_epoch` is lower than the node's. A weak link can be down for seconds
  /// between two bursts, so the one that starts a session also brings the key.
  virtual void append_introduction(Neighbor& neighbor, Epoch neighbor_epoch, Burst& frames) = 0;
  virtual Epoch get_epoch() const = 0;
  /// True while orders arrive by broadcast, so that the neighbours' keys are expected to differ.
  virtual bool is_receiving_orders() const = 0;
  /// True while a neighbour is known that supplies the orders which this node lacks.
  virtual bool is_fetching_orders() const = 0;

 protected:
  ~StatusExchange() = default;
};

}  // namespace fieldmesh

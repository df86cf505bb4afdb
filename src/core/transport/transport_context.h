#pragma once

#include <tl/expected.hpp>

#include "core/epoch/revocation_log.h"
#include "core/identity/identity.h"
#include "core/network.h"
#include "core/observer.h"
#include "core/platform/platform.h"

namespace fieldmesh {

/// What every part of a controller's or a pump's transport depends on.
struct TransportContext {
  Clock& clock;
  Entropy& entropy;
  Crypto& crypto;
  const Identity& identity;
  const RevocationLog& revocations;
  Network& network;
  Observer& observer;
  /// The pump that a controller obeys now; kNoNode on a pump.
  NodeId pump_id = identity.pump_id;
  /// True in a SecondarySession.
  bool is_secondary = false;

  /// True if this node or `peer` is revoked.
  bool is_either_revoked(NodeId peer) const;
  /// The checks of Node::send_message() that both roles share.
  [[nodiscard]] tl::expected<void, SendError> check_message(NodeId destination,
                                                            ByteView payload) const;
  /// Returns the round trip to `pump` while all controllers at this distance send to it at once, as
  /// in a cold start or a failover.
  Duration estimate_loaded_round_trip(NodeId pump) const;
  /// The shortest retransmission timeout: the loaded round trip if `is_secondary`, and otherwise 0.
  Duration get_min_timeout() const;
  /// The longest retransmission timeout while there is no sign of congestion.
  Duration get_max_timeout() const;
  std::uint64_t generate_u64() const;
  /// Returns a uniformly distributed duration in [0, limit].
  Duration generate_delay(Duration limit) const;
  /// Returns `interval` plus up to a quarter of it.
  Duration add_jitter(Duration interval) const { return interval + generate_delay(interval / 4); }
};

}  // namespace fieldmesh

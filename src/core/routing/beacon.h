// The periodic broadcast: the sender's epoch, a summary of its links, and its route adverts.
#pragma once

#include "core/link/key_ring.h"
#include "core/routing/route_messages.h"

namespace fieldmesh {

struct Beacon {
  std::uint32_t boot_id = 0;
  std::uint32_t counter = 0;
  Epoch epoch{};
  std::uint8_t session_count = 0;
  LoadReport load;
  /// DensityMeter::get_level(), or UINT8_MAX while the sender has not listened for long enough.
  std::uint8_t density = 0;
  NeighborFilter live_neighbors;
  RouteAdverts adverts;
  /// For neighbours that are awake. It does not show the sender's sample phase.
  bool is_route_refresh = false;
};

/// The tag is a PRF under the epoch key, which needs no nonce.
FrameBuffer encode_beacon(Crypto& crypto, NodeId source, const EpochKey& key, const Beacon& beacon);
/// Does not check the tag.
[[nodiscard]] std::optional<Beacon> parse_beacon(const Frame& frame);
/// `frame` must have passed parse_beacon().
[[nodiscard]] bool verify_beacon(Crypto& crypto, const EpochKey& key, const Frame& frame);

}  // namespace fieldmesh

// Selects the key of each unicast frame and enforces the replay and epoch rules.
#pragma once

#include <tl/expected.hpp>

#include "core/link/key_ring.h"
#include "core/link/link_keys.h"
#include "core/link/transmitter.h"

namespace fieldmesh {

/// A fresh frame from an unrevoked neighbour. Only LinkCipher can construct one.
class AuthenticatedFrame {
 public:
  Neighbor& sender;
  FrameType type;
  LinkPayload payload;

 private:
  friend class LinkCipher;
  AuthenticatedFrame(Neighbor& neighbor, FrameType frame_type)
      : sender(neighbor), type(frame_type) {}
};

class LinkCipher {
 public:
  LinkCipher(Environment& environment, const KeyRing& keys)
      : environment_(environment), keys_(keys) {}

  /// `neighbor` has a session. A traffic frame also requires KeyRing::has_key().
  FrameBuffer seal_frame(Neighbor& neighbor, FrameType type, ByteView payload);
  tl::expected<AuthenticatedFrame, DropReason> open_frame(Neighbor& neighbor, const Frame& frame);

  /// Makes `key`, of the current state, the one that traffic to `neighbor` is sent under.
  void select_traffic_key(Neighbor& neighbor, const EpochKey& key);
  /// Returns the link to the adopted key if a beacon of `neighbor` under `key_id` has proven it.
  /// The neighbour may have discarded the competitor that it proved earlier.
  void record_proven_key(Neighbor& neighbor, KeyId key_id) const;
  /// Returns the link to the adopted key unless `neighbor` has shown the one in use.
  static void release_unproven_key(Neighbor& neighbor);

 private:
  struct OpenedTraffic {
    std::uint32_t counter;
    Epoch epoch;
    TrafficKey key;
  };

  tl::expected<OpenedTraffic, DropReason> open_traffic(const LinkSession& session,
                                                       const Frame& frame, LinkPayload& payload);
  TrafficKey derive_key(const LinkSession& session, const EpochKey& key);

  Environment& environment_;
  const KeyRing& keys_;
};

}  // namespace fieldmesh

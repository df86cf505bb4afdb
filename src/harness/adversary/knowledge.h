#pragma once

#include "crypto/host_crypto.h"
#include "flash/memory_flash.h"
#include "harness/adversary/recording.h"
#include "harness/adversary/stolen_secrets.h"

namespace fieldmesh::harness {

/// What the adversary has collected. Its computation takes no virtual time.
struct Knowledge {
  Knowledge(NodeIndex node_count, const RootPublicKey& network_root_key, radio::Random seed)
      : root_key(network_root_key),
        random(seed),
        shared_recording(std::make_shared<Recording>(node_count, seed.derive_stream(0))),
        public_orders(order_flash, crypto, root_key, null_observer),
        initial_state(public_orders.get_state()) {}
  /// Shares only the recording with `source`.
  Knowledge(const Knowledge& source, radio::Random seed)
      : root_key(source.root_key),
        random(seed),
        shared_recording(source.shared_recording),
        secrets(crypto, source.secrets),
        order_flash(source.order_flash),
        public_orders(order_flash, crypto, root_key, null_observer),
        signed_orders(source.signed_orders),
        initial_state(source.initial_state),
        moved_nodes(source.moved_nodes),
        has_attacks(source.has_attacks),
        is_field_partitioned(source.is_field_partitioned) {}

  /// Thieves pool what revoked nodes know. An unreported theft helps only its own thief.
  bool is_available_to(NodeId thief, NodeId holder) const {
    return holder == thief || public_orders.is_revoked(holder);
  }

  const RootPublicKey root_key;
  HostCrypto crypto;
  radio::Random random;
  const std::shared_ptr<Recording> shared_recording;
  Recording& recording = *shared_recording;
  StolenSecrets secrets{crypto};
  MemoryFlash order_flash;
  NullObserver null_observer;
  /// Holds each order from the moment that it is signed.
  RevocationLog public_orders;
  /// Also those that public_orders has dropped.
  std::vector<ByteVector> signed_orders;
  const RevocationState initial_state;
  std::set<NodeIndex> moved_nodes;
  /// Some thief of the run attacks, now or later.
  bool has_attacks = false;
  /// No signal crosses a partition, so thieves relay no order while one lasts.
  bool is_field_partitioned = false;
};

}  // namespace fieldmesh::harness

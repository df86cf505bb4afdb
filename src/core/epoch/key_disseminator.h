// Spreads an adopted key with about one broadcast per node, right behind the flood of its order.
//
// One timer starts with the adoption. At each expiry, the node offers the key if a neighbour has
// been overheard getting too few wraps. A neighbour that stays silent may have slept through the
// wave, so it also gets an acknowledged status: soon if it has few links, and later elsewhere.
// Every other node that misses out hears an offer or the key's id, and asks with OrderFetcher.
#pragma once

#include "core/epoch/key_offer.h"
#include "core/epoch/order_flood.h"
#include "core/link/neighbor_monitor.h"

namespace fieldmesh {

class KeyDisseminator final : public FrameSource {
 public:
  KeyDisseminator(Environment& environment, Links& links, KeyManager& key_manager,
                  NeighborMonitor& monitor, const WakeWave& wave, const OrderFlood& flood)
      : environment_(environment),
        links_(links),
        key_manager_(key_manager),
        monitor_(monitor),
        wave_(wave),
        flood_(flood) {}

  /// Takes the node's own wrap, and notes the others. `sender` is null if it has no session.
  void handle_offer(const Neighbor* sender, const KeyOffer& offer);
  void handle_state_change();
  void handle_key_adoption();
  /// False from a new state until the first expiry. No neighbour ahead could open data meanwhile.
  bool has_offered_key() const { return has_offered_key_; }
  /// After this time, the neighbours that have got the key from an offer have usually offered it.
  Duration get_repair_delay() const { return 4 * get_offer_time(); }

  /// A neighbour cannot use the key before it has verified the order.
  Instant get_transmit_deadline() const override {
    if (expires_at_ == kNever) return kNever;
    return std::max({expires_at_, wave_.get_ready_time(), flood_.get_completion_time()});
  }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* /*neighbor*/, const TransmitResult& /*result*/) override {}

 private:
  enum class Phase : std::uint8_t { kOffer, kRepairBridges, kRepairAll, kRepeatRepair };

  /// What has been overheard about one key. It is unauthenticated, and only saves frames.
  struct Coverage {
    KeyCommitment commitment{};
    NeighborSet holders;
    PerNeighbor<std::uint8_t> wrap_counts{};
  };

  void receive_key(const Neighbor& sender, const KeyOffer& offer);
  void track_key(const KeyCommitment& commitment);
  bool draw_late_offer();
  /// The time that one offer takes on a contended channel, with its strobe.
  Duration get_offer_time() const;
  NeighborSet find_unserved(unsigned wrap_count_limit) const;
  void broadcast_offer();
  void send_statuses(bool is_last_repair);

  Instant expires_at_ = kNever;
  bool has_offered_key_ = true;
  Environment& environment_;
  Links& links_;
  KeyManager& key_manager_;
  NeighborMonitor& monitor_;
  const WakeWave& wave_;
  const OrderFlood& flood_;
  Phase phase_ = Phase::kOffer;
  Instant adopted_at_{};
  Coverage coverage_;
};

}  // namespace fieldmesh

// The content of status messages, which bring two neighbours to one state and one key.
#pragma once

#include "core/epoch/key_manager.h"
#include "core/epoch/order_fetcher.h"
#include "core/epoch/status_message.h"
#include "core/link/neighbor_monitor.h"

namespace fieldmesh {

class Reconciler final : public StatusExchange {
 public:
  Reconciler(Environment& environment, Links& links, NeighborMonitor& monitor,
             KeyManager& key_manager, OrderFetcher& fetcher);

  /// False after a boot until the neighbours have had time to report a newer state.
  bool is_reconciled() const { return is_reconciled_; }
  /// See Network::set_state_unconfirmed().
  void set_state_unconfirmed(bool is_unconfirmed) { is_state_unconfirmed_ = is_unconfirmed; }
  bool is_state_unconfirmed() const {
    return is_state_unconfirmed_ || key_manager_.get_revocations().is_missing_orders();
  }

  void handle_status(const AuthenticatedFrame& frame, std::int8_t snr_db);
  void handle_link_change(const LinkEvent& event);
  void handle_state_change();

  Instant run_timers(Instant now);

  FrameBuffer seal_status(Neighbor& neighbor, bool is_query) {
    return seal_status(neighbor, is_query, received_snr_db_[neighbor.index]);
  }
  /// The newest order precedes the status if the neighbour has reported a lower epoch. So does the
  /// order that names the final key if the neighbour lacks it, or has shown a key of better rank.
  Burst seal_statuses(Neighbor& neighbor, bool is_query) override;
  void append_introduction(Neighbor& neighbor, Epoch neighbor_epoch, Burst& frames) override;
  Epoch get_epoch() const override { return key_manager_.get_state().epoch; }
  bool is_receiving_orders() const override { return fetcher_.is_following_flood(); }
  bool is_fetching_orders() const override { return fetcher_.is_active(); }

 private:
  bool has_final_key_order() const {
    return key_manager_.get_revocations().get_final_key_index().has_final_key();
  }
  bool receive_key(Neighbor& sender, const StatusMessage& status);
  FrameBuffer seal_status(Neighbor& neighbor, bool is_query, std::int8_t snr_db);
  void append_newest_order(Neighbor& neighbor, Burst& frames);
  void append_order(Neighbor& neighbor, std::size_t order_index, Burst& frames);
  void check_reconciliation(Instant now);

  bool is_reconciled_ = false;
  bool is_state_unconfirmed_ = false;
  Instant reconciliation_check_at_ = kNever;
  Instant reconciliation_limit_ = kNever;
  Environment& environment_;
  Links& links_;
  NeighborMonitor& monitor_;
  KeyManager& key_manager_;
  OrderFetcher& fetcher_;
  NeighborSet same_state_;  // Reported the node's current state.
  NeighborSet ahead_;       // Reported a higher epoch.
  NeighborSet behind_;      // Reported a lower one.
  NeighborSet contesting_;  // Needs the order that names the final key.
  PerNeighbor<std::int8_t> received_snr_db_{};
};

}  // namespace fieldmesh

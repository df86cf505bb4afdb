// Wires the link, epoch and routing layers together: dispatches frames and events to them and
// gives the radio to the one with the highest priority.
#pragma once

#include "core/epoch/dissemination.h"
#include "core/epoch/replica_tracker.h"
#include "core/mesh_memory.h"
#include "core/mesh_status.h"
#include "core/routing/beacon_receiver.h"
#include "core/routing/route_checker.h"
#include "core/update/updater.h"

namespace fieldmesh {

class Mesh final : public Network, private EpochListener {
 public:
  /// `identity`, `tables`, `revocations`, `client` and `observer` must outlive the Mesh.
  Mesh(const Platform& platform, const Identity& identity, const MeshSettings& settings,
       MeshTables tables, RevocationLog& revocations, NetworkClient& client, Observer& observer);
  Mesh(const Mesh&) = delete;
  Mesh& operator=(const Mesh&) = delete;

  // As in Node.
  void handle_frame(const ReceivedFrame& received);
  void handle_transmit_result(const TransmitResult& result);
  Instant run_timers();
  RevocationLog::Result submit_order(ByteView order);
  MeshStatus get_status() const;
  Updater* find_updater() { return updater_ ? &*updater_ : nullptr; }
  PowerSupply& get_power_supply() { return links_.power_supply; }

  bool is_reachable(NodeId destination) const override;
  std::uint32_t get_route_cost(NodeId pump) const override;
  void require_route(NodeId pump) override { router_.require_route(pump); }
  BootTag get_boot_tag(NodeId pump) const override;
  LinkReport get_uplink(NodeId pump) const override;
  LinkReports list_links() const override;
  NodeId get_key_suspect() const override { return key_manager_.get_key_suspect(); }
  FirmwareReport get_firmware_report() const override {
    return updater_ ? updater_->get_report() : FirmwareReport{};
  }
  Duration estimate_round_trip(NodeId pump) const override;
  bool has_segment_capacity() const override { return forwarder_.get_queue().has_own_capacity(); }
  bool has_expedited_capacity() const override {
    return forwarder_.get_queue().has_own_capacity(/*is_expedited=*/true);
  }
  bool send_segment(NodeId destination, ByteView segment, SegmentPriority priority) override;
  void report_timeout(NodeId peer, unsigned timeout_count) override {
    forwarder_.report_timeout(peer, timeout_count);
  }
  Replicas poll_replicas() {
    return replica_tracker_.poll_replicas(
        {}, /*accepts_unconfirmed=*/true,
        has_submitted_final_key_ && revocations_.get_final_key_index().has_final_key());
  }
  Replicas poll_witnesses(std::span<const NodeId> ignored_ids) override {
    return replica_tracker_.poll_replicas(ignored_ids, /*accepts_unconfirmed=*/false);
  }
  void set_state_unconfirmed(bool is_unconfirmed) override {
    reconciler_.set_state_unconfirmed(is_unconfirmed);
  }
  bool is_state_unconfirmed() const override { return reconciler_.is_state_unconfirmed(); }
  StaticVector<NodeId, kRouteCapacity> list_reachable_pumps() const override;
  bool send_to_pump(NodeId pump, ByteView segment) override;
  bool has_queued_segment(NodeId pump) const override;
  bool send_receipt(NodeId destination, const Receipt& receipt) override;
  Duration get_segment_interval() const override { return environment_.get_contention_time(); }
  Duration get_frame_time() const override {
    return environment_.settings.profile.get_airtime(kMaxAirFrameBytes);
  }
  bool is_low_power() const override { return environment_.is_low_power(); }
  Duration get_receipt_delay() const override { return receipt_relay_.get_delay(); }
  std::optional<Instant> get_later_epoch_time() const override {
    return beacon_receiver_.get_later_epoch_time();
  }

 private:
  void handle_state_change() override;
  void handle_key_adoption() override;

  /// Returns when a frame is due next.
  Instant start_transmission();
  Readiness get_readiness() const;
  /// True if the frame depends on a key, and a corrupt order may revoke its source.
  bool is_withheld_frame(const FrameHeader& header);
  void handle_sealed_frame(const Frame& frame, std::int8_t snr_db);
  void dispatch_confirmation(const AuthenticatedFrame& frame);
  void dispatch_frame(const AuthenticatedFrame& frame, std::int8_t snr_db);
  /// Refuses packets for a while, because a neighbour has a key that this node probably lacks.
  void start_key_wait();
  void end_key_wait();
  void retry_deferred_frames();
  void dispatch_link_events();
  void dispatch_link_change(const LinkEvent& event);

  Environment environment_;
  RevocationLog& revocations_;
  NetworkClient& client_;
  bool may_have_new_key_ = false;
  Links links_;
  Confirmer confirmer_;
  Handshake handshake_;
  KeyManager key_manager_;
  OrderStream order_stream_;
  OrderFetcher order_fetcher_;
  Reconciler reconciler_;
  NeighborMonitor monitor_;
  Dissemination dissemination_;
  RouteTable routes_;
  Advertiser advertiser_;
  SuspicionTable suspicions_{environment_, links_.scheduler, routes_};
  Router router_;
  BeaconReceiver beacon_receiver_;
  ReversePaths reverse_paths_;
  PathSearch path_search_;
  NextHops next_hops_;
  Forwarder forwarder_;
  ReceiptRelay receipt_relay_;
  RouteChecker route_checker_;
  ReplicaTracker replica_tracker_{environment_, links_.neighbors, revocations_, monitor_};
  /// The last submitted order names a final key.
  bool has_submitted_final_key_ = false;
  std::optional<Updater> updater_;
  /// Acknowledged frames under a key that has not arrived yet. The oldest is dropped.
  StaticVector<FrameBuffer, kMaxBurstFrameCount> deferred_frames_;
  /// Anyone can forge a frame under an unknown key.
  static constexpr RateLimit kKeyWaitRate{2, 60s};
  RateLimiter<kKeyWaitRate> key_wait_budget_;
  /// Until this instant the radio refuses packets, or kNever if it accepts them.
  Instant key_wait_ends_at_ = kNever;
};

}  // namespace fieldmesh

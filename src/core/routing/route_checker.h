// Runs the route checks of the SuspicionTable, and turns their results into verdicts. A node checks
// a neighbour only after an implausible advert, or when it hands it a packet whose origin gets no
// answers, so a quiet field sends none. See docs/route-checks.md.
#pragma once

#include "core/routing/forwarder.h"
#include "core/routing/route_check_responder.h"
#include "core/routing/suspicion_table.h"

namespace fieldmesh {

/// Checks of the certificate in a reply, which a relay on the path can forge.
inline constexpr RateLimit kRouteCheckCertificateRate{16, 1s};

class RouteChecker final : public FrameSource, public PacketInspector {
 public:
  RouteChecker(Environment& environment, Links& links, const RevocationLog& revocations,
               const RouteTable& routes, SuspicionTable& suspicions, Router& router,
               ReversePaths& reverse_paths, Forwarder& forwarder, RouteCheckTables tables);

  bool inspect_arrival(const Packet& packet) override;
  void inspect_departure(Packet& packet, const Neighbor& next_hop) override;
  void handle_state_change();
  std::span<const SuspectReport> get_reports() const { return responder_.get_reports(); }

  Instant run_timers(Instant now);
  Instant get_transmit_deadline() const override;
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  using Check = Suspicion::Check;
  using Verdict = Suspicion::Verdict;

  struct PumpKey {
    NodeId pump_id{};
    SymmetricKey key;
  };

  bool needs_second_sample(const Packet& packet, const Neighbor& next_hop) const;
  /// Returns null if the running check of `entry` has no usable first hop.
  Neighbor* find_first_hop(const Suspicion& entry) const;
  Neighbor* find_other_hop(const Suspicion& entry) const;
  Duration estimate_round_trip(const Suspicion& entry) const;
  Duration get_check_timeout(const Suspicion& entry) const;
  const SymmetricKey* find_pump_key(NodeId pump_id) const;
  bool verify_reply(const RouteCheckReply& reply, ByteView body);
  void handle_reply(const Packet& packet);
  void handle_refusal(const Packet& packet);
  /// After a refusal, accepts a withheld advert unless another path may still refute it.
  void release_advert(Suspicion& entry);
  void handle_first_reply(Suspicion& entry, const RouteCheckReply& reply);
  void handle_comparison_reply(Suspicion& entry, const RouteCheckReply& reply);
  void handle_timeout(Suspicion& entry);
  /// Ends a check that has shown nothing.
  void skip_check(Suspicion& entry);
  void schedule_check(Suspicion& entry, Check check, Duration delay);
  void distrust_neighbor(Suspicion& entry, Verdict verdict);
  /// False if the checks of a route of `cost` continue on a congested channel.
  bool is_pausable(Cost cost) const;
  void pause_checks();
  void trust_neighbor(Suspicion& entry);

  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  const RouteTable& routes_;
  SuspicionTable& suspicions_;
  Router& router_;
  ReversePaths& reverse_paths_;
  Forwarder& forwarder_;
  RouteCheckResponder responder_;
  /// The entry whose request the radio holds.
  Suspicion* sending_entry_ = nullptr;
  std::optional<AdvertQuery> sent_query_;
  /// Most recently used first.
  std::array<PumpKey, 2> pump_keys_{};
  RateLimiter<kRouteCheckCertificateRate> certificate_budget_;
  RateLimiter<kRouteCheckRate> check_budget_;
  Instant query_at_{};
  Instant paused_until_{};
  unsigned pause_count_ = 0;
};

}  // namespace fieldmesh

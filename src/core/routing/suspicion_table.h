// The neighbours whose routes a node checks or distrusts, and the filter that keeps their adverts
// out of the route table. Only the node's own route checks change its trust, never another node's
// claim. See docs/route-checks.md.
#pragma once

#include <functional>

#include "core/environment.h"
#include "core/link/neighbor_table.h"
#include "core/link/transmit_scheduler.h"
#include "core/routing/cost_baselines.h"
#include "core/routing/route_check.h"

namespace fieldmesh {

/// The counts of a trusted neighbour are forgotten after this long without a check.
inline constexpr Duration kSuspicionMemory = 30min;

/// First checks, for implausible adverts and for unanswered packets each.
inline constexpr RateLimit kRouteCheckRate{6, 10s};
inline constexpr RateLimit kAdvertQueryRate{8, 2s};

/// Concerns the route to one pump through one neighbour.
struct Suspicion {
  enum class Check : std::uint8_t {
    kNone,
    kFirst,       // Through the neighbour, which is still trusted.
    kComparison,  // Through another next hop.
    kRepeated,    // Through the distrusted neighbour.
  };
  enum class Verdict : std::uint8_t {
    kTrusted,
    kSilent,  // A check through it got no reply.
    kLossy,   // It passes checks, but the pump lacks packets that it took.
  };

  NodeId neighbor_id{};  // kNoNode in a free entry.
  /// The neighbour's last advert. Always names the pump.
  RouteAdvert advert;
  /// The next request of the running check. Without one, the earliest start of the next.
  Instant send_at{};
  /// When the running check fails; kNever before its first request.
  Instant timeout_at = kNever;
  Instant sampled_at{};
  /// When the distrust ends, or else when the counts are forgotten.
  Instant expires_at{};
  RouteCheckNonce nonce{};
  PacketDigest sample{};
  Check check = Check::kNone;
  Verdict verdict = Verdict::kTrusted;
  std::uint8_t request_count = 0;
  /// Checks since the last verdict or loss. Each doubles the interval to the next.
  std::uint8_t backoff_count = 0;
  /// Rises with each lost sample, and falls with each delivered one.
  std::uint8_t loss_score = 0;
  std::uint8_t refusal_count = 0;
  std::uint8_t lossy_verdict_count = 0;
  /// How often another path has worked while this one did not.
  std::uint8_t confirmation_count = 0;
  bool is_advert_withheld = false;
  /// The running check began late enough for a missing sample to be lost.
  bool is_sample_overdue = false;
  /// The neighbour has retracted the route since the running check began.
  bool has_retracted = false;
  bool is_other_path_working = false;
  /// The neighbour's cost at the last check that was answered, unless one has failed since.
  Cost verified_cost = kInfiniteCost;

  NodeId get_pump_id() const { return advert.pump_id; }
  bool is_distrusted() const { return verdict != Verdict::kTrusted; }
  bool is_idle() const { return check == Check::kNone && !is_distrusted(); }
  /// The neighbour must then verify its routes to the other pumps too.
  bool has_false_advert() const { return is_distrusted() && is_advert_withheld; }
  /// A pump that is dead or invented cannot cause this, because it answers over no path.
  bool covers_all_pumps() const { return verdict == Verdict::kSilent && confirmation_count > 0; }
};

/// Asks a neighbour for a route update, which no other node can forge.
struct AdvertQuery {
  NodeId neighbor_id{};
  NodeId pump_id{};
};

class SuspicionTable {
 public:
  SuspicionTable(Environment& environment, const TransmitScheduler& scheduler,
                 const RouteTable& routes)
      : baselines(routes), environment_(environment), scheduler_(scheduler), routes_(routes) {}

  /// Returns the adverts that the router may apply. Those of a distrusted neighbour become
  /// retractions, and an implausible one is withheld until a check confirms it.
  RouteAdverts filter_adverts(const Neighbor& sender, const RouteAdverts& adverts);
  /// Any insider can forge a beacon, so a cheap advert in one only causes a route request.
  [[nodiscard]] bool accept_beacon_advert(const Neighbor& sender, const RouteAdvert& advert);
  bool is_implausible(const Neighbor& sender, const RouteAdvert& advert) const;
  /// Returns null if the neighbour is distrusted, is being checked or was checked too recently, or
  /// if every entry is in use. A check without a sample does not delay one that has a sample.
  Suspicion* start_first_check(bool has_sample, NodeId neighbor_id, const RouteAdvert& advert);

  std::span<Suspicion> get_entries() { return entries_; }
  std::span<const Suspicion> get_entries() const { return entries_; }

  CostBaselines baselines;
  /// The RouteChecker sends it.
  std::optional<AdvertQuery> pending_query;
  /// Set by Router::detect_false_rank() until the next state. No beacon lowers a rank meanwhile.
  bool has_seen_false_rank = false;

 private:
  static constexpr std::size_t kCapacity = 10;

  bool carries_own_traffic(const Route& route) const;
  /// True if `advert` is implausible until its sender has answered one check.
  bool needs_verification(const Neighbor& sender, const RouteAdvert& advert) const;
  template <typename Predicate>
  bool has_entry(NodeId neighbor_id, Predicate predicate) const {
    return std::ranges::any_of(entries_, [&](const Suspicion& entry) {
      return entry.neighbor_id == neighbor_id && std::invoke(predicate, entry);
    });
  }
  /// True if `advert` lowers the rank of its sender into the best next hops of a stable route.
  bool is_new_candidate(const Neighbor& sender, const RouteAdvert& advert) const;
  /// True if `advert` lowers the known rank of its sender by about one hop or more.
  bool lowers_rank(const Neighbor& sender, const RouteAdvert& advert) const;
  bool has_other_next_hop(const Neighbor& sender, const RouteAdvert& advert) const;
  void query_advert(const Neighbor& sender, NodeId pump_id);
  Suspicion* find_entry(NodeId neighbor_id, NodeId pump_id);

  Environment& environment_;
  const TransmitScheduler& scheduler_;
  const RouteTable& routes_;
  /// Grows on demand, so that a quiet node has nothing to scan.
  StaticVector<Suspicion, kCapacity> entries_;
  RateLimiter<kRouteCheckRate> check_budget_;
  RateLimiter<kAdvertQueryRate> query_budget_;
};

}  // namespace fieldmesh

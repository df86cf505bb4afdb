// Tells a node that one within a few hops has just restarted. That node has lost its ranks, and can
// select a route that leads back to it over an idle link whose other end has not noticed.
//
// A status carries the remaining radius, and each node passes it on to its next hops, so it
// follows every such cycle. Idle next hops need frequent queries only then.
#pragma once

#include <algorithm>
#include <utility>

#include "core/base/time.h"
#include "core/link/neighbor_set.h"

namespace fieldmesh {

class RestartWatch {
 public:
  static constexpr std::uint8_t kMaxRadius = 15;
  /// A node with many links spreads its queries over this time. A cycle through such nodes has few
  /// hops, so it still ends in time.
  static constexpr Duration kMaxQueryDelay = 3s;

  /// The radius for this node's statuses.
  std::uint8_t get_radius(Instant now) const { return now < announced_until_ ? radius_ : 0; }
  /// The whole seconds since that restart, for the same statuses.
  std::uint8_t get_age_s(Instant now) const {
    return static_cast<std::uint8_t>(std::min<Duration>(now - restarted_at_, kBootTime) / 1s);
  }
  /// True if a neighbour that was last heard at `heard_at` can be the restarted node. That includes
  /// a later restart, whose warning the nodes on its way hold back for kRelayTime and kHoldTime.
  bool may_have_restarted(Instant heard_at, Instant now) const {
    return now < active_until_ && heard_at < active_until_ - kWatchTime + kRelayTime + kHoldTime;
  }
  /// Returns true once for each radius that the next hops must get.
  bool take_announcement() { return std::exchange(is_announcement_due_, false); }

  /// Returns true the first time for each neighbour and announcement, unless that neighbour has
  /// exchanged a status with this node since.
  bool try_warn_neighbor(NeighborIndex index) {
    const bool is_new = !warned_.contains(index);
    warned_.insert(index);
    return is_new;
  }

  /// `radius` and `age_s` are from a status of `sender`. A node that `has_many_links` shortens the
  /// radius by kDenseStep instead of 1.
  void handle_status(NeighborIndex sender, std::uint8_t radius, std::uint8_t age_s,
                     bool has_many_links, Instant now) {
    if (radius > 0) active_until_ = now + kWatchTime;
    const int relayed_radius = std::max(radius - (has_many_links ? kDenseStep : 1), 1);
    if (radius > 1 && (relayed_radius > radius_ || now >= announced_until_ + kHoldTime)) {
      radius_ = static_cast<std::uint8_t>(relayed_radius);
      announced_until_ = now + kRelayTime;
      // Without `age_s`, each of the 15 hops could repeat the announcement for another kBootTime.
      restarted_at_ = std::max(restarted_at_, now - age_s * 1s);
      repeated_until_ = restarted_at_ + kBootTime;
      is_announcement_due_ = true;
      warned_.clear();
    }
    // The status is a query, whose answer will have the radius, or it answers one that had it.
    if (now < announced_until_) warned_.insert(sender);
  }
  /// Returns true if a next hop that is selected at `now` must be queried, because it has missed
  /// the last announcement and can complete a cycle. Statuses then carry the radius again.
  bool repeat_announcement(Instant now) {
    if (now >= repeated_until_) return false;
    announced_until_ = std::max(announced_until_, now + kRelayTime);
    return true;
  }

 private:
  /// A cycle that forms later than this after the boot is ended in time by a missed beacon.
  static constexpr Duration kBootTime = 30s;
  /// Routes are nearly straight where nodes have many links, so a cycle there has at most 5 nodes.
  /// The whole radius would reach thousands of nodes.
  static constexpr int kDenseStep = 5;
  /// Covers the delay and the retries of a query.
  static constexpr Duration kRelayTime = kMaxQueryDelay + 4s;
  /// Bounds what a reboot loop or an insider causes.
  static constexpr Duration kHoldTime = 15s;
  static constexpr Duration kWatchTime = kBootTime + kHoldTime + 30s;

  Instant announced_until_{kBootTime};
  /// Zero for this node's own boot, which each new session reports.
  Instant repeated_until_{};
  Instant restarted_at_{};
  Instant active_until_{kWatchTime};
  NeighborSet warned_;
  std::uint8_t radius_ = kMaxRadius;
  bool is_announcement_due_ = false;
};

}  // namespace fieldmesh

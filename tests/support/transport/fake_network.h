#pragma once

#include <functional>
#include <map>
#include <random>
#include <set>
#include <vector>

#include "core/platform/platform.h"
#include "core/transport/segment.h"

namespace fieldmesh::test {

struct Datagram {
  NodeId origin{};
  NodeId destination{};
  bool is_receipt = false;
  Segment bytes;
  SegmentPriority priority{};

  bool has_type(SegmentType type) const { return !is_receipt && get_segment_type(bytes) == type; }
};

struct PathSettings {
  bool is_reachable = true;
  bool has_capacity = true;
  /// Discardable segments are then dropped.
  bool is_congested = false;
  std::uint32_t route_cost = 3;
  LinkReport uplink{NodeId{7}, 12, 3 * LinkReport::kUnitCost};
  NodeId key_suspect{};
  Duration latency = 50ms;
  /// A random extra delay of up to this much, which reorders datagrams.
  Duration jitter{};
  Duration receipt_delay = 1s;
  Duration frame_time = 1ms;
  bool is_low_power = true;
  std::optional<Instant> later_epoch_time;
  double loss_probability = 0;
  double duplicate_probability = 0;
  /// Drops the datagrams for which it returns true.
  std::function<bool(const Datagram&)> drop_filter;
};

/// The mesh between two nodes, reduced to its faults.
class FakePath {
 public:
  FakePath(Clock& clock, std::uint64_t seed) : clock_(clock), random_(seed) {}

  void send_datagram(const Datagram& datagram) {
    history.push_back(datagram);
    if (is_isolated(datagram.origin) || is_isolated(datagram.destination)) return;
    if (settings.drop_filter && settings.drop_filter(datagram)) return;
    if (std::bernoulli_distribution(settings.loss_probability)(random_)) return;
    do {
      const Duration max_extra_delay =
          settings.jitter + (datagram.is_receipt ? settings.receipt_delay : 0s);
      const Duration extra_delay{random_() % (max_extra_delay.count() + 1)};
      in_flight.emplace(clock_.get_time() + settings.latency + extra_delay, datagram);
    } while (std::bernoulli_distribution(settings.duplicate_probability)(random_));
  }
  bool is_isolated(NodeId id) const {
    return unreachable_ids.contains(id) || silent_ids.contains(id);
  }
  std::size_t count_segments(SegmentType type) const {
    return std::count_if(history.begin(), history.end(),
                         [&](const Datagram& datagram) { return datagram.has_type(type); });
  }

  PathSettings settings;
  /// Their datagrams are dropped. Only `silent_ids` still have routes.
  std::set<NodeId> unreachable_ids;
  std::set<NodeId> silent_ids;
  /// The result of Network::poll_witnesses() on each node.
  Replicas witnesses;
  std::multimap<Instant, Datagram> in_flight;
  /// Everything sent, including what was dropped.
  std::vector<Datagram> history;
  std::map<NodeId, BootTag> boot_tags;

 private:
  Clock& clock_;
  std::mt19937_64 random_;
};

/// One node's end of a FakePath.
class FakeNetwork final : public Network {
 public:
  FakeNetwork(FakePath& path, NodeId own_id) : path_(path), own_id_(own_id) {}

  bool is_reachable(NodeId destination) const override {
    return path_.settings.is_reachable && !path_.unreachable_ids.contains(destination);
  }
  std::uint32_t get_route_cost(NodeId pump) const override {
    return route_costs.contains(pump) ? route_costs.at(pump) : path_.settings.route_cost;
  }
  void require_route(NodeId pump) override { required_pump_ids.insert(pump); }
  BootTag get_boot_tag(NodeId pump) const override { return path_.boot_tags[pump]; }
  LinkReport get_uplink(NodeId /*pump*/) const override { return path_.settings.uplink; }
  LinkReports list_links() const override { return LinkReports({&path_.settings.uplink, 1}); }
  NodeId get_key_suspect() const override { return path_.settings.key_suspect; }
  bool has_segment_capacity() const override { return path_.settings.has_capacity; }
  bool has_expedited_capacity() const override { return has_segment_capacity(); }
  Duration estimate_round_trip(NodeId pump) const override { return get_route_cost(pump) * 100ms; }
  bool send_segment(NodeId destination, ByteView segment, SegmentPriority priority) override {
    if (path_.settings.is_congested && priority == SegmentPriority::kDiscardable) return true;
    return send_datagram({own_id_, destination, false, Segment(segment), priority});
  }
  Replicas poll_witnesses(std::span<const NodeId> /*ignored_ids*/) override {
    return path_.witnesses;
  }
  void set_state_unconfirmed(bool /*is_unconfirmed*/) override {}
  bool is_state_unconfirmed() const override { return false; }
  StaticVector<NodeId, kRouteCapacity> list_reachable_pumps() const override {
    return other_pump_ids;
  }
  bool send_to_pump(NodeId pump, ByteView segment) override {
    return send_segment(pump, segment, SegmentPriority::kNormal);
  }
  bool has_queued_segment(NodeId /*pump*/) const override { return is_radio_busy; }
  bool send_receipt(NodeId destination, const Receipt& receipt) override {
    return send_datagram({own_id_, destination, true, Segment(receipt)});
  }
  Duration get_segment_interval() const override { return 4ms; }
  Duration get_frame_time() const override { return path_.settings.frame_time; }
  bool is_low_power() const override { return path_.settings.is_low_power; }
  Duration get_receipt_delay() const override { return path_.settings.receipt_delay; }
  std::optional<Instant> get_later_epoch_time() const override {
    return path_.settings.later_epoch_time;
  }

  StaticVector<NodeId, kRouteCapacity> other_pump_ids;
  /// Override PathSettings::route_cost.
  std::map<NodeId, std::uint32_t> route_costs;
  std::set<NodeId> required_pump_ids;
  bool is_radio_busy = false;

 private:
  bool send_datagram(const Datagram& datagram) {
    if (!path_.settings.is_reachable || !path_.settings.has_capacity) return false;
    path_.send_datagram(datagram);
    return true;
  }

  FakePath& path_;
  NodeId own_id_;
};

}  // namespace fieldmesh::test

#pragma once

#include <functional>
#include <map>

#include "client/request.h"
#include "pump/pump_transport.h"
#include "pump/valve_event.h"

namespace fieldmesh::daemon {

/// Bounds how many valves of a pump may be open. A valve counts from the acceptance of an open
/// until its controller has confirmed that it is closed, or must have closed it by itself.
class OpenValveLimit {
 public:
  struct Host {
    std::function<HostClocks()> read_clocks;
    std::function<std::vector<ValveEvent>()> load_valve_events;
    /// Returns a lower bound of the age of a stored time.
    std::function<WallTime::duration(WallTime)> compute_min_age;
  };

  OpenValveLimit(PumpTransport& pump, const PumpStore& store, Host host,
                 std::optional<std::size_t> max_count)
      : pump_(pump), store_(store), host_(std::move(host)), max_count_(max_count) {}

  /// Throws RequestFailure if an open of `controller` would exceed the pump's limit or
  /// `request_max_count`. Call it before each open.
  void check_open(NodeId controller, std::optional<std::uint64_t> request_max_count);
  /// The open `id`, whose commit may yet fail, ends within `lifetime`.
  void record_open(NodeId controller, MessageId id, Duration lifetime);
  /// The method `open_valves`.
  client::Json describe_usage(const client::Request& request);

 private:
  /// On the host's boot clock.
  struct Deadlines {
    /// When the valve is closed at the latest.
    Duration any_open{};
    /// The same, once its last open has replaced the earlier ones.
    Duration last_open{};
    MessageId last_open_id;
  };

  Duration read_uptime() const { return host_.read_clocks().uptime; }
  void load_stored_opens();
  void release_closed_valves();
  /// Requires that no open of `controller` is staged.
  bool has_closed(NodeId controller, const Deadlines& deadlines) const;
  bool is_confirmed_closed(NodeId controller) const;

  PumpTransport& pump_;
  const PumpStore& store_;
  Host host_;
  std::optional<std::size_t> max_count_;
  /// Has each counted valve.
  std::map<NodeId, Deadlines> deadlines_;
  Duration next_release_time_{};
  bool has_loaded_opens_ = false;
};

}  // namespace fieldmesh::daemon

#pragma once

#include <map>

#include "client/request.h"
#include "pump/pump_node.h"
#include "pump_store/sqlite_pump_store.h"

namespace fieldmesh::daemon {

/// Bounds how many valves of a pump may be open. A valve counts from the acceptance of an open
/// until its controller has confirmed that it is closed, or must have closed it by itself.
class OpenValveLimit {
 public:
  OpenValveLimit(PumpNode& node, const SqlitePumpStore& store, std::optional<std::size_t> max_count)
      : node_(node), store_(store), max_count_(max_count) {}

  /// Throws RequestFailure if an open of `controller` would exceed the pump's limit or
  /// `request_max_count`. Call it before each open.
  void check_open(NodeId controller, std::optional<std::uint64_t> request_max_count);
  /// An accepted open ends within `lifetime`.
  void record_open(NodeId controller, Duration lifetime);
  /// The method `open_valves`.
  client::Json describe_usage(const client::Request& request);

 private:
  /// No step of the wall clock changes one.
  struct Deadlines {
    /// When the valve is closed at the latest.
    std::chrono::steady_clock::time_point any_open;
    /// The same, once its last open has replaced the earlier ones.
    std::chrono::steady_clock::time_point last_open;
  };

  void load_stored_opens();
  void release_closed_valves();
  /// Requires that no open of `controller` is staged.
  bool has_closed(NodeId controller, const Deadlines& deadlines) const;
  bool is_confirmed_closed(NodeId controller) const;

  PumpNode& node_;
  const SqlitePumpStore& store_;
  std::optional<std::size_t> max_count_;
  /// Has each counted valve.
  std::map<NodeId, Deadlines> deadlines_;
  std::chrono::steady_clock::time_point next_release_time_;
  bool has_loaded_opens_ = false;
};

}  // namespace fieldmesh::daemon

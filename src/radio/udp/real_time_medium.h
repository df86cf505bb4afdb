// Runs a Medium on the host's monotonic clock and serves its radios to node processes over UDP.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>
#include <chrono>
#include <memory>
#include <vector>

#include "radio/medium.h"

namespace fieldmesh::radio {

/// An event that runs later than this counts as late, and the medium logs a warning.
inline constexpr Duration kLagThreshold = 20ms;

struct RealTimeStatistics {
  std::size_t attached_node_count = 0;
  std::uint64_t received_datagram_count = 0;
  /// Malformed, of another protocol version, or from an id that is not in the field.
  std::uint64_t rejected_datagram_count = 0;
  /// The longest time that a due event, or a datagram in the socket's queue, waited.
  Duration max_lag{};
  /// How often that delay exceeded kLagThreshold.
  std::uint64_t late_count = 0;
};

/// Not thread-safe: use it only on the thread that runs `io_context`.
class RealTimeMedium {
 public:
  /// node_ids[index] is the node at NodeIndex `index` of `links`. Port 0 selects a free port.
  /// Throws std::system_error if `listen_endpoint` cannot be bound.
  RealTimeMedium(asio::io_context& io_context, const asio::ip::udp::endpoint& listen_endpoint,
                 const std::vector<NodeId>& node_ids, LinkTable links,
                 const MediumOptions& options);
  ~RealTimeMedium();

  asio::ip::udp::endpoint get_endpoint() const;
  /// The host time that corresponds to MediumTime 0.
  std::chrono::steady_clock::time_point get_start_time() const;
  /// Advances the medium to the present and returns it, for faults, taps, counters and usage.
  Medium& get_medium();
  RealTimeStatistics get_statistics() const;

  bool is_attached(NodeIndex node) const;
  /// Powers off the radio of a killed process at once. Otherwise that takes a timeout of 5 s.
  void detach_node(NodeIndex node);

 private:
  class Server;
  std::unique_ptr<Server> server_;
};

}  // namespace fieldmesh::radio

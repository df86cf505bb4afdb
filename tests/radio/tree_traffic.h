// Synthetic load without the mesh protocol: readings are relayed along shortest paths to the
// nearest sink, and every node broadcasts periodically.
#pragma once

#include <vector>

#include "radio/medium.h"

namespace fieldmesh::radio {

struct TreeTrafficOptions {
  std::uint32_t node_count = 40'000;
  std::uint32_t sink_count = 12;
  bool is_low_power = false;
  Duration reading_interval = 30s;
  Duration broadcast_interval = 8s;
  std::uint64_t seed = 1;
};

struct TreeTrafficTotals {
  std::uint64_t offered_count = 0;
  std::uint64_t delivered_count = 0;
  std::uint64_t broadcast_count = 0;
  std::uint64_t broadcast_reception_count = 0;
};

/// Returns uniform positions at the density of 40,000 nodes on 600 square kilometres.
LinkTable generate_uniform_field(std::uint32_t node_count, std::uint64_t seed);

class TreeTraffic final : private MediumListener {
 public:
  explicit TreeTraffic(const TreeTrafficOptions& options);

  void run_until(MediumTime end_time);
  Medium& get_medium() { return medium_; }
  const TreeTrafficTotals& get_totals() const { return totals_; }

 private:
  struct Relay {
    std::optional<NodeIndex> parent;
    std::uint32_t backlog_count = 0;
    std::uint32_t acknowledged_count = 0;
    /// How many of this node's frames its parent has received, not counting duplicates.
    std::uint32_t received_count = 0;
    bool has_broadcast = false;
    bool has_request = false;
  };

  void handle_frame_queued(NodeIndex node) override;
  void handle_transmit_result(NodeIndex node, const TransmitResult& result) override;
  void build_tree();
  void start_next_request(NodeIndex node);
  bool is_sampling(NodeIndex node) const;
  PeriodicSchedule get_samples(NodeIndex node) const;

  TreeTrafficOptions options_;
  Medium medium_;
  Random random_;
  std::vector<Relay> relays_;
  MediumTime next_reading_time_{};
  MediumTime next_broadcast_time_{};
  TreeTrafficTotals totals_;
};

}  // namespace fieldmesh::radio

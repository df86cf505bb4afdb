#pragma once

#include <vector>

#include "radio/medium.h"
#include "radio/test_frames.h"

namespace fieldmesh::radio {

/// A small medium whose radios all listen continuously from kStartTime, with a record of the air.
class TestField final : private MediumListener {
 public:
  static constexpr MediumTime kStartTime = 1ms;

  struct TapRecord {
    MediumTime start_time;
    NodeIndex sender;
    std::uint8_t channel;
    FrameType type;
    std::size_t air_bytes;
  };

  explicit TestField(LinkTable links, const MediumOptions& options = {});

  /// Every link is far above the noise.
  static LinkTable make_clique(std::size_t node_count);
  /// Node 0 hears node k at snrs_db[k - 1].
  static LinkTable make_star(const std::vector<float>& snrs_db);

  void run_for(Duration duration) { medium.advance_to(medium.get_time() + duration); }
  /// Stops at the time of the result.
  TransmitResult wait_for_result(NodeIndex node);
  TransmitResult run_request(NodeIndex node, const TransmitRequest& request);
  /// Blocks every link that does not end at node 0, so that no sender defers to another.
  void isolate_senders();
  std::vector<TapRecord> find_records(FrameType type) const;

  Medium medium;
  /// If false, frames stay in the receive queues.
  bool reads_frames = true;
  std::vector<std::vector<QueuedFrame>> frames;
  std::vector<std::vector<TransmitResult>> results;
  std::vector<TapRecord> records;

 private:
  void handle_frame_queued(NodeIndex node) override;
  void handle_transmit_result(NodeIndex node, const TransmitResult& result) override;
};

}  // namespace fieldmesh::radio

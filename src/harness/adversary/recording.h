// The adversary's recording of the whole field, from the cold start.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "core/wire/frame.h"
#include "harness/scenario.h"
#include "host/text.h"

namespace fieldmesh::harness {

/// A uniform sample of a stream of frames, and the stream's latest frame.
class FrameSample {
 public:
  static constexpr std::size_t kCapacity = 32;

  void add_frame(ByteView bytes, radio::Random& random);
  const std::vector<FrameBuffer>& get_frames() const { return frames_; }
  const FrameBuffer& get_latest() const { return latest_; }

 private:
  std::uint64_t frame_count_ = 0;
  std::vector<FrameBuffer> frames_;
  FrameBuffer latest_;
};

/// Keeps every frame that establishes or carries a key. The others, tens of millions at full size,
/// are sampled.
class Recording {
 public:
  using Samples = std::map<std::pair<FrameType, KeyId>, FrameSample>;
  using SamplesByType = std::map<FrameType, FrameSample>;

  /// A node sends over a hundred in a cold start.
  struct KeyFrame {
    ByteView get_bytes() const { return {data, size}; }

    const std::uint8_t* data;
    std::uint32_t size;
    /// Of its sender's previous one.
    std::uint32_t previous_index;
  };

  Recording(NodeIndex node_count, radio::Random random) : random_(random), senders_(node_count) {}

  /// Ignores the retransmission of a key frame, and then returns false.
  bool add_frame(NodeIndex sender, const Frame& frame);

  /// Handshakes and wraps, oldest first.
  const std::deque<KeyFrame>& get_key_frames() const { return key_frames_; }
  /// Newest first.
  std::vector<ByteView> list_key_frames(NodeIndex sender) const;
  const Samples& get_samples() const { return samples_; }
  /// Returns samples of the frames that `source` has sent since the first call for it. Threads may
  /// call it concurrently with each other and with the const methods.
  const SamplesByType& watch_source(NodeId source) {
    const std::scoped_lock lock(watch_mutex_);
    return watched_sources_[source];
  }

 private:
  static constexpr std::uint32_t kNoIndex = UINT32_MAX;

  struct Sender {
    std::uint32_t last_key_frame_index = kNoIndex;
    std::uint32_t last_key_frame_hash = 0;
  };

  radio::Random random_;
  std::vector<Sender> senders_;
  std::deque<KeyFrame> key_frames_;
  /// The bytes of the key frames. No block is reallocated.
  std::vector<ByteVector> blocks_;
  Samples samples_;
  std::mutex watch_mutex_;
  std::unordered_map<NodeId, SamplesByType> watched_sources_;
};

constexpr bool carries_wraps(FrameType type) {
  return type == FrameType::kStatus || type == FrameType::kKeyOffer;
}

}  // namespace fieldmesh::harness

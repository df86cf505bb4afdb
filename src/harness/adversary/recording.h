// The adversary's recording of the whole field, from the cold start.
#pragma once

#include <deque>
#include <map>
#include <unordered_map>
#include <vector>

#include "core/wire/frame.h"
#include "host/text.h"
#include "radio/random.h"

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

  explicit Recording(radio::Random random) : random_(random) {}

  void add_frame(const Frame& frame);

  /// Handshakes and wraps, oldest first.
  const std::deque<ByteVector>& get_key_frames() const { return key_frames_; }
  const std::vector<const ByteVector*>& find_key_frames(NodeId source) {
    return key_frames_by_source_[source];
  }
  const Samples& get_samples() const { return samples_; }
  /// Returns samples of the frames that `source` has sent since the first call for it.
  const SamplesByType& watch_source(NodeId source) { return watched_sources_[source]; }

 private:
  radio::Random random_;
  std::deque<ByteVector> key_frames_;
  std::unordered_map<NodeId, std::vector<const ByteVector*>> key_frames_by_source_;
  Samples samples_;
  std::unordered_map<NodeId, SamplesByType> watched_sources_;
};

constexpr bool carries_wraps(FrameType type) {
  return type == FrameType::kStatus || type == FrameType::kKeyOffer;
}

}  // namespace fieldmesh::harness

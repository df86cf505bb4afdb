#include "harness/adversary/recording.h"

namespace fieldmesh::harness {

void FrameSample::add_frame(ByteView bytes, radio::Random& random) {
  latest_.assign(bytes);
  const std::uint64_t index = random.draw_bits() % ++frame_count_;
  if (frames_.size() < kCapacity) {
    frames_.push_back(latest_);
  } else if (index < kCapacity) {
    frames_[index] = latest_;
  }
}

void Recording::add_frame(const Frame& frame) {
  const FrameHeader& header = frame.header;
  if (is_handshake(header.type) || carries_wraps(header.type)) {
    key_frames_.emplace_back(frame.bytes.begin(), frame.bytes.end());
    key_frames_by_source_[header.source].push_back(&key_frames_.back());
  }
  samples_[{header.type, header.key_id}].add_frame(frame.bytes, random_);
  if (const auto entry = watched_sources_.find(header.source); entry != watched_sources_.end()) {
    entry->second[header.type].add_frame(frame.bytes, random_);
  }
}

}  // namespace fieldmesh::harness

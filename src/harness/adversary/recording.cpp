#include "harness/adversary/recording.h"

#include <utility>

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

bool Recording::add_frame(NodeIndex sender, const Frame& frame) {
  const FrameHeader& header = frame.header;
  if (is_handshake(header.type) || carries_wraps(header.type)) {
    Sender& state = senders_[sender];
    const auto hash =
        static_cast<std::uint32_t>(std::hash<std::string_view>{}(to_string_view(frame.bytes)));
    if (std::exchange(state.last_key_frame_hash, hash) == hash) return false;
    constexpr std::size_t kBlockBytes = 65536;
    if (blocks_.empty() || blocks_.back().size() + frame.bytes.size() > kBlockBytes)
      blocks_.emplace_back().reserve(kBlockBytes);
    ByteVector& block = blocks_.back();
    const auto stored = block.insert(block.end(), frame.bytes.begin(), frame.bytes.end());
    key_frames_.push_back(
        {&*stored, static_cast<std::uint32_t>(frame.bytes.size()), state.last_key_frame_index});
    state.last_key_frame_index = static_cast<std::uint32_t>(key_frames_.size() - 1);
  }
  samples_[{header.type, header.key_id}].add_frame(frame.bytes, random_);
  if (const auto entry = watched_sources_.find(header.source); entry != watched_sources_.end()) {
    entry->second[header.type].add_frame(frame.bytes, random_);
  }
  return true;
}

std::vector<ByteView> Recording::list_key_frames(NodeIndex sender) const {
  std::vector<ByteView> frames;
  for (std::uint32_t index = senders_[sender].last_key_frame_index; index != kNoIndex;
       index = key_frames_[index].previous_index) {
    frames.push_back(key_frames_[index].get_bytes());
  }
  return frames;
}

}  // namespace fieldmesh::harness

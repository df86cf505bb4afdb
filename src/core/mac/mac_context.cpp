#include "core/mac/mac_context.h"

namespace fieldmesh::mac {

void MacContext::set_held(Holder holder, bool is_held) {
  const std::uint8_t bit = to_underlying(holder);
  holder_mask_ = static_cast<std::uint8_t>(is_held ? holder_mask_ | bit : holder_mask_ & ~bit);
  phy.set_held(holder_mask_ != 0);
}

void MacContext::set_attempt_channel(std::optional<std::uint8_t> channel) {
  attempt_channel_ = channel;
  tune_control_channel();
}

void MacContext::set_idle_channel(std::uint8_t channel) {
  idle_channel_ = channel;
  if (!has_attempt()) tune_control_channel();
}

void MacContext::tune_control_channel() {
  if ((holder_mask_ & to_underlying(Holder::kResponder)) == 0)
    phy.tune_channel(get_control_channel());
}

RadioInstant MacContext::send_frame(ByteView bytes, std::uint8_t channel) {
  last_transmission_ = {.start_time = phy.get_time() + profile.turnaround,
                        .end_time = phy.send_frame(bytes, channel),
                        .token = read_token(bytes),
                        .type = FrameType{bytes[0]}};
  return last_transmission_.end_time;
}

RadioInstant MacContext::send_short_frame(const ShortFrame& frame, std::uint8_t channel) {
  short_frame_index_ ^= 1U;
  return send_frame(short_frames_[short_frame_index_] = frame, channel);
}

}  // namespace fieldmesh::mac

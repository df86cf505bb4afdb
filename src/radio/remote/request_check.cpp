#include "radio/remote/request_check.h"

namespace fieldmesh::radio {

std::optional<std::string_view> find_request_error(const TransmitRequest& request) {
  if (request.frames.empty()) return "frames is empty";
  if (std::ranges::any_of(request.frames, &FrameBuffer::empty)) return "a frame has 0 bytes";
  if (request.destination == kNoNode && request.channel == kControlChannel &&
      request.frames.size() > 1) {
    return "a broadcast on channel 0 has more than 1 frame";
  }
  if (request.channel >= kChannelCount) return "channel is not in [0, 15]";
  if (request.fallback_channel >= kChannelCount) return "fallback_channel is not in [0, 15]";
  if (request.start && request.start->interval <= 0us) return "start.interval is not positive";
  if (request.strobe_duration < 0us || request.strobe_duration > kMaxStrobeDuration) {
    return "strobe_duration is not in [0 s, 16 s]";
  }
  return std::nullopt;
}

}  // namespace fieldmesh::radio

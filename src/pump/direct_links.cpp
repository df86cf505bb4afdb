#include "pump/direct_links.h"

#include "pump/summary_limits.h"
#include "pump/summary_messages.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kMaxDirectLinkCount = 4;
/// The introductions and the keepalives of kDirectLinkTime, in each direction.
constexpr std::size_t kFixedSegmentCount = 2 + kDirectLinkTime / kLinkKeepaliveInterval;

}  // namespace

void DirectLinks::request_link(NodeId pump_id) {
  if (!use_times_.contains(pump_id)) request_times_.try_emplace(pump_id, context_.clock.get_time());
}

void DirectLinks::handle_record(NodeId pump_id, NodeId source_id) {
  request_times_.erase(pump_id);
  const Instant now = context_.clock.get_time();
  const auto link = use_times_.find(source_id);
  if (link != use_times_.end() && now < link->second + kDirectLinkTime) link->second = now;
}

Duration DirectLinks::compute_wait(NodeId pump_id, std::size_t record_count) const {
  const std::size_t segment_count =
      2 * (kFixedSegmentCount + record_count / VersionList::kMaxCount);
  const auto hop_count = static_cast<int>(segment_count * context_.network.get_route_cost(pump_id));
  return hop_count * kDirectLinkFrameTimesPerHop * context_.network.get_frame_time();
}

std::vector<NodeId> DirectLinks::update_links(std::size_t record_count) {
  const Instant now = context_.clock.get_time();
  std::erase_if(request_times_,
                [this](const auto& entry) { return context_.is_either_revoked(entry.first); });
  std::erase_if(use_times_, [&](const auto& entry) {
    return context_.is_either_revoked(entry.first) || now >= entry.second + kDirectLinkInterval;
  });
  std::vector<NodeId> ids;
  for (const auto& [id, used_at] : use_times_) {
    if (now < used_at + kDirectLinkTime) ids.push_back(id);
  }
  const auto get_open_time = [&](const auto& request) {
    return std::max(request.second, opened_at_) + compute_wait(request.first, record_count);
  };
  const auto next = std::ranges::min_element(request_times_, {}, get_open_time);
  if (ids.size() < kMaxDirectLinkCount && next != request_times_.end() &&
      now >= get_open_time(*next)) {
    ids.push_back(next->first);
    use_times_[next->first] = opened_at_ = now;
    request_times_.erase(next);
  }
  return ids;
}

}  // namespace fieldmesh

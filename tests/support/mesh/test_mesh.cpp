#include "support/mesh/test_mesh.h"

namespace fieldmesh::test {
namespace {

constexpr Duration kTransmitTime = 1ms;
constexpr int kMaxStepsPerInstant = 1000;

}  // namespace

TestDevice::TestDevice(TestMesh& test_mesh, NodeId node_id)
    : mesh(test_mesh),
      id(node_id),
      identity(
          id == kMeshPumpId || id == kSecondMeshPumpId
              ? mesh.authority.issue_identity(mesh.entropy, id, Role::kPump, kNoNode)
              : mesh.authority.issue_identity(mesh.entropy, id, Role::kController, kMeshPumpId)),
      state_search_(mesh.crypto) {
  reset_platform();
}

void TestDevice::receive_frame(ByteView bytes, std::int8_t snr_db) {
  handle_frame({bytes, snr_db, get_time()});
  timer_at_ = mesh.get_time();
}

Instant TestDevice::get_time() { return mesh.get_time() - boot_time_; }

Platform TestDevice::get_platform() {
  return {*this, mesh.entropy, mesh.crypto, flash, *this, update_platform, &state_search_};
}

void TestDevice::reset_platform() {
  boot_time_ = mesh.get_time().time_since_epoch();
  transmit_at_ = kNever;
}

void TestDevice::start_transmit(const TransmitRequest& request) {
  if (transmit_at_ != kNever) throw std::logic_error("a transmit request is already outstanding");
  request_ = request;
  is_cancelled_ = false;
  transmit_at_ = mesh.get_time() + kTransmitTime;
}

void TestMesh::connect_devices(NodeId first, NodeId second, std::int8_t snr_db) {
  devices_.at(first)->neighbor_snrs_db_[second] = snr_db;
  devices_.at(second)->neighbor_snrs_db_[first] = snr_db;
}

void TestMesh::disconnect_devices(NodeId first, NodeId second) {
  devices_.at(first)->neighbor_snrs_db_.erase(second);
  devices_.at(second)->neighbor_snrs_db_.erase(first);
}

void TestMesh::run_for(Duration duration) {
  const Instant end = now_ + duration;
  for (const auto& [id, device] : devices_)
    device->timer_at_ = now_;  // The test may have called it.
  for (int step_count = 0; step_count < kMaxStepsPerInstant; ++step_count) {
    for (const auto& [id, device] : devices_) {
      if (device->transmit_at_ <= now_) complete_transmit(*device);
    }
    Instant next = kNever;
    for (const auto& [id, device] : devices_) {
      if (device->timer_at_ <= now_) {
        device->timer_at_ = std::min(device->run_timers(), end + 1s) + device->boot_time_;
      }
      next = std::min({next, device->timer_at_, device->transmit_at_});
    }
    if (next > now_) step_count = 0;
    now_ = std::clamp(next, now_, end);
    if (next > end) return;
  }
  throw std::logic_error("run_timers() keeps returning a deadline that has passed");
}

Authority TestMesh::create_authority() {
  // Every mesh draws the same secret, so a fuzzer computes the token chain only once.
  const auto root_secret = entropy.generate_array<RootSecret>();
  static const Authority prototype(root_secret, {});
  return prototype;
}

void TestMesh::complete_transmit(TestDevice& sender) {
  const TransmitRequest& request = sender.request_;
  sender.transmit_at_ = kNever;
  sender.timer_at_ = now_;
  if (sender.is_cancelled_) return sender.handle_transmit_result({TransmitStatus::kCancelled});

  if (sender.on_transmit) sender.on_transmit(request);
  if (request.flow != kControlFlow && sender.neighbor_snrs_db_.contains(request.destination) &&
      devices_.at(request.destination)->is_refusing_flows) {
    return sender.handle_transmit_result({TransmitStatus::kReceiverBusy});
  }
  for (const FrameBuffer& frame : request.frames) {
    sent_frames.push_back(frame);
    const auto parsed = parse_frame(frame);
    if (!parsed) throw std::logic_error("a device sent a malformed frame");
    if (should_drop && should_drop(parsed->header)) continue;
    for (const auto& [id, snr_db] : sender.neighbor_snrs_db_) {
      if (request.destination == kNoNode || request.destination == id) {
        devices_.at(id)->receive_frame(frame, snr_db);
      }
    }
  }
  TransmitResult result{.status = TransmitStatus::kSent, .was_channel_busy = is_channel_busy};
  if (sender.neighbor_snrs_db_.contains(request.destination)) {
    result.acknowledged_count = static_cast<std::uint8_t>(request.frames.size());
    if (truncates_bursts && std::exchange(result.acknowledged_count, 1) > 1)
      result.status = TransmitStatus::kNoAcknowledgement;
    result.transmission_count = result.acknowledged_count;
  } else if (request.destination != kNoNode) {
    result.status = TransmitStatus::kNoAcknowledgement;
  }
  sender.handle_transmit_result(result);
}

ByteVector TestMesh::sign_revocation(NodeId id) {
  return authority.sign_revocation(std::array{id}).value().bytes;
}

std::vector<FrameBuffer> TestMesh::find_sent_frames(FrameType type, NodeId source) const {
  std::vector<FrameBuffer> frames;
  for (const FrameBuffer& bytes : sent_frames) {
    const auto frame = parse_frame(bytes);
    if (frame && frame->header.type == type && frame->header.source == source) {
      frames.push_back(bytes);
    }
  }
  return frames;
}

}  // namespace fieldmesh::test

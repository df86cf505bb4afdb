#include "metered_mesh.h"

namespace fieldmesh::test {
namespace {

constexpr Duration kTransmitTime = 2ms;
constexpr std::int8_t kSnrDb = 20;
/// The least time between two calls of run_timers() without other input.
constexpr Duration kMinTimerInterval = 200us;

}  // namespace

Cost NodeCosts::sum_costs() const {
  Cost total;
  for (const HandlerCost& handler : {construction, frames, transmit_results, timers, sends}) {
    total += handler.cost;
  }
  return total;
}

MeteredDevice::MeteredDevice(const Instant& mesh_time, Entropy& entropy, Crypto& crypto,
                             const Identity& identity)
    : mesh_time_(mesh_time), entropy_(entropy), meter_(crypto), identity_(identity) {
  boot_node();
}

void MeteredDevice::boot_node() {
  boot_time_ = mesh_time_.time_since_epoch();
  request_.reset();
  transmit_time_ = kNever;
  controller_.reset();
  const Platform platform{*this, entropy_, meter_, meter_, *this};
  const MeshSettings settings;
  Observer& observer = *this;
  WallClock& wall_clock = *this;
  run_handler(costs_.construction, {}, [&] {
    if (identity_.is_pump()) {
      pump_ = std::make_unique<PumpNode>(platform, identity_, settings, pump_store_, wall_clock,
                                         observer);
      if (pump_->get_quarantine().has_started_empty()) pump_->get_quarantine().end_quarantine();
    } else {
      controller_ = std::make_unique<ControllerNode>(platform, identity_, settings, observer);
    }
  });
  run_timers();
}

bool MeteredDevice::send_message(NodeId destination) {
  const Bytes<kMaxPayloadBytes> payload{1, 2, 3};
  bool is_accepted = false;
  run_handler(costs_.sends, {},
              [&] { is_accepted = get_node().send_message(destination, payload).has_value(); });
  run_timers();
  return is_accepted;
}

void MeteredDevice::submit_order(ByteView order) {
  run_handler(costs_.sends, {}, [&] {
    if (get_node().submit_order(order) != OrderOutcome::kApplied) __builtin_trap();
  });
  run_timers();
}

void MeteredDevice::run_events() {
  if (transmit_time_ <= mesh_time_) {
    const TransmitResult result =
        is_cancelled_ ? TransmitResult{TransmitStatus::kCancelled} : deliver_frames(*request_);
    request_.reset();
    transmit_time_ = kNever;
    run_handler(costs_.transmit_results, harness::kHandleTransmitResultCost,
                [&] { get_node().handle_transmit_result(result); });
    run_timers();
  } else if (timer_time_ <= mesh_time_) {
    run_timers();
  }
}

WallTime MeteredDevice::get_wall_time() {
  return kEarliestValidWallTime +
         std::chrono::floor<WallTime::duration>(24h + mesh_time_.time_since_epoch());
}

void MeteredDevice::start_transmit(const TransmitRequest& request) {
  request_ = request;
  is_cancelled_ = false;
  transmit_time_ = mesh_time_ + kTransmitTime;
}

void MeteredDevice::run_timers() {
  Instant deadline;
  run_handler(costs_.timers, harness::kRunTimersCost, [&] { deadline = get_node().run_timers(); });
  timer_time_ =
      deadline == kNever ? kNever : std::max(deadline + boot_time_, mesh_time_ + kMinTimerInterval);
}

void MeteredDevice::receive_frame(ByteView bytes) {
  run_handler(costs_.frames, harness::kHandleFrameCost, [&] {
    get_node().handle_frame({bytes, kSnrDb, get_time()});
  });
  run_timers();
}

TransmitResult MeteredDevice::deliver_frames(const TransmitRequest& request) {
  const bool is_broadcast = request.destination == kNoNode;
  TransmitResult result{is_broadcast ? TransmitStatus::kSent : TransmitStatus::kNoAcknowledgement};
  for (MeteredDevice* const neighbor : neighbors) {
    if (!is_broadcast && neighbor->get_id() != request.destination) continue;
    for (const FrameBuffer& frame : request.frames) neighbor->receive_frame(frame);
    const auto frame_count = static_cast<std::uint8_t>(request.frames.size());
    if (!is_broadcast) result = {TransmitStatus::kSent, frame_count, frame_count};
  }
  return result;
}

MeteredDevice& MeteredMesh::add_device(NodeId id, const std::vector<MeteredDevice*>& neighbors) {
  MeteredDevice& device =
      devices_.emplace_back(time_, entropy_, crypto_, authority_.issue_identity(id));
  device.neighbors = neighbors;
  for (MeteredDevice* const neighbor : neighbors) neighbor->neighbors.push_back(&device);
  return device;
}

void MeteredMesh::run_step(Instant end_time) {
  for (const MeteredDevice& device : devices_) {
    end_time = std::min(end_time, device.get_event_time());
  }
  time_ = end_time;
  for (MeteredDevice& device : devices_) device.run_events();
}

void MeteredMesh::run_for(Duration duration) {
  for (const Instant end_time = time_ + duration; time_ < end_time;) run_step(end_time);
}

}  // namespace fieldmesh::test

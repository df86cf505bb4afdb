#include "harness/sim/simulated_node.h"

#include "core/storage/page_map.h"
#include "harness/adversary/candidate_states.h"
#include "harness/lockout_timing.h"
#include "harness/random_streams.h"

namespace fieldmesh::harness {
namespace {

/// The calendar time of every pump at scenario time 0.
constexpr WallTime kWallTimeOrigin = std::chrono::sys_days{std::chrono::year{2030} / 1 / 1};
/// More consecutive past deadlines than this, without any input, mean that the firmware spins.
constexpr int kMaxPastDeadlineCount = 10'000;

}  // namespace

SimulatedNode::SimulatedNode(Region& region, NodeIndex index, LocalIndex local_index)
    : world_(region.get_world()),
      region_(region),
      index_(index),
      local_index_(local_index),
      cpu_(region.get_scheduler(),
           world_.run.get_field().is_pump(index) ? kPumpCosts : kControllerCosts),
      crypto_(region.get_crypto(), cpu_),
      radio_(region.get_medium(), local_index, cpu_),
      firmware_radio_(radio_),
      client_(region, index, cpu_),
      disk_(region.get_scheduler(), cpu_, world_.run.get_field().is_pump(index)),
      random_(create_random(world_.run.get_scenario().seed, RandomStream::kHardware)
                  .derive_stream(index)),
      entropy_(random_.derive_stream(0)),
      drift_ppb_(static_cast<std::int32_t>(random_.draw_below(2 * radio::kMaxDriftPpb + 1)) -
                 radio::kMaxDriftPpb),
      identity_(world_.run.issue_identity(index)) {
  const PastRevocations& past = world_.run.get_past_revocations();
  if (past.get_epoch() != 0) disk_.restore_image({past.get_flash()}, /*tear_seed=*/0);
}

DropCounts SimulatedNode::get_drop_counts() const {
  DropCounts counts = is_running() ? firmware_->get_status().mesh.drop_counts : DropCounts{};
  std::ranges::transform(counts, earlier_drop_counts_, counts.begin(), std::plus{});
  return counts;
}

WallTime SimulatedNode::get_wall_time() {
  return kWallTimeOrigin + std::chrono::floor<WallTime::duration>(cpu_.get_scenario_time());
}

void SimulatedNode::send_offer(const Offer& offer) {
  if (is_paused_) return;
  post_call([this, offer](Node& node) {
    if (pump_) return client_.stage_offer(*pump_, offer);
    client_.send_offer(node, offer);
  });
}

void SimulatedNode::submit_order(const SignedOrder& order) {
  post_call([this, order, time = region_.get_scheduler().get_time()](Node& node) {
    client_.submit_order(node, order, time);
  });
}

void SimulatedNode::submit_update(const SignedUpdate& update) {
  // What a fault keeps from being stored, the node fetches from its neighbours.
  post_call([manifest = update.manifest](Node& node) {
    std::ignore = node.find_updater()->submit_manifest(manifest);
  });
  for (const ChunkMessage& message : list_chunk_messages(update))
    post_call([message](Node& node) { std::ignore = node.find_updater()->submit_chunk(message); });
}

void SimulatedNode::inject_frame(ByteView bytes, std::int8_t snr_db) {
  post_call([this, frame = FrameBuffer(bytes), snr_db](Node& node) {
    node.handle_frame({frame, snr_db, cpu_.get_time()});
  });
}

void SimulatedNode::post_call(std::function<void(Node&)> call) {
  if (!is_running()) return;
  calls_.push_back(std::move(call));
  run_handlers();
}

void SimulatedNode::boot_firmware(DiskMode disk_mode) {
  cut_power();
  replace_disk(disk_mode);
  region_.set_current_node(index_);
  cpu_.power_on(drift_ppb_);
  region_.get_medium().power_on(local_index_, {region_.get_medium().get_time(), drift_ppb_});
  if (world_.adversary.is_stolen(index_)) attach_thief();
  if (disk_.get_operation_count() > 0) restate_revocations();

  disk_.meter_reads([this] { create_firmware(); });
  client_.handle_boot(*firmware_, disk_mode);
  disk_.meter_reads([this] { run_timers(); });
  run_handlers();
}

void SimulatedNode::create_firmware() {
  const Platform platform{cpu_,  entropy_,        crypto_,
                          disk_, firmware_radio_, {&update_flash_, kScenarioBoard}};
  const MeshSettings& settings = world_.run.get_scenario().mesh;
  if (identity_.is_pump()) {
    WallClock& wall_clock = *this;
    pump_ = std::make_unique<PumpNode>(platform, identity_, settings, disk_.get_pump_store(),
                                       wall_clock, client_);
    FarmRecords records{.provisioned_pumps = list_field_pumps(world_.run.get_field())};
    pump_->get_summary_exchange().set_listed_pumps(records.provisioned_pumps);
    for (const NodeIndex pump : world_.run.get_field().get_pumps())
      records.pump_ids.insert(world_.run.get_field().get_id(pump));
    pump_->get_summary_exchange().set_site_list({}, {}, records.pump_ids);
    // The operator confirms the pumps of a new farm.
    if (std::exchange(has_booted_, true)) {
      pump_->get_quarantine().start_quarantine(/*is_restored=*/false, std::move(records));
    } else {
      pump_->get_quarantine().end_quarantine();
    }
    firmware_ = pump_.get();
  } else {
    firmware_ =
        &controller_.emplace(platform, identity_, settings, client_, HighWaterMark{}, nullptr,
                             HostMeshMemory{region_.get_mesh_tables(local_index_)});
    const FieldNode& site = world_.run.get_field().get_node(index_);
    controller_->set_solar(site.is_solar);
    controller_->set_battery_percent(
        static_cast<std::uint8_t>(100 * site.remaining_charge_fraction));
  }
}

void SimulatedNode::replace_disk(DiskMode disk_mode) {
  if (disk_mode == DiskMode::kKeep) return;
  if (disk_mode == DiskMode::kCorrupt) return disk_.corrupt_flash(random_);
  Snapshot contents = disk_mode == DiskMode::kSnapshot && snapshot_ ? *snapshot_ : Snapshot{};
  if (disk_mode == DiskMode::kSnapshot && !snapshot_)
    contents.image.flash = world_.run.get_past_revocations().get_outdated_flash();
  disk_.restore_image(std::move(contents.image), random_.draw_bits());
  update_flash_.restore_contents(std::move(contents.update_contents));
  client_.set_inbox_cursor(contents.inbox_cursor);
}

/// An order may have become durable in a power loss that hid its on_revocation() events.
void SimulatedNode::restate_revocations() {
  DiskImage image = disk_.capture_image();
  PageMap pages(image.flash);
  NullObserver observer;
  const RevocationLog log(pages, region_.get_crypto(), identity_.root_key, observer);
  for (auto id = log.find_next_revoked(kNoNode); id; id = log.find_next_revoked(*id)) {
    if (!world_.run.get_past_revocations().contains_id(*id)) client_.on_revocation(*id);
  }
}

void SimulatedNode::cut_power() {
  if (!is_running()) return;
  earlier_drop_counts_ = get_drop_counts();
  firmware_ = nullptr;
  pump_.reset();
  controller_.reset();
  firmware_radio_.set_target(radio_);
  thief_.reset();
  calls_.clear();
  transmit_result_.reset();
  is_paused_ = false;
  is_waiting_for_cpu_ = false;
  region_.get_timers().set_deadline(local_index_, kMaxTime);
  region_.power_off_radio(local_index_);
  radio_.end_request();
  end_traced_request();
  cpu_.power_off();
  disk_.restore_image(disk_.capture_image(), random_.draw_bits());
  update_flash_.cut_power();
  client_.handle_power_loss();
}

void SimulatedNode::schedule_power_loss(std::uint64_t skipped_count) {
  if (!region_.is_whole_field()) {
    throw std::logic_error("schedule_power_loss() needs a field that is not divided into regions");
  }
  disk_.interrupt_operation(skipped_count, [this] { cut_power(); });
}

void SimulatedNode::take_snapshot() {
  snapshot_ = std::make_unique<Snapshot>(Snapshot{disk_.capture_image(), client_.get_inbox_cursor(),
                                                  update_flash_.get_synced_contents()});
}

void SimulatedNode::set_paused(bool is_paused) {
  is_paused_ = is_paused && is_running();
  run_handlers();
}

void SimulatedNode::surrender_to_thief() {
  DiskImage image = disk_.capture_image();
  image.flash.cycle_power(random_.draw_bits());
  world_.adversary.read_flash(index_, image.flash);
  if (!is_running()) return;
  if (!thief_) attach_thief();
  deadline_ = region_.get_scheduler().get_time();
  run_handlers();
}

void SimulatedNode::attach_thief() {
  thief_ = std::make_unique<Thief>(
      region_.get_adversary(), index_,
      ThiefHardware{cpu_, radio_,
                    [this](bool is_promiscuous) { radio_.set_promiscuous(is_promiscuous); },
                    radio_.has_outstanding_request()});
  firmware_radio_.set_target(*thief_);
}

void SimulatedNode::handle_transmit_result(const TransmitResult& result) {
  end_traced_request();
  transmit_result_ = result;
  run_handlers();
}

void SimulatedNode::run_handlers() {
  if (!is_running() || is_paused_ || is_waiting_for_cpu_) return;
  region_.set_current_node(index_);
  const ScenarioTime now = region_.get_scheduler().get_time();
  bool is_input_waiting = has_input();
  while (cpu_.is_idle() && (is_input_waiting || deadline_ <= now)) {
    disk_.meter_reads([&] {
      if (is_input_waiting) handle_input();
      run_timers();
    });
    if (NodeTrace* trace = cpu_.get_trace()) trace->set_cause({});
    past_deadline_count_ = !is_input_waiting && deadline_ <= now ? past_deadline_count_ + 1 : 0;
    if (past_deadline_count_ == kMaxPastDeadlineCount) {
      throw std::logic_error(
          fmt::format("run_timers() of node {} keeps returning a past deadline at {} s",
                      identity_.get_id(), to_seconds(now)));
    }
    is_input_waiting = has_input();
  }
  if (!is_input_waiting) {
    return region_.get_timers().set_deadline(local_index_,
                                             std::max(deadline_, cpu_.get_scenario_time()));
  }
  is_waiting_for_cpu_ = true;
  cpu_.defer_effect([this] {
    is_waiting_for_cpu_ = false;
    run_handlers();
  });
}

void SimulatedNode::prefetch_state() const {
  prefetch_range(std::span(reinterpret_cast<const std::byte*>(this),
                           reinterpret_cast<const std::byte*>(&disk_) + kCacheLineBytes));
}

bool SimulatedNode::has_input() const {
  return transmit_result_ || !calls_.empty() ||
         !region_.get_medium().get_queued_frames(local_index_).empty();
}

void SimulatedNode::handle_input() {
  if (const auto result = std::exchange(transmit_result_, std::nullopt)) {
    radio_.end_request();
    if (thief_) return thief_->handle_transmit_result(*firmware_, *result);
    cpu_.charge_computation(kHandleTransmitResultCost);
    firmware_->handle_transmit_result(*result);
  } else if (!calls_.empty() &&
             (!was_call_last_ || region_.get_medium().get_queued_frames(local_index_).empty())) {
    was_call_last_ = true;
    calls_.front()(*firmware_);
    calls_.pop_front();
  } else {
    was_call_last_ = false;
    handle_frame(region_.get_medium().pop_frame(local_index_)->get_view());
  }
}

void SimulatedNode::handle_frame(const ReceivedFrame& frame) {
  if (world_.should_drop) {
    const auto parsed = parse_frame(frame.bytes);
    if (parsed && world_.should_drop(identity_.get_id(), *parsed)) return;
  }
  if (NodeTrace* trace = cpu_.get_trace()) trace_frame(*trace, frame);
  if (thief_) return thief_->handle_frame(*firmware_, frame);
  cpu_.charge_computation(kHandleFrameCost);
  firmware_->handle_frame(frame);
}

void SimulatedNode::trace_frame(NodeTrace& trace, const ReceivedFrame& frame) const {
  const auto parsed = parse_frame(frame.bytes);
  if (!parsed) return;
  const ScenarioTime start_time = cpu_.to_scenario_time(frame.received_at);
  const Duration airtime =
      world_.run.get_scenario().mesh.profile.get_airtime(frame.bytes.size() + kChecksumBytes);
  trace.set_cause({parsed->header.source, start_time, start_time + airtime});
  const FrameType type = parsed->header.type;
  if (type == FrameType::kOrderBroadcast || type == FrameType::kOrderChunk)
    trace.record_first_event(TraceEvent::Type::kOrderHeard, cpu_.get_scenario_time());
}

void SimulatedNode::end_traced_request() const {
  if (NodeTrace* trace = cpu_.get_trace()) trace->record_request_end(cpu_.get_event_time());
}

void SimulatedNode::run_timers() {
  if (disk_.take_order_write_flag()) client_.report_state(*firmware_);
  client_.read_inbox(*firmware_);
  // A thief may have a faster processor.
  if (!thief_) cpu_.charge_computation(kRunTimersCost);
  Instant deadline = thief_ ? thief_->run_timers(*firmware_) : firmware_->run_timers();
  if (controller_ && deadline > cpu_.get_time() && deadline != kNever) {
    deadline = radio::round_up_to_tick(deadline);
  }
  deadline_ = cpu_.to_scenario_time(deadline);
  client_.read_inbox(*firmware_);
}

}  // namespace fieldmesh::harness

#include "harness/sim/region.h"

#include "harness/sim/simulated_node.h"

namespace fieldmesh::harness {
namespace {

/// False for calls, announcements and link acknowledgements, which are most of all frames.
bool needs_audit(ByteView bytes) {
  if (FrameType{bytes[0]} == FrameType::kPreamble) return false;
  return bytes.size() > mac::ShortFrame::capacity() || parse_frame(bytes);
}

}  // namespace

Region::Region(World& world, const radio::LinkTable& links, const radio::MediumOptions& options,
               RegionLayout layout)
    : world_(world),
      layout_(std::move(layout)),
      is_whole_field_(layout_.own_count == links.get_node_count()),
      mirrors_(layout_.own_count),
      is_mirrored_(layout_.own_count),
      step_duration_(world.run.get_scenario().mesh.profile.turnaround),
      medium_(links.select_nodes(layout_.nodes, layout_.own_count), options, *this),
      audit_tap_([&world](const radio::Transmission& transmission) {
        world.audit.check_transmission(world.start_time + transmission.start_time, transmission);
        world.adversary.record_transmission(transmission);
      }),
      seal_recorder_(memoizing_crypto_,
                     [this](const SealFingerprint& fingerprint) {
                       reports_->add_seal({scheduler_.get_time(), current_node_, fingerprint});
                     }),
      mesh_memories_(layout_.own_count),
      scheduler_(world.start_time),
      timers_(layout_.own_count),
      halo_frames_(layout_.nodes.size() - layout_.own_count),
      clock_(world.start_time) {
  for (LocalIndex node = 0; node < layout_.nodes.size(); ++node) {
    local_indices_[layout_.nodes[node]] = node;
  }
  medium_.add_tap([this](const radio::Transmission& transmission) {
    if (needs_audit(transmission.bytes)) report_transmission(transmission, audit_tap_);
  });
  medium_.set_signal_exporter([this](const radio::Signal& signal) {
    if (is_mirrored_[signal.sender]) export_signal(signal);
  });
}

Region::~Region() = default;

void Region::create_nodes(std::span<SimulatedNode*> field_nodes) {
  nodes_ = decltype(nodes_)(layout_.own_count);
  for (LocalIndex node = 0; node < nodes_.size(); ++node) {
    const NodeIndex index = layout_.nodes[node] - layout_.first_index;
    field_nodes[index] = &nodes_[node].emplace(*this, index, node);
    nodes_[node]->boot_firmware();
  }
  const auto controller = std::ranges::find_if(
      nodes_, [](const NodeSlot& node) { return !node->get_identity().is_pump(); });
  if (controller != nodes_.end())
    firmware_prefetcher_ = MemberPrefetcher((*controller)->get_controller_memory());
}

void Region::start_batch() {
  clock_ = scheduler_.get_time();  // A step or an offer may have added events at this time.
  reports_.swap(previous_reports_);
}

TaskStatus Region::advance_towards(ScenarioTime limit) {
  ScenarioTime next_clock = limit + 1us;
  if (!neighbors_.empty()) {
    const ScenarioTime clock = clock_.load(std::memory_order_relaxed);
    const ScenarioTime step_start = clock - (clock - world_.start_time) % step_duration_;
    for (const Region* neighbor : neighbors_) {
      if (neighbor->clock_.load() < step_start) return TaskStatus::kBlocked;
    }
    next_clock = std::min(next_clock, step_start + step_duration_);
    import_signals(next_clock - world_.start_time);
  }
  run_traffic(next_clock - 1us);
  clock_.store(next_clock, std::memory_order_release);
  return next_clock > limit ? TaskStatus::kFinished : TaskStatus::kAdvanced;
}

void Region::run_traffic(ScenarioTime limit) {
  for (; !offers_.empty() && offers_.front().second.time <= limit; offers_.pop_front()) {
    const auto& [node, offer] = offers_.front();
    run_events(offer.time);
    node->send_offer(offer);
  }
  run_events(limit);
}

void Region::run_events(ScenarioTime limit) {
  const ScenarioTime start_time = world_.start_time;
  while (true) {
    const ScenarioTime node_time =
        std::min(scheduler_.get_next_effect_time(), timers_.get_earliest_deadline());
    const radio::MediumTime medium_time = medium_.get_next_event_time();
    const ScenarioTime event_time =
        medium_time == radio::kMaxTime ? node_time : std::min(node_time, start_time + medium_time);
    // The medium's listener may schedule effects, so the medium advances one instant at a time.
    const ScenarioTime now = std::min(event_time, limit);
    scheduler_.set_time(now);
    medium_.advance_to(now - start_time);
    if (event_time > limit) return;

    if (scheduler_.get_next_effect_time() <= now) {
      const DeferredEffect effect = scheduler_.pop_effect();
      effect.cpu->apply_effect(effect);
    } else if (timers_.get_earliest_deadline() <= now) {
      run_earliest_timer();
    }
  }
}

void Region::run_earliest_timer() {
  const LocalIndex node = timers_.get_earliest_node();
  timers_.set_deadline(node, kMaxTime);
  const LocalIndex next_node = timers_.get_earliest_node();
  medium_.prefetch_radio(next_node);
  prefetch_node(next_node);
  nodes_[node]->run_handlers();
}

void Region::subscribe_to_signals(Region& source) {
  SignalQueue* queue = nullptr;
  for (auto node = static_cast<LocalIndex>(layout_.own_count); node < layout_.nodes.size();
       ++node) {
    const auto entry = source.local_indices_.find(layout_.nodes[node]);
    if (entry == source.local_indices_.end() || entry->second >= source.layout_.own_count) continue;
    if (queue == nullptr)
      queue = import_queues_.emplace_back(std::make_unique<SignalQueue>()).get();
    source.mirrors_[entry->second].push_back({this, queue, node});
    source.is_mirrored_[entry->second] = true;
  }
  if (queue == nullptr) return;
  add_neighbor(source);
  source.add_neighbor(*this);  // It must not overwrite a bucket that this region has yet to read.
}

void Region::add_neighbor(const Region& neighbor) {
  if (std::ranges::count(neighbors_, &neighbor) == 0) neighbors_.push_back(&neighbor);
}

void Region::export_signal(radio::Signal signal) {
  const std::int64_t step_index = signal.start_time / step_duration_;
  for (const Mirror& mirror : mirrors_[signal.sender]) {
    signal.sender = mirror.node;
    mirror.queue->add_signal(step_index, signal);
  }
}

void Region::import_signals(radio::MediumTime end_time) {
  const radio::MediumTime begin_time = std::exchange(imported_until_, end_time);
  const std::int64_t step_index = (end_time - 1us) / step_duration_;
  for (const auto& queue : import_queues_) queue->prefetch_bucket(step_index);
  for (const auto& queue : import_queues_) queue->prefetch_signals(step_index);
  for (const auto& queue : import_queues_) {
    queue->visit_signals(step_index, [&](radio::Signal signal) {
      if (signal.start_time < begin_time || signal.start_time >= end_time) return;
      if (medium_.try_import_interference(signal)) return;
      HaloFrames& frames = halo_frames_[signal.sender - layout_.own_count];
      FrameBuffer& frame = frames.buffers[frames.count++ % frames.buffers.size()];
      frame.assign(signal.frame.bytes);
      signal.frame.bytes = frame;
      medium_.import_signal(signal);
    });
  }
}

void Region::power_off_radio(LocalIndex node) {
  medium_.power_off(node);
  for (const Mirror& mirror : mirrors_[node]) {
    mirror.queue->cancel_signals(mirror.node);
    mirror.region->medium_.power_off(mirror.node);
  }
}

void Region::apply_step_to_medium(const Step& step) {
  Step local_step{static_cast<const ActionSettings&>(step)};
  for (const NodeIndex node : step.nodes) {
    if (local_indices_.contains(node)) local_step.nodes.push_back(local_indices_[node]);
  }
  for (const auto& [sender, receiver] : step.links) {
    if (local_indices_.contains(sender) && local_indices_.contains(receiver)) {
      local_step.links.emplace_back(local_indices_[sender], local_indices_[receiver]);
    }
  }
  harness::apply_step_to_medium(local_step, medium_);
}

void Region::trace_transmissions() {
  medium_.add_tap([this](const radio::Transmission& transmission) {
    NodeTrace* trace = nodes_[transmission.sender]->get_cpu().get_trace();
    if (trace == nullptr) return;
    trace->record_transmission(world_.start_time + transmission.start_time,
                               world_.run.get_scenario().mesh.profile.get_airtime(
                                   transmission.bytes.size() + kChecksumBytes));
  });
}

void Region::add_tap(const radio::Tap& tap) {
  medium_.add_tap([this, &tap](const radio::Transmission& transmission) {
    report_transmission(transmission, tap);
  });
}

void Region::report_transmission(const radio::Transmission& transmission, const radio::Tap& tap) {
  submit_report([&tap, start_time = transmission.start_time,
                 sender = layout_.nodes[transmission.sender] - layout_.first_index,
                 channel = transmission.channel,
                 bytes = FrameBuffer(transmission.bytes)](ScenarioTime /*time*/) {
    tap({start_time, sender, channel, bytes});
  });
}

void Region::handle_frame_queued(LocalIndex node) { nodes_[node]->run_handlers(); }

void Region::handle_transmit_result(LocalIndex node, const TransmitResult& result) {
  nodes_[node]->handle_transmit_result(result);
}

void Region::prefetch_node(LocalIndex node) {
  if (node >= layout_.own_count) return;
  timers_.prefetch_node(node);
  nodes_[node]->prefetch_state();
  firmware_prefetcher_.prefetch_members(nodes_[node]->get_controller_memory());
}

}  // namespace fieldmesh::harness

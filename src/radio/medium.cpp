#include "radio/medium.h"

#include <fmt/format.h>

#include <stdexcept>

#include "radio/coprocessor.h"
#include "radio/prefetch.h"

namespace fieldmesh::radio {
namespace {

// LinkTable derives its streams from the same seed, with keys that are below these.
constexpr std::uint64_t kChannelStreamKey = UINT64_MAX;
constexpr std::uint64_t kCoprocessorStreamKey = UINT64_MAX - 1;

static_assert(FrameBuffer::capacity() + kChecksumBytes == kMaxAirFrameBytes);

}  // namespace

void check_request(const TransmitRequest& request, bool has_outstanding_request) {
  const std::optional<std::string_view> error =
      has_outstanding_request ? "another request is outstanding" : find_request_error(request);
  if (error) throw std::invalid_argument(fmt::format("invalid transmit request: {}", *error));
}

struct Medium::State {
  Environment environment;
  MediumListener& listener;
  /// Always engaged; optional allows a contiguous array of a type that cannot be moved.
  std::vector<std::optional<Coprocessor>> radios{
      environment.channel.get_topology().get_link_table().get_node_count()};

  Coprocessor& get_powered_radio(NodeIndex node) {
    if (!radios[node]->is_powered()) {
      throw std::invalid_argument(fmt::format("the radio at index {} is powered off", node));
    }
    return *radios[node];
  }

  Receiver& get_powered_receiver(NodeIndex node) {
    return get_powered_radio(node).get_transceiver().get_receiver();
  }

  void prefetch_radio(NodeIndex node) const {
    prefetch_object(radios[node]);
    environment.channel.prefetch_node(node);
  }

  /// A pipeline: each stage reads only what the previous one loaded during the previous event.
  void prefetch_events() {
    const auto [first, second, third] = environment.events.predict_events();
    const Channel& channel = environment.channel;
    // The sender of a frame has just prepared it, and is still in the cache.
    if (third.kind >= EventKind::kFirstTimer) prefetch_radio(third.node);
    if (second.kind == EventKind::kFrameStart) channel.prefetch_links(second.node);
    if (first.kind == EventKind::kFrameStart) channel.prefetch_receivers(first.node);
    if (second.kind == EventKind::kFrameEnd)
      prefetch_range(channel.get_decoding_links(second.node));
    if (first.kind == EventKind::kFrameEnd) prefetch_decoders(first.node);
  }

  void prefetch_decoders(NodeIndex sender) {
    const FrameKind kind = radios[sender]->get_transceiver().get_signal().frame.kind;
    for (const PowerLink& link : environment.channel.get_decoding_links(sender)) {
      prefetch_object(radios[link.receiver]);
      prefetch_object(environment.channel.get_receiver(link.receiver));
      if (kind == FrameKind::kUnicast) listener.prefetch_node(link.receiver);
    }
    if (kind == FrameKind::kBroadcast || kind == FrameKind::kUnicast)
      listener.prefetch_node(sender);
  }

  /// A third of the radios that lock on to a broadcast lose it, so this waits for the outcomes.
  void prefetch_broadcast_receivers() {
    for (const Notification& entry : environment.notifications) listener.prefetch_node(entry.node);
  }

  /// Samples cause no events, except for the radios that interference can extend them for.
  void schedule_sensing(NodeIndex node) {
    if (!radios[node]->is_powered()) return;
    radios[node]->get_transceiver().schedule_event(
        EventKind::kInterference,
        environment.channel.find_next_sensing_time(node, environment.now));
  }

  void run_event(const Event& event) {
    prefetch_events();
    environment.now = event.time;
    Coprocessor& radio = *radios[event.node];
    if (!radio.get_transceiver().take_due_timer(event.kind)) return;
    radio.handle_timer(event.kind);
    const Signal& signal = radio.get_transceiver().get_signal();
    if (event.kind == EventKind::kFrameStart) {
      const bool has_decoders = !environment.channel.start_signal(signal).empty();
      for (const NodeIndex node : environment.channel.get_carrier_receivers()) {
        radios[node]->get_mac().handle_carrier();
      }
      // Most strobes reach only sleeping radios, and then need no second event.
      if (!has_decoders) return;
      radio.get_transceiver().schedule_event(EventKind::kFrameEnd, signal.end_time);
    } else if (event.kind == EventKind::kFrameEnd) {
      for (const PowerLink& link : environment.channel.end_signal(signal)) {
        radios[link.receiver]->handle_signal_end(signal, link);
      }
      if (signal.frame.kind == FrameKind::kBroadcast) prefetch_broadcast_receivers();
    } else if (event.kind == EventKind::kInterference) {
      if (environment.channel.sense_interference(event.node, event.time))
        radio.get_mac().handle_carrier();
      schedule_sensing(event.node);
    }
  }

  /// Runs between events, so that the listener's commands find every radio in a consistent state.
  void notify_listener() {
    while (!environment.notifications.empty()) {
      const Notification notification = environment.notifications.front();
      environment.notifications.pop_front();
      if (notification.result) {
        listener.handle_transmit_result(notification.node, *notification.result);
      } else {
        listener.handle_frame_queued(notification.node);
      }
    }
  }
};

Medium::Medium(LinkTable links, const MediumOptions& options, MediumListener& listener)
    : state_(new State{{.profile = options.profile,
                        .channel = Channel(std::move(links), options.profile, options.loss,
                                           Random(options.seed).derive_stream(kChannelStreamKey)),
                        .random = Random(options.seed).derive_stream(kCoprocessorStreamKey)},
                       listener}) {
  state_->environment.random = derive_local_stream(state_->environment.random, get_link_table());
  for (NodeIndex node = 0; node < get_link_table().get_node_count(); ++node) {
    state_->radios[node].emplace(state_->environment, node);
  }
}

Medium::~Medium() = default;

MediumTime Medium::get_time() const { return state_->environment.now; }

MediumTime Medium::get_next_event_time() const {
  return state_->environment.events.get_next_time();
}

void Medium::advance_to(MediumTime time) {
  Environment& environment = state_->environment;
  while (environment.events.get_next_time() <= std::min(time, kMaxTime - 1us)) {
    state_->run_event(environment.events.pop_event());
    state_->notify_listener();
  }
  environment.now = std::max(environment.now, time);
}

void Medium::power_on(NodeIndex node, LocalClock clock) {
  state_->radios[node]->power_on(clock);
  state_->schedule_sensing(node);
}

void Medium::power_off(NodeIndex node) { state_->radios[node]->power_off(); }

void Medium::set_clock(NodeIndex node, LocalClock clock) {
  state_->get_powered_receiver(node).set_clock(get_time(), clock);
}

void Medium::configure_listening(NodeIndex node, const ListenSettings& settings) {
  state_->get_powered_radio(node).get_mac().configure_listening(settings);
}

void Medium::start_transmit(NodeIndex node, const TransmitRequest& request) {
  Coprocessor& radio = state_->get_powered_radio(node);
  check_request(request, radio.has_request());
  radio.start_transmit(request);
}

void Medium::cancel_transmit(NodeIndex node) { state_->radios[node]->get_mac().cancel_transmit(); }

std::span<const QueuedFrame> Medium::get_queued_frames(NodeIndex node) const {
  return state_->radios[node]->get_queued_frames();
}

std::optional<QueuedFrame> Medium::pop_frame(NodeIndex node) {
  return state_->radios[node]->pop_frame();
}

void Medium::set_promiscuous(NodeIndex node, bool is_promiscuous) {
  state_->get_powered_receiver(node).get_state().is_promiscuous = is_promiscuous;
}

void Medium::prefetch_radio(NodeIndex node) const { state_->prefetch_radio(node); }

void Medium::set_signal_exporter(SignalExporter exporter) {
  state_->environment.export_signal = std::move(exporter);
}

void Medium::import_signal(const Signal& signal) {
  state_->radios[signal.sender]->get_transceiver().schedule_signal(signal);
}

bool Medium::try_import_interference(const Signal& signal) {
  return state_->environment.channel.try_add_interferer(signal, get_time());
}

void Medium::add_partition(std::span<const NodeIndex> nodes) {
  state_->environment.channel.get_topology().add_partition(nodes);
}

void Medium::heal_partitions() { state_->environment.channel.get_topology().heal_partitions(); }

void Medium::set_link_blocked(NodeIndex sender, NodeIndex receiver, bool is_blocked) {
  state_->environment.channel.get_topology().set_link_blocked(sender, receiver, is_blocked);
}

void Medium::set_loss(double loss) { state_->environment.channel.get_bursty_loss().set_loss(loss); }

void Medium::set_loss(double loss, std::span<const NodeIndex> nodes) {
  state_->environment.channel.get_bursty_loss().set_loss(loss, nodes);
}

void Medium::move_node(NodeIndex node, Position position) {
  state_->environment.channel.get_topology().move_node(node, position);
  state_->schedule_sensing(node);
}

void Medium::add_interference(const Interference& interference) {
  state_->environment.channel.get_interference().add_interference(interference);
  for (NodeIndex node = 0; node < state_->radios.size(); ++node) state_->schedule_sensing(node);
}

void Medium::stop_interference() { state_->environment.channel.get_interference().clear(); }

void Medium::add_tap(Tap tap) { state_->environment.taps.push_back(std::move(tap)); }

const LinkTable& Medium::get_link_table() const {
  return state_->environment.channel.get_topology().get_link_table();
}

const MediumCounters& Medium::get_counters() const { return state_->environment.counters; }

RadioUsage Medium::get_usage(NodeIndex node) const { return state_->radios[node]->compute_usage(); }

}  // namespace fieldmesh::radio

// The channel and every node's radio co-processor, as one deterministic discrete-event model.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "core/mac/receive_queue.h"
#include "core/platform/radio.h"
#include "radio/interference.h"
#include "radio/link_table.h"
#include "radio/local_clock.h"
#include "radio/observation.h"
#include "radio/remote/request_check.h"
#include "radio/signal.h"

namespace fieldmesh::radio {

struct MediumOptions {
  RadioProfile profile = kGfsk2m;
  /// The share of the time, from 0 to 1, that each link spends in its bad state.
  double loss = 0;
  std::uint64_t seed = 0;
};

/// Throws std::invalid_argument with the reason of find_request_error(), or if
/// `has_outstanding_request` is true.
void check_request(const TransmitRequest& request, bool has_outstanding_request);

/// Called only from Medium::advance_to(), with Medium::get_time() at the time of the event. A
/// handler may call every method of the medium except advance_to().
class MediumListener {
 public:
  /// One frame was appended to the node's receive queue, and stays there until pop_frame().
  virtual void handle_frame_queued(NodeIndex node) = 0;
  virtual void handle_transmit_result(NodeIndex node, const TransmitResult& result) = 0;
  /// A hint that one of the handlers above is likely to be called for `node` soon.
  virtual void prefetch_node(NodeIndex /*node*/) {}

 protected:
  ~MediumListener() = default;
};

/// Time starts at 0 with every radio powered off. Every command takes effect at get_time().
///
/// A receiver filters on the bytes of a frame: it takes a frame whose header has a destination
/// only if that is its address, and treats bytes that have no valid header as a broadcast.
class Medium {
 public:
  Medium(LinkTable links, const MediumOptions& options, MediumListener& listener);
  ~Medium();

  // ---- Time ----

  MediumTime get_time() const;
  /// No listener call happens before the returned time, which is kMaxTime if nothing is pending.
  MediumTime get_next_event_time() const;
  /// Runs the events up to and including `time`. An earlier `time` than get_time() does nothing.
  void advance_to(MediumTime time);

  // ---- One node's radio ----

  /// Resets the radio, which sleeps until configure_listening(). Every Instant that it takes or
  /// reports is on `clock`.
  void power_on(NodeIndex node, LocalClock clock);
  /// Truncates a frame in the air, and discards the receive queue and the request with no result.
  void power_off(NodeIndex node);
  /// Steps the clock of a powered radio.
  void set_clock(NodeIndex node, LocalClock clock);

  /// The methods of Radio, for a powered node. start_transmit() calls check_request().
  void configure_listening(NodeIndex node, const ListenSettings& settings);
  void start_transmit(NodeIndex node, const TransmitRequest& request);
  void cancel_transmit(NodeIndex node);

  /// Oldest first. While it holds kReceiveQueueCapacity frames, the radio acknowledges nothing.
  std::span<const QueuedFrame> get_queued_frames(NodeIndex node) const;
  std::optional<QueuedFrame> pop_frame(NodeIndex node);

  /// A promiscuous radio answers strobes, and acknowledges and queues frames, for every address.
  /// power_on() clears the setting.
  void set_promiscuous(NodeIndex node, bool is_promiscuous);
  /// A hint that a method will soon be called for `node`.
  void prefetch_radio(NodeIndex node) const;

  // ---- A field that is divided among several media ----

  void set_signal_exporter(SignalExporter exporter);
  /// Transmits a signal of another medium, without counting or tapping it. Its sender is powered
  /// off here, it starts after get_time(), and its bytes stay valid until its end.
  void import_signal(const Signal& signal);
  /// Replaces import_signal(), without events or bytes, if no receiver here can lock on to the
  /// signal. Otherwise returns false. No fault may be applied before the signal's start.
  [[nodiscard]] bool try_import_interference(const Signal& signal);

  // ---- Faults ----

  /// No signal passes between `nodes` and the others. Partitions accumulate.
  void add_partition(std::span<const NodeIndex> nodes);
  void heal_partitions();
  /// Blocks or unblocks one direction of a link, independently of partitions.
  void set_link_blocked(NodeIndex sender, NodeIndex receiver, bool is_blocked);
  /// Sets the bursty loss of every link.
  void set_loss(double loss);
  /// Sets the bursty loss of every link that has an end in `nodes`.
  void set_loss(double loss, std::span<const NodeIndex> nodes);
  void move_node(NodeIndex node, Position position);
  /// Interference accumulates.
  void add_interference(const Interference& interference);
  void stop_interference();

  // ---- Observation ----

  void add_tap(Tap tap);
  const LinkTable& get_link_table() const;
  const MediumCounters& get_counters() const;
  /// Totals from time 0 to get_time().
  RadioUsage get_usage(NodeIndex node) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace fieldmesh::radio

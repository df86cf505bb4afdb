// The layer between the channel and the two state machines of one co-processor.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "radio/channel.h"
#include "radio/event_queue.h"
#include "radio/observation.h"

namespace fieldmesh::radio {

/// How often one frame is sent during one visit to a data channel.
inline constexpr int kMaxTransmissionsPerVisit = 8;

/// How long a radio listens on either side of the expected start of a frame. It covers the
/// relative drift of two clocks over a countdown of 125 ms.
inline constexpr Duration kGuardTime = 10us;

/// A call of MediumListener that is due: a transmit result, or else a queued frame.
struct Notification {
  NodeIndex node;
  std::optional<TransmitResult> result;
};

/// What all radios of one medium share.
struct Environment {
  RadioProfile profile;
  Channel channel;
  Random random;
  MediumTime now{};
  EventQueue events;
  MediumCounters counters;
  std::vector<Tap> taps;
  SignalExporter export_signal;
  std::deque<Notification> notifications;
};

/// One radio's timers, transmitter and receiver.
class Transceiver {
 public:
  /// Who keeps the radio awake.
  enum class Holder : std::uint8_t { kInitiator, kResponder };

  Transceiver(Environment& environment, NodeIndex node);

  MediumTime get_time() const { return environment_.now; }
  const RadioProfile& get_profile() const { return environment_.profile; }
  Random& get_random() const { return environment_.random; }
  Receiver& get_receiver() const { return environment_.channel.get_receiver(node_); }
  /// The latest signal that send_frame() prepared.
  const Signal& get_signal() const { return signal_; }
  Duration get_transmit_time() const;

  /// Replaces the timer of `kind`; kMaxTime stops it.
  void set_timer(EventKind kind, MediumTime deadline);
  /// Stops the timer and returns true if it is due. Replaced timers leave stale events behind.
  bool take_due_timer(EventKind kind);
  void notify_host(const std::optional<TransmitResult>& result);

  void set_held(Holder holder, bool is_held);
  /// Takes one turnaround, unless the radio is already on `channel`.
  void tune_channel(std::uint8_t channel);
  bool is_carrier_busy() const { return environment_.channel.is_carrier_busy(node_, get_time()); }
  /// Draws whether this radio, the receiver of `link`, decodes the signal that has just ended.
  bool decode_signal(const Signal& signal, const PowerLink& link);

  /// Sends `bytes` one turnaround from now, and listens on `channel` from one turnaround after
  /// their end, which it returns. `bytes` must stay valid until then.
  MediumTime send_frame(ByteView bytes, std::uint8_t channel);
  MediumTime send_short_frame(const ShortFrame& frame, std::uint8_t channel);
  /// See Medium::import_signal().
  void schedule_signal(const Signal& signal);
  /// Handles kFrameStart: counts the signal and shows it to the taps.
  void record_signal();

  /// Stops the timers, truncates a frame in the air and puts the radio to sleep.
  void reset_state();

 private:
  bool is_on_air() const;

  Environment& environment_;
  NodeIndex node_;
  NodeIndex original_index_;
  std::array<bool, 2> holders_{};
  ShortFrame short_frame_;
  std::array<MediumTime, kEventKindCount> deadlines_;
  Signal signal_;
  /// Counts each frame in full from its start.
  Duration transmit_time_{};
};

}  // namespace fieldmesh::radio

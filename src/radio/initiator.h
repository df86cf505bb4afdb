#pragma once

#include <memory>

#include "radio/responder.h"
#include "radio/transceiver.h"

namespace fieldmesh::radio {

/// An attempt fails after this many busy carrier senses in a row.
inline constexpr int kMaxBusyCount = 16;

/// The sending half of a co-processor: it runs one TransmitRequest at a time, and yields the radio
/// to the responder whenever it is not committed.
class Initiator {
 public:
  Initiator(Transceiver& transceiver, const Responder& responder)
      : transceiver_(&transceiver), responder_(&responder) {}

  bool has_request() const { return phase_ != Phase::kIdle; }
  /// While it is committed, the radio neither answers calls nor leaves for an announced frame.
  bool is_committed() const { return phase_ >= Phase::kAnnouncing; }

  void start_request(const TransmitRequest& request);
  void cancel_request();
  /// Continues a request that a visit of the responder has interrupted.
  void resume_request();

  /// Ignores an answer that is for another radio.
  void handle_answer(const AirFrame& answer);
  void handle_timer();

 private:
  /// Each comment says what the phase's timer does.
  enum class Phase : std::uint8_t {
    kIdle,
    kScheduled,     // Wakes the radio for the attempt.
    kBackoff,       // Senses the carrier and sends the attempt's first frame.
    kCalling,       // Senses the carrier and repeats the call.
    kAnnouncing,    // Senses the carrier and repeats the announcement, or sends the frame.
    kAwaitingAck,   // Retries the frame or fails the attempt.
    kBroadcasting,  // Sends the next frame or reports the result.
  };

  void schedule_attempt();
  void start_backoff();
  /// Sets TransmitResult::was_channel_busy, once per request.
  void sample_channel();
  void access_channel();
  void start_sending();
  void repeat_call();
  void send_call();
  void repeat_announcement();
  void send_announcement();
  void send_next_frame();
  void retry_frame();
  void fail_attempt(TransmitStatus status);
  void finish_request(TransmitStatus status);
  void end_commitment();

  std::optional<MediumTime> find_deferral() const;
  std::optional<MediumTime> find_repeat_deferral() const;
  Duration get_countdown() const;
  MediumTime draw_repeat_time(MediumTime earliest) const;
  Duration draw_backoff() const;
  Duration draw_slots(unsigned min_count, unsigned max_count) const;
  void set_timer(MediumTime deadline) { transceiver_->set_timer(EventKind::kRequest, deadline); }

  Transceiver* transceiver_;
  const Responder* responder_;
  Phase phase_ = Phase::kIdle;
  bool is_cancelled_ = false;
  bool is_suspended_ = false;
  bool has_sampled_channel_ = false;
  std::uint8_t attempt_count_ = 0;
  std::uint8_t busy_count_ = 0;
  /// Transmissions of the current frame in this attempt.
  std::uint8_t try_count_ = 0;
  /// kScheduled: the start of the attempt. kCalling: the last carrier sense. kAnnouncing: the
  /// start of the turnaround before the frame.
  MediumTime phase_end_{};
  /// The callee of the last exchange cannot hear a call whose carrier sense is earlier.
  MediumTime callee_return_time_{};
  TransmitResult result_;
  /// Allocated per request: the allocator then reuses cached memory, and idle radios stay small.
  std::unique_ptr<const TransmitRequest> request_;
};

}  // namespace fieldmesh::radio

#pragma once

#include <span>
#include <vector>

#include "radio/receive_queue.h"
#include "radio/transceiver.h"

namespace fieldmesh::radio {

/// The receiving half of a co-processor: it answers calls, acknowledges and queues frames, and
/// follows announcements. A visit is the time that it spends on a data channel for either purpose.
class Responder {
 public:
  explicit Responder(Transceiver& transceiver) : transceiver_(&transceiver) {}

  bool is_visiting() const { return visit_ != Visit::kNone; }
  /// The time at which it leaves for the next announced frame, or kMaxTime.
  MediumTime get_departure_time() const;
  /// True if it has already noted the frame that the announcement, ending now, counts down to.
  bool has_appointment(const AirFrame& announcement) const;

  std::span<const QueuedFrame> get_queued_frames() const { return queue_; }
  std::optional<QueuedFrame> pop_frame();

  // Each takes a decoded signal that has just ended.
  void handle_call(const Signal& signal);
  void handle_unicast(const Signal& signal, float power);
  void handle_broadcast(const Signal& signal, float power);
  void handle_announcement(const Signal& signal);

  void handle_visit_timeout();
  /// The appointment is missed unless `can_leave` is true at its departure time.
  void handle_appointment_timer(bool can_leave);

 private:
  enum class Visit : std::uint8_t { kNone, kExchange, kBroadcast };

  /// An announced frame.
  struct Appointment {
    MediumTime start_time{};
    std::uint8_t channel = 0;
    std::uint8_t frame_count = 0;

    bool operator==(const Appointment&) const = default;
  };
  /// A full table keeps the earliest appointments.
  static constexpr std::size_t kMaxAppointmentCount = 4;
  bool queue_frame(const Signal& signal, float power);
  MediumTime send_answer(FrameType type, const Signal& signal);
  void start_visit(Visit visit, std::uint8_t channel, MediumTime frame_time);
  void expect_frame(MediumTime frame_time);
  void end_visit();
  void start_linger(MediumTime ready_time);
  void schedule_appointment();

  Transceiver* transceiver_;
  Visit visit_ = Visit::kNone;
  /// Bounds a visit: the number of further frames that it may lock on to.
  int remaining_lock_count_ = 0;
  /// The hash of the frame that this exchange queued last, to recognize its retries.
  std::optional<std::size_t> last_frame_hash_;
  std::vector<QueuedFrame> queue_;
  StaticVector<Appointment, kMaxAppointmentCount> appointments_;  // Earliest first.
};

}  // namespace fieldmesh::radio

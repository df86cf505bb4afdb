// The payloads of MessageKind::kValve: commands from a pump and reports from a controller.
#pragma once

#include <chrono>
#include <optional>

#include "core/base/time.h"
#include "core/message.h"
#include "core/transport/request_tag.h"

namespace fieldmesh {

enum class ValveAction : std::uint8_t { kClose = 0, kOpen = 1 };

/// What a controller did with a command. The values are stored and sent.
enum class ValveOutcome : std::uint8_t {
  kNone = 0,
  kApplied = 1,
  kExpired = 2,      // An open that arrived after its deadline.
  kRefused = 3,      // It was malformed, or its duration was out of range.
  kElapsed = 4,      // An applied open, after which the valve closed at the end of the duration.
  kInterrupted = 5,  // An applied open, after which the valve closed because of a restart.
  kAbandoned = 6,    // An applied open, which Valve::abandon_opening() ended.
  kCancelled = 7,    // Withdrawn by a client, or an open that a later close has overtaken.
  kDuplicate = 8,    // A command whose request id the controller had already handled.
  // The next two exist only on a pump.
  kUnreported = 9,  // The report went to another pump, or was lost with a disk.
  kUncertain = 10,  // None yet, but it may have run under a disk that is now lost.
  // It may have run, and the valve has since been closed. A controller reports it if it has
  // restarted between the write of an open and the record that the valve has moved.
  kUnreportedClosed = 11,
};

/// The last field of a command and of a report.
ByteBuffer<8> encode_request_tag(RequestTag tag);

/// When the pump accepted an open and when it expires, as lower bounds on the controller's clock.
struct OpenTimes {
  /// Zero if it may precede the start of that clock.
  Instant accepted_at{};
  Instant expires_at{};
  /// At `accepted_at`, the pump had no proof that the controller had left each other pump.
  bool may_precede_handover = true;

  bool operator==(const OpenTimes&) const = default;
};

struct ValveCommand {
  ValveAction action = ValveAction::kClose;
  /// How long the valve stays open after the command is applied; zero for kClose.
  std::chrono::seconds duration{};
  /// An open expires this long after the pump accepted it. A close is then only overdue.
  std::chrono::seconds expiry{};
  RequestTag request_tag{};
  /// Only in the transmission of an open that has a deadline.
  std::optional<OpenTimes> times;

  /// True if `expiry`, and for kOpen `duration`, are between 1 s and their limits.
  bool is_valid() const;
  bool operator==(const ValveCommand&) const = default;
};

Payload encode_valve_command(const ValveCommand& command);
/// Returns nullopt unless the result is_valid().
[[nodiscard]] std::optional<ValveCommand> parse_valve_command(ByteView bytes);

/// Sent to the pump. It also stands for the command in the controller's inbox.
struct ValveReport {
  MessageId command_id;
  ValveAction action = ValveAction::kClose;
  ValveOutcome outcome = ValveOutcome::kNone;
  RequestTag request_tag{};

  bool is_applied_open() const {
    return action == ValveAction::kOpen && outcome == ValveOutcome::kApplied;
  }
};

Payload encode_valve_report(const ValveReport& report);
[[nodiscard]] std::optional<ValveReport> parse_valve_report(ByteView bytes);

}  // namespace fieldmesh

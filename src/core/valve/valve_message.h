// The payloads of MessageKind::kValve: commands in a pump's store, and a controller's reports.
#pragma once

#include <chrono>
#include <optional>

#include "core/base/time.h"
#include "core/message.h"
#include "core/transport/request_tag.h"
#include "core/transport/valve_version.h"

namespace fieldmesh {

enum class ValveAction : std::uint8_t { kClose = 0, kOpen = 1 };

/// What has become of a command. The values are stored and sent.
enum class ValveOutcome : std::uint8_t {
  kNone = 0,
  kApplied = 1,
  kExpired = 2,      // An open that has not run before its expiry, or a restart of its pump.
  kRefused = 3,      // It was never sent, and no longer can be.
  kElapsed = 4,      // An applied open, after which the valve closed at the end of the duration.
  kInterrupted = 5,  // An applied open, after which the valve closed because of a restart.
  kAbandoned = 6,    // An applied open, which Valve::abandon_opening() ended.
  kCancelled = 7,    // Withdrawn by a cancel, a later close or a possible move.
  kDuplicate = 8,    // A command whose request id the controller had already handled.
  // The following outcomes arise only on a pump.
  kUnknown = 9,             // It may have run, and no longer can.
  kUncertain = 10,          // None yet. The command was queued at a restore.
  kUnknownClosed = 11,      // As kUnknown. Only versions up to 0.3.0 have stored and reported it.
  kVersionConflict = 12,    // The valve has left ValveCommand::if_version.
  kPrecedesBoot = 13,       // An open that may be older than the controller's boot.
  kPrecedesOtherPump = 14,  // An open that may be older than another pump's command.
  // kUnknown, after which the pump has learned of kApplied, kElapsed, kInterrupted or kAbandoned.
  kLateApplied = 15,
  kLateElapsed = 16,
  kLateInterrupted = 17,
  kLateAbandoned = 18,
};

constexpr bool is_end_of_opening(ValveOutcome outcome) {
  return outcome >= ValveOutcome::kElapsed && outcome <= ValveOutcome::kAbandoned;
}

ByteBuffer<8> encode_request_tag(RequestTag tag);

struct ValveCommand {
  ValveAction action = ValveAction::kClose;
  /// How long the valve stays open after the command is applied; zero for kClose.
  std::chrono::seconds duration{};
  /// An open expires this long after the pump accepted it. A close is then only overdue.
  std::chrono::seconds expiry{};
  RequestTag request_tag{};
  /// The client's condition: the command runs only at this version, by is_version_match().
  std::optional<ValveVersion> if_version;
  /// The last version that the pump knew at the acceptance. No transmission expects an earlier one.
  std::optional<ValveVersion> min_version;

  /// True if `expiry`, and for kOpen `duration`, are between 1 s and their limits.
  bool is_valid() const;
  bool operator==(const ValveCommand&) const = default;
};

Payload encode_valve_command(const ValveCommand& command);
/// Returns nullopt unless the result is_valid().
[[nodiscard]] std::optional<ValveCommand> parse_valve_command(ByteView bytes);

/// Sent to the pump. It also stands for the command in the controller's inbox, whose log takes the
/// last bytes for the tag.
struct ValveReport {
  MessageId command_id;
  ValveAction action = ValveAction::kClose;
  ValveOutcome outcome = ValveOutcome::kNone;
  RequestTag request_tag{};

  /// True if the report proves that its command has run. No other report proves anything.
  bool is_applied() const {
    return outcome == ValveOutcome::kApplied || is_end_of_opening(outcome);
  }
};

Payload encode_valve_report(const ValveReport& report);
[[nodiscard]] std::optional<ValveReport> parse_valve_report(ByteView bytes);

}  // namespace fieldmesh

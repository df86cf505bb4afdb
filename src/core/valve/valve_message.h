// The payloads of MessageKind::kValve: commands from a pump and reports from a controller.
#pragma once

#include <chrono>
#include <optional>

#include "core/transport/message.h"

namespace fieldmesh {

enum class ValveAction : std::uint8_t { kClose = 0, kOpen = 1 };

/// What a controller did with a command. The values are stored and sent.
enum class ValveOutcome : std::uint8_t {
  kNone = 0,
  kApplied = 1,
  kExpired = 2,      // It arrived after its expiry.
  kRefused = 3,      // It was malformed, or its duration was out of range.
  kElapsed = 4,      // An applied open, after which the valve closed at the end of the duration.
  kInterrupted = 5,  // An applied open, after which the valve closed because of a restart.
};

struct ValveCommand {
  ValveAction action = ValveAction::kClose;
  /// How long the valve stays open after the command is applied; zero for kClose.
  std::chrono::seconds duration{};
  /// The command expires this long after the pump accepted it.
  std::chrono::seconds expiry{};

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
};

Payload encode_valve_report(const ValveReport& report);
[[nodiscard]] std::optional<ValveReport> parse_valve_report(ByteView bytes);

}  // namespace fieldmesh

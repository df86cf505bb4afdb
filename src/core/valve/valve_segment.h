// The exchange between a pump and a valve: each ValveRequest is answered with a ValveStatus.
// docs/valves.md has the rules and the bytes.
#pragma once

#include "core/identity/identity.h"
#include "core/valve/valve_message.h"

namespace fieldmesh {

/// The payload of SegmentType::kDownValve.
struct ValveRequest {
  enum class Type : std::uint8_t {
    kQuery,
    kClose,
    kOpen,
    /// Consumes the version of an open, so that no transmission of it can run any more.
    kWithdrawal,
  };

  Type type = Type::kQuery;
  /// Names this transmission among those of all boots of the pump.
  std::uint64_t serial = 0;
  // Not in a query.
  MessageId command_id;
  ValveVersion expected_version;
  RequestTag request_tag{};
  // Only in an open.
  std::chrono::seconds duration{};
  /// On the controller's clock. From then on, this transmission has no effect.
  Instant deadline{};

  bool operator==(const ValveRequest&) const = default;
};

/// True if a command for `expected_version` may run at `version`. A close also runs one step later,
/// so that it defeats an open in flight without a further round trip.
constexpr bool is_version_match(ValveAction action, ValveVersion expected_version,
                                ValveVersion version) {
  const std::uint32_t max_distance = action == ValveAction::kClose ? 1 : 0;
  return version.boot == expected_version.boot && version.counter >= expected_version.counter &&
         version.counter - expected_version.counter <= max_distance;
}

Payload encode_valve_request(const ValveRequest& request);
/// Returns nullopt also for an open whose duration is out of range.
[[nodiscard]] std::optional<ValveRequest> parse_valve_request(ByteView bytes);

/// One step of the version.
struct ValveResult {
  MessageId command_id;
  /// kApplied, kDuplicate, or kCancelled for a withdrawal.
  ValveOutcome outcome = ValveOutcome::kNone;
  std::uint32_t previous_counter = 0;
};

/// The latest ones of a boot, oldest first.
using ValveResults = StaticVector<ValveResult, 4>;

/// What a fail-safe adds to ValveStatus::movement_count. No list of results can account for it.
inline constexpr std::uint16_t kFailsafeMovementCount = ValveResults::capacity() + 1;

/// The last opening of a boot.
struct ValveOpening {
  MessageId command_id;
  /// Zero once the valve is closed.
  Duration remaining{};
  /// kElapsed or kAbandoned; kNone if the valve is open, or a command has closed it.
  ValveOutcome end = ValveOutcome::kNone;
};

/// An unused element is kNoNode.
using StandbyIds = std::array<NodeId, kMaxStandbyCount>;

/// The payload of SegmentType::kValveStatus.
struct ValveStatus {
  /// ValveRequest::serial of the last request.
  std::uint64_t echo = 0;
  /// Zero if the receiver is neither the owner nor a standby. Only `echo` has a value then.
  ValveVersion version;
  /// The controller's clock, which starts at zero in each boot.
  Instant time{};
  /// When another pump than the receiver last moved the valve. It is zero if none has in this boot,
  /// because one may have just before the boot.
  Instant barrier{};
  /// Durable, and wraps. Each applied command of any pump adds 1; see kFailsafeMovementCount.
  std::uint16_t movement_count = 0;
  /// When `movement_count` last changed, or zero if that was before this boot.
  Instant moved_at{};
  /// Outbox::get_pump_position().
  SequenceNumber pump_position{};
  /// The other pumps that can close the valve. Only the owner gets them.
  StandbyIds standby_ids{};
  /// A pump has acknowledged each ValveReport that the controller's disk holds.
  bool has_delivered_reports = false;
  /// The receiver is not the controller's owner.
  bool is_secondary = false;
  std::optional<ValveOpening> opening;
  ValveResults results;

  bool is_open() const { return opening && opening->remaining > Duration::zero(); }
};

Payload encode_status_payload(const ValveStatus& status);
[[nodiscard]] std::optional<ValveStatus> parse_status_payload(ByteView bytes);

}  // namespace fieldmesh

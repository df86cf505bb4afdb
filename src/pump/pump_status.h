// What a pump contributes to the status of the farm.
#pragma once

#include <string>

#include "core/firmware_counts.h"
#include "pump/confirmation_table.h"

namespace fieldmesh {

constexpr bool is_battery_low(std::optional<std::uint8_t> percent) {
  return percent && *percent < 20;
}

inline constexpr std::size_t kMaxStatusAlarmCount = 64;
inline constexpr std::size_t kMaxAlarmCodeBytes = 40;

/// What only the pump's host knows.
struct HostStatus {
  /// Identifies the content of the site list. Empty if the pump has none.
  std::optional<Bytes<4>> site_list_revision;
  /// The codes of the active alarms. Empty while no station reports them.
  std::optional<std::vector<std::string>> alarms;

  bool operator==(const HostStatus&) const = default;
};

struct PumpStatus {
  HostStatus host;
  std::uint32_t controller_count = 0;
  /// Each value is a time as in TableEntry: that of the last segment, and the latest at which the
  /// valve closes.
  ConfirmationTable silent_controllers;
  ConfirmationTable open_valves;
  /// The valves whose position the pump does not know. The values are 0.
  ConfirmationTable unknown_valves;
  /// Each value is a percentage.
  ConfirmationTable low_batteries;
  FirmwareCounts firmware;

  bool operator==(const PumpStatus&) const = default;
};

/// True for 1 to kMaxAlarmCodeBytes lower-case letters, digits and underscores.
bool is_alarm_code(std::string_view text);

ByteVector encode_pump_status(const PumpStatus& status);
[[nodiscard]] std::optional<PumpStatus> parse_pump_status(ByteView bytes);

}  // namespace fieldmesh

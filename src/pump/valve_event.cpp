#include "pump/valve_event.h"

#include "pump/valve_status.h"

namespace fieldmesh {
namespace {

ValveEventKind get_event_kind(const Command& command) {
  if (make_valve_status(command).command.action == ValveAction::kOpen)
    return command.is_automatic ? ValveEventKind::kProgramOpen : ValveEventKind::kOperatorOpen;
  return command.is_automatic ? ValveEventKind::kForeignMovement : ValveEventKind::kOperatorClose;
}

}  // namespace

std::vector<ValveEvent> list_valve_events(const PumpBatch& batch, const HostClocks& clocks) {
  std::vector<ValveEvent> events;
  for (const Command& command : batch.commands) {
    const bool is_new = command.accepted_at != Instant{} && command.state == MessageState::kQueued;
    if (is_new && command.kind == MessageKind::kValve)
      events.push_back({command.destination, get_event_kind(command), clocks});
  }
  for (const CancelRequest& cancel : batch.cancels) {
    if (cancel.counts_as_close)
      events.push_back({cancel.destination, ValveEventKind::kOperatorClose, clocks});
  }
  for (const auto& [controller, exact_age] : batch.foreign_movement_ages) {
    const auto age = std::chrono::floor<std::chrono::milliseconds>(exact_age);
    events.push_back({controller,
                      ValveEventKind::kForeignMovement,
                      {clocks.wall_time - age, clocks.boot_id, clocks.uptime - age}});
  }
  return events;
}

}  // namespace fieldmesh

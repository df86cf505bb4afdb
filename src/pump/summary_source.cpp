#include "pump/summary_source.h"

#include "pump/pump_transport.h"
#include "pump/store_error.h"

namespace fieldmesh {
namespace {

using SessionMap = std::map<NodeId, PumpSession>;

/// Five keepalives.
constexpr std::chrono::minutes kStatusSilenceTime{5};

ConfirmationTable build_confirmation_table(const PumpTransport& transport) {
  ConfirmationTable table;
  for (const ControllerStatus& controller : transport.list_controllers()) {
    if (controller.is_revoked) continue;
    if (controller.has_current_key) {
      table.push_back({controller.id, controller.is_moved_away ? TableEntry::kConfirmedAsGuest
                                                               : TableEntry::kConfirmed});
    } else {
      table.push_back(TableEntry::make_unconfirmed(controller.id, controller.last_seen_at));
    }
  }
  return table;
}

PumpStatus build_pump_status(PumpTransport& transport, const PumpContext& context,
                             const SessionMap& sessions) {
  const WallTime now = context.wall_clock.get_wall_time();
  const std::uint32_t image_serial = context.network.get_firmware_report().serial;
  PumpStatus status{.firmware = {image_serial}};
  for (const ControllerStatus& controller : transport.list_controllers()) {
    if (controller.is_revoked || controller.is_moved_away) continue;
    const NodeId id = controller.id;
    ++status.controller_count;
    if (image_serial != 0)
      ++status.firmware.counts.at(classify_firmware_report(image_serial, controller.firmware));
    if (now - controller.last_seen_at > kStatusSilenceTime)
      status.silent_controllers.push_back(
          TableEntry::make_unconfirmed(id, controller.last_seen_at));
    if (is_battery_low(controller.battery_percent))
      status.low_batteries.push_back({id, *controller.battery_percent});

    // Most valves are closed and have no command, which takes no access to the store to tell.
    const ControllerRecord& record = sessions.at(id).get_record().value();
    if (!record.valve.opening && !record.is_valve_in_doubt && controller.queued_command_count == 0)
      continue;
    ValveState valve{ValvePosition::kUnknown};
    if (!record.is_valve_in_doubt) try_store_access([&] { valve = transport.get_valve_state(id); });
    if (valve.position == ValvePosition::kOpen && valve.closes_at) {
      status.open_valves.push_back(TableEntry::make_unconfirmed(id, *valve.closes_at));
    } else if (valve.position != ValvePosition::kClosed) {
      status.unknown_valves.push_back({id});
    }
  }
  // Until then, most of them are only waiting for their first handshake.
  if (context.get_run_time() >= kMaxValveSilence) {
    for (const NodeId id : transport.list_unheard_ids()) status.unknown_valves.push_back({id});
    std::ranges::sort(status.unknown_valves, {}, &TableEntry::id);
  }
  return status;
}

}  // namespace

SummarySource make_summary_source(PumpTransport& transport, const PumpContext& context,
                                  const SessionMap& sessions) {
  return {
      .build_table = [&transport] { return build_confirmation_table(transport); },
      .is_confirmation_due =
          [&transport, &context, &sessions](NodeId id) {
            const PumpSession& session = sessions.at(id);
            return session.get_record().value().state_digest !=
                       context.revocations.get_state().digest &&
                   (session.is_on_standby() || !transport.is_moved_away(id));
          },
      .solicit_confirmation =
          [&context, &sessions](NodeId id) {
            // The confirmation is then probably queued, and a ping would lengthen the queues.
            if (context.demand.is_delayed()) return true;
            const PumpSession& session = sessions.at(id);
            const bool answers_ping = session.has_session() || session.is_on_standby();
            return (answers_ping && session.send_ping()) || context.network.has_segment_capacity();
          },
      .build_status = [&transport, &context,
                       &sessions] { return build_pump_status(transport, context, sessions); },
      .find_contact_time =
          [&sessions](NodeId id) {
            const auto session = sessions.find(id);
            return session != sessions.end() ? session->second.get_contact_time() : std::nullopt;
          },
      .is_waiting = [&transport] { return transport.get_quarantine().is_active(); }};
}

void handle_confirmation_batch(const PumpContext& context, SessionMap& sessions, ByteView segment) {
  if (!is_confirmation_batch(segment, context.revocations.get_state().digest)) return;
  for (ConfirmationReader reader(segment); const auto group = reader.read_group();) {
    ConfirmationGroup expected;
    std::vector<PumpSession*> members;
    for (const NodeId id : group->ids) {
      const auto session = sessions.find(id);
      if (session == sessions.end() || context.is_either_revoked(id)) break;
      const auto tag = session->second.compute_confirmation_tag();
      if (!tag) break;
      expected.add_tag(*tag);
      members.push_back(&session->second);
    }
    if (members.size() < group->ids.size()) continue;
    const bool is_tag_valid = is_equal_constant_time(group->tag, expected.tag);
    for (PumpSession* member : members) member->handle_state_confirmation(is_tag_valid);
  }
}

}  // namespace fieldmesh

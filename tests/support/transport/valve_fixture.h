#pragma once

#include "pump/valve_position.h"
#include "support/transport/testbed.h"

namespace fieldmesh::test {

/// True for a ValveRequest other than a query, which is shorter.
inline bool is_valve_command(const Datagram& datagram) {
  constexpr std::size_t kQuerySegmentBytes = 30;
  return datagram.has_type(SegmentType::kDownValve) && datagram.bytes.size() > kQuerySegmentBytes;
}

struct ValveTest : SessionTest {
  MessageId open_valve(std::chrono::seconds duration, std::chrono::seconds expiry = 60s,
                       std::string_view request_id = {}) {
    return pump.transport
        ->send_valve_command(kControllerId, {ValveAction::kOpen, duration, expiry}, request_id)
        .value();
  }
  MessageId close_valve() {
    return pump.transport->send_valve_command(kControllerId, {ValveAction::kClose, 0s, 60s})
        .value();
  }
  /// Returns the first transmission of a new open, which a relay holds. Nothing passes afterwards.
  Datagram hold_open(MessageId& id, std::chrono::seconds expiry = 1h) {
    path.settings.drop_filter = is_valve_command;
    path.history.clear();
    id = open_valve(1h, expiry);
    while (std::ranges::none_of(path.history, is_valve_command)) run_for(10ms);
    path.settings.drop_filter = drop_all;
    return *std::ranges::find_if(path.history, is_valve_command);
  }
  /// Returns an open that has run, although the pump has not learned so. Nothing passes afterwards.
  MessageId run_unconfirmed_open() {
    MessageId id;
    deliver_datagram(hold_open(id));
    run_for(10ms);
    EXPECT_TRUE(controller.is_valve_open);
    return id;
  }
  bool cancel_commands(std::optional<MessageId> id = {}) {
    return pump.transport->stage_valve_cancel(kControllerId, {}, id) &&
           pump.transport->commit_commands();
  }
  SignedOrder sign_table(const AssignmentMap& table) {
    return environment.authority.sign_assignments(table, {}).value();
  }
  ValveCommandStatus get_status(MessageId id) const {
    return make_valve_status(pump.disk.pump_store.find_command(kControllerId, id).value());
  }
  ValveState get_valve_state() {
    return infer_valve_state(pump.disk.pump_store, kControllerId, /*is_revoked=*/false,
                             pump.transport->read_clocks());
  }
  ValvePosition get_position() { return get_valve_state().position; }
};

}  // namespace fieldmesh::test

#pragma once

#include "pump/valve_position.h"
#include "transport/testbed.h"

namespace fieldmesh::test {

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
  ValveCommandStatus get_status(MessageId id) const {
    return make_valve_status(pump.disk.pump_store.find_command(kControllerId, id).value());
  }
  ValveState get_valve_state() {
    return infer_valve_state(pump.disk.pump_store, kControllerId, /*is_revoked=*/false,
                             environment.get_wall_time());
  }
  ValvePosition get_position() { return get_valve_state().position; }
};

}  // namespace fieldmesh::test

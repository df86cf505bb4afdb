#include "transport/testbed.h"

namespace fieldmesh::test {

Testbed::Testbed(std::uint64_t seed) : environment(seed) {
  controller.acknowledgement_check = [this](MessageNumber number, MessageKind kind) {
    EXPECT_TRUE(pump.has_stored(number, kind) ||
                (second_pump && second_pump->has_stored(number, kind)))
        << "reading " << number << " is acknowledged, not stored";
  };
  pump.acknowledgement_check = [this](MessageNumber number, MessageKind kind) {
    EXPECT_TRUE(controller.has_stored(number, kind))
        << "command " << number << " is acknowledged, not stored";
  };
}

void Testbed::run_for(Duration duration) {
  Instant& now = environment.now;
  const Instant end = now + duration;
  for (int idle_step_count = 0;; ++idle_step_count) {
    ASSERT_LT(idle_step_count, 100) << "a deadline stays in the past";
    const Instant pump_deadline = pump.run_timers();
    const Instant second_deadline = second_pump ? second_pump->run_timers() : kNever;
    const Instant deadline = std::min({pump_deadline, second_deadline, controller.run_timers()});
    const Instant arrival = path.in_flight.empty() ? kNever : path.in_flight.begin()->first;
    if (std::min(deadline, arrival) > end) break;
    if (arrival <= deadline) {
      now = arrival;
      deliver_datagram(path.in_flight.extract(path.in_flight.begin()).mapped());
      idle_step_count = 0;
    } else if (deadline > now) {
      now = deadline;
      idle_step_count = 0;
    }
  }
  now = end;
}

void Testbed::deliver_datagram(const Datagram& datagram) {
  if (datagram.destination == kPumpId) pump.handle_datagram(datagram);
  if (datagram.destination == kControllerId) controller.handle_datagram(datagram);
  if (second_pump && datagram.destination == second_pump->identity.get_id()) {
    second_pump->handle_datagram(datagram);
  }
}

void Testbed::revoke_node(NodeId id) {
  const SignedOrder order = environment.authority.sign_revocation({&id, 1}).value();
  pump.apply_order(order);
  controller.apply_order(order);
}

}  // namespace fieldmesh::test

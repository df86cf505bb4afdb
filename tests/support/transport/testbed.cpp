#include "support/transport/testbed.h"

namespace fieldmesh::test {

Testbed::Testbed(std::uint64_t seed) : environment(seed) {
  controller.acknowledgement_check = [this](NodeId pump_id, MessageNumber number,
                                            MessageKind kind) {
    const bool is_standby = pump_id == controller.transport->get_standby_id();
    EXPECT_TRUE(is_standby || pump_id == controller.transport->get_pump_id());
    const auto has_stored = [&](auto* node) {
      return node->identity.get_id() == pump_id &&
             (node->has_stored(number, kind) ||
              (is_standby && node->has_stored(number, MessageKind::kStandby)));
    };
    EXPECT_TRUE(std::ranges::any_of(list_pumps(), has_stored))
        << "R3: reading " << number << " is acknowledged, not stored";
  };
  pump.acknowledgement_check = [this](NodeId /*controller_id*/, MessageNumber number,
                                      MessageKind kind) {
    EXPECT_TRUE(controller.has_stored(number, kind))
        << "command " << number << " is acknowledged, not stored";
  };
}

std::vector<TestNode<PumpTransport>*> Testbed::list_pumps() {
  std::vector pumps{&pump};
  if (second_pump) pumps.push_back(&*second_pump);
  for (auto& node : further_pumps) pumps.push_back(&node);
  return pumps;
}

void Testbed::run_for(Duration duration) {
  Instant& now = environment.now;
  const Instant end = now + duration;
  for (int idle_step_count = 0;; ++idle_step_count) {
    ASSERT_LT(idle_step_count, 100) << "a deadline stays in the past";
    Instant deadline = kNever;
    for (auto* node : list_pumps()) deadline = std::min(deadline, node->run_timers());
    deadline = std::min(deadline, controller.run_timers());
    const Instant arrival = path.in_flight.empty() ? kNever : path.in_flight.begin()->first;
    if (std::min(deadline, arrival) > end) break;
    if (arrival <= deadline) {
      now = std::max(now, arrival);  // A stalled write may have passed it.
      deliver_datagram(path.in_flight.extract(path.in_flight.begin()).mapped());
      idle_step_count = 0;
    } else if (deadline > now) {
      now = deadline;
      idle_step_count = 0;
    }
  }
  now = std::max(now, end);
}

void Testbed::deliver_datagram(const Datagram& datagram) {
  if (datagram.destination == kControllerId) controller.handle_datagram(datagram);
  for (auto* node : list_pumps()) {
    if (datagram.destination == node->identity.get_id()) node->handle_datagram(datagram);
  }
}

void Testbed::enable_failover(std::initializer_list<NodeId> pump_ids) {
  controller.identity.standbys = Standbys(std::span(pump_ids));
  path.witnesses.push_back(path.settings.uplink.neighbor);
  controller.restart_node();
}

void Testbed::revoke_node(NodeId id) {
  const SignedOrder order = environment.authority.sign_revocation({&id, 1}).value();
  pump.apply_order(order);
  controller.apply_order(order);
}

}  // namespace fieldmesh::test

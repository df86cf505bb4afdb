// A controller that moves among several pumps.
#pragma once

#include "support/transport/reading_oracles.h"

namespace fieldmesh::test {

struct HolderTestbed : Testbed {
  using Pump = TestNode<PumpTransport>;

  explicit HolderTestbed(std::uint64_t seed = 1) : Testbed(seed) {
    for (const std::uint32_t id : {11, 12, 13}) further_pumps.emplace_back(environment, NodeId{id});
    pumps = list_pumps();
    run_for(10s);
  }

  void apply_order(const SignedOrder& order) {
    orders.push_back(order);
    for (Pump* node : pumps) node->apply_order(order);
    controller.apply_order(order);
  }
  SignedOrder sign_move(const Pump& destination) {
    current_pump_id = destination.identity.get_id();
    AssignmentMap table;
    if (current_pump_id != kPumpId) table = {{kControllerId, current_pump_id}};
    return environment.authority.sign_assignments(table, {}).value();
  }
  void move_controller(const Pump& destination) { apply_order(sign_move(destination)); }
  void revoke_pump(const Pump& revoked) {
    const NodeId id = revoked.identity.get_id();
    apply_order(environment.authority.sign_revocation({&id, 1}).value());
  }
  /// The node gets the orders again, as it would from its neighbours.
  template <typename Transport>
  void replace_disk(TestNode<Transport>& node, const Disk& disk = {}) {
    node.restart_node(disk);
    for (const SignedOrder& order : orders) node.apply_order(order);
  }
  void deliver_readings(std::size_t count) {
    for (; count > 100; count -= 100) deliver_batch(100);
    deliver_batch(count);
  }

  static bool is_revoked(const Pump& node) {
    return node.revocations->is_revoked(node.identity.get_id());
  }
  static MessageNumbers read_sorted_numbers(const Pump& node) {
    MessageNumbers numbers = node.read_numbers();
    std::ranges::copy(node.read_numbers(MessageKind::kUnordered), std::back_inserter(numbers));
    std::ranges::sort(numbers);
    return numbers;
  }
  static std::size_t count_lost_messages(const Pump& node) {
    return count_covered_messages(node, CoverageState::kMissing);
  }

  /// Returns the controller's intact records in `region`, oldest first. Only `type` if it is given.
  std::vector<LogPosition> list_records(FlashRegion region, std::optional<RecordType> type = {}) {
    const RecordLog log(controller.disk.flash, region, 0);
    std::vector<LogPosition> positions;
    for (auto record = log.find_record(0); record; record = log.find_record(record->get_end())) {
      if (record->type == type.value_or(record->type)) positions.push_back(record->position);
    }
    return positions;
  }
  void corrupt_record_at(FlashRegion region, LogPosition position) {
    const std::size_t offset = position % (region.page_count * kFlashPageBytes);
    controller.disk.flash.corrupt_byte(
        region.first_page * kFlashPageBytes + offset + kRecordHeaderBytes, 1);
  }

  std::vector<Pump*> pumps;
  NodeId current_pump_id = kPumpId;
  std::vector<SignedOrder> orders;

 private:
  void deliver_batch(std::size_t count) {
    controller.send_messages(count);
    run_for(1min);
  }
};

}  // namespace fieldmesh::test

// Seeded random faults on both disks and on the path, then a phase without faults that must
// complete. For a longer campaign, run with --gtest_shuffle --gtest_repeat=N: each iteration has
// new seeds.
#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

/// One node, and what its present disk must hold.
template <typename Transport>
struct DiskModel {
  struct Snapshot {
    Disk disk;
    std::set<MessageId> outbox;
  };

  void send_message() {
    if (const auto id = node.send_message()) outbox.insert(*id);
  }
  void save_snapshot(std::uint64_t seed) {
    snapshot = {node.disk, outbox};
    // Decides the unsynced writes now, so that every restore has the same bytes.
    snapshot.disk.flash.cycle_power(seed);
  }
  void restore_snapshot() { replace_disk(snapshot); }
  void replace_disk(const Snapshot& replacement) {
    node.restart_node(replacement.disk);
    outbox = replacement.outbox;
    has_lost_disk = true;
    first_disk_number = node.first_boot_number;
  }
  void erase_disk() { replace_disk({}); }
  /// True if an earlier boot queued the message, and the node has lost a disk since the last
  /// earlier message that the peer's present disk has in order.
  bool may_be_unordered(MessageNumber number, const MessageNumbers& ordered) const {
    const auto proof = std::ranges::lower_bound(ordered, first_disk_number);
    return has_lost_disk && number < node.first_boot_number &&
           (proof == ordered.end() || *proof > number);
  }

  TestNode<Transport>& node;
  std::set<MessageId> outbox;
  Snapshot snapshot;
  bool has_lost_disk = false;
  MessageNumber first_disk_number = 0;
};

class Campaign : Testbed {
 public:
  explicit Campaign(std::uint64_t seed) : Testbed(seed) {}

  void run_campaign() {
    const std::vector<std::function<void()>> actions = make_actions();
    std::vector<double> weights(actions.size());
    for (double& weight : weights) weight = std::array{0, 1, 1, 5}[draw_index(4)];
    weights[0] = weights[1] = 8;
    std::discrete_distribution<std::size_t> distribution(weights.begin(), weights.end());
    for (int step = 0; step < 150 && !testing::Test::HasFailure(); ++step) {
      actions[distribution(environment.random)]();
      run_for(draw_duration(std::array<Duration, 3>{30ms, 500ms, 10s}[draw_index(3)]));
      check_order();
    }
    stop_faults();
    // An idle controller notices the pump's last disk loss with its next keepalive.
    run_for(3min);
    check_order();
    check_completion();
  }

 private:
  std::size_t draw_index(std::size_t count) { return environment.random() % count; }
  Duration draw_duration(Duration limit) { return Duration{draw_index(limit.count())}; }

  std::vector<std::function<void()>> make_actions() {
    return {
        [this] { controller_model_.send_message(); },
        [this] { pump_model_.send_message(); },
        [this] { controller.restart_node(); },
        [this] { pump.restart_node(); },
        [this] { controller_model_.save_snapshot(path.history.size()); },
        [this] { pump_model_.save_snapshot(path.history.size()); },
        [this] { controller_model_.restore_snapshot(); },
        [this] { pump_model_.restore_snapshot(); },
        [this] { controller_model_.erase_disk(); },
        [this] { pump_model_.erase_disk(); },
        [this] { controller.disk.flash.schedule_power_loss(draw_index(8)); },
        [this] { controller.disk.flash.inject_io_errors(draw_index(8), 1 + draw_index(3)); },
        [this] { pump.disk.pump_store.set_disk_full(draw_index(3) == 0); },
        [this] {
          std::ignore =
              pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 5s, 5s});
        },
        [this] { randomize_path(); },
        [this] { replay_datagrams(); },
    };
  }

  void randomize_path() {
    path.settings = {.is_reachable = draw_index(8) != 0,
                     .has_capacity = draw_index(8) != 0,
                     .latency = 1ms + draw_duration(300ms),
                     .jitter = draw_duration(draw_index(4) == 0 ? 10s : 1s),
                     .loss_probability = std::array{0.0, 0.05, 0.4}[draw_index(3)],
                     .duplicate_probability = std::array{0.0, 0.3}[draw_index(2)]};
  }

  void replay_datagrams() {
    for (int count = 0; count < 10 && !path.history.empty(); ++count) {
      const std::size_t max_age = std::min<std::size_t>(path.history.size(), count < 5 ? 20 : 2000);
      deliver_datagram(path.history[path.history.size() - 1 - draw_index(max_age)]);
    }
  }

  void stop_faults() {
    path.settings = {};
    pump.disk.pump_store.set_disk_full(false);
    controller.disk.flash.inject_io_errors(0, 0);
  }

  void check_order() {
    const MessageNumbers ordered = pump.read_numbers();
    EXPECT_PRED1(is_strictly_increasing, ordered);
    std::set<MessageNumber> stored(ordered.begin(), ordered.end());
    for (const MessageNumber number : pump.read_numbers(MessageKind::kUnordered)) {
      EXPECT_TRUE(stored.insert(number).second) << "reading " << number << " is stored twice";
      EXPECT_TRUE(controller_model_.may_be_unordered(number, ordered)) << "reading " << number;
    }
    EXPECT_PRED1(is_strictly_increasing, controller.read_numbers());
  }

  void check_completion() {
    EXPECT_EQ(controller.transport->get_queued_count(), 0);
    EXPECT_EQ(pump.transport->get_queued_count(), 0);
    EXPECT_FALSE(controller.is_valve_open);
    EXPECT_THAT(controller.failed, testing::IsEmpty());
    MessageNumbers readings = pump.read_numbers();
    std::ranges::copy(pump.read_numbers(MessageKind::kUnordered), std::back_inserter(readings));
    for (const MessageId id : controller_model_.outbox) {
      EXPECT_THAT(readings, testing::Contains(controller.accepted.at(id)));
      EXPECT_THAT(controller.transport->get_message_state(kPumpId, id),
                  testing::AnyOf(MessageState::kAcknowledged, MessageState::kUnordered));
    }
    // A command may fail, explicitly, only if a lost disk has made its fate undecidable.
    for (const MessageId id : pump_model_.outbox) {
      const MessageNumber number = pump.accepted.at(id);
      EXPECT_TRUE(pump.acknowledged.contains(number) ||
                  (pump.failed.contains(number) &&
                   (pump_model_.has_lost_disk || controller_model_.has_lost_disk)))
          << "command " << number;
    }
  }

  DiskModel<ControllerTransport> controller_model_{controller};
  DiskModel<PumpTransport> pump_model_{pump};
};

TEST(RandomFaultTest, MessagesArriveOnceAndInOrder) {
  constexpr std::uint64_t kSeedCount = 100;
  const std::uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kSeedCount : 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Campaign(seed).run_campaign();
  }
}

}  // namespace
}  // namespace fieldmesh::test

// Fails each flash operation of a controller's flow in turn, or cuts the power at it, once and
// repeatedly. Afterwards nothing confirmed is lost, and the node works without an operator.
#include <gtest/gtest.h>

#include "core/epoch/duty_fixture.h"
#include "core/storage/page_map.h"
#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

constexpr int kRepetitionCount = 30;
constexpr Duration kAttemptTime = 3s;

enum class Flow : std::uint8_t {
  kBoot,
  kSend,
  kEviction,
  kSubmittedOrder,
  kReceivedOrder,
  kSubmittedDutyOrder,
  kReceivedDutyOrder,
  kOutboxEviction,
};
constexpr std::array kFlowNames{"Boot",
                                "Send",
                                "Eviction",
                                "SubmittedOrder",
                                "ReceivedOrder",
                                "SubmittedDutyOrder",
                                "ReceivedDutyOrder",
                                "OutboxEviction"};

struct Fault {
  const char* name;
  /// The operations that fail in a row, or 0 for a power loss.
  std::uint64_t failure_count;
  int attempt_count;
};
constexpr std::array kFaults{Fault{"Error", 1, 1}, Fault{"ErrorBurst", kRepetitionCount, 1},
                             Fault{"RepeatedError", 1, kRepetitionCount}, Fault{"PowerLoss", 0, 1},
                             Fault{"RepeatedPowerLoss", 0, kRepetitionCount}};

/// A line of the pump, a relay and the controller under test, which also hears a thief.
class SweepFarm {
 public:
  explicit SweepFarm(Flow flow) : flow_(flow) {
    EXPECT_TRUE(pump_.get_node().submit_order(duty_key_.get_delegation()));
    send_reading();
    send_to_controller();
    mesh_.run_for(20s);
    if (flow == Flow::kEviction) fill_control_log();
    if (flow == Flow::kOutboxEviction) fill_outbox();
    const bool is_duty = flow == Flow::kSubmittedDutyOrder || flow == Flow::kReceivedDutyOrder;
    order_ =
        is_duty ? duty_key_.sign_ids({to_underlying(thief_.id)}) : mesh_.sign_revocation(thief_.id);
  }

  MemoryFlash& get_flash() { return controller_.flash; }

  void run_attempt() {
    if (flow_ == Flow::kBoot || flow_ == Flow::kEviction) controller_.restart_node();
    if (flow_ == Flow::kSend || flow_ == Flow::kEviction) {
      send_reading();
      send_to_controller();
    } else if (flow_ == Flow::kOutboxEviction) {
      send_reading();
    } else if (flow_ == Flow::kSubmittedOrder || flow_ == Flow::kSubmittedDutyOrder) {
      is_revocation_confirmed_ |= controller_.get_node().submit_order(order_).has_value();
      is_revocation_due_ = true;
    } else if (flow_ != Flow::kBoot) {
      is_revocation_confirmed_ |= pump_.get_node().submit_order(order_).has_value();
    }
    mesh_.run_for(kAttemptTime);
  }

  void cycle_power(std::uint64_t seed) {
    get_flash().cycle_power(seed);
    is_revocation_due_ = false;
    if (flow_ != Flow::kBoot && flow_ != Flow::kEviction) controller_.restart_node();
  }

  void expect_recovery(bool has_lost_power) {
    if (has_lost_power) controller_.restart_node();
    mesh_.run_for(60s);
    expect_working_node();
    // What the node has confirmed must also be durable.
    get_flash().cycle_power(0);
    controller_.restart_node();
    mesh_.run_for(10s);
    expect_working_node();
  }

 private:
  static std::vector<std::string> read_payloads(NodeDevice& device) {
    std::vector<std::string> payloads;
    for (auto message = device.get_node().read_inbox({}); message;
         message = device.get_node().read_inbox(message->cursor)) {
      if (message->kind == MessageKind::kApplication)
        payloads.emplace_back(message->payload.begin(), message->payload.end());
    }
    return payloads;
  }

  void send_reading() {
    std::string payload = std::to_string(++payload_count_);
    if (flow_ == Flow::kOutboxEviction) payload.resize(kMaxPayloadBytes, ' ');
    const auto id = controller_.get_node().send_message(pump_.id, to_bytes(payload));
    if (id) readings_.push_back(payload);
    if (id == tl::unexpected(SendError::kOutcomeUnknown)) unknown_readings_.insert(payload);
  }
  void send_to_controller() {
    messages_.push_back(std::to_string(++payload_count_));
    EXPECT_TRUE(pump_.get_node().send_message(controller_.id, to_bytes(messages_.back())));
  }

  /// Leaves the log one record before its first eviction.
  void fill_control_log() {
    PageMap pages(get_flash());
    RecordLog log(pages, kInboxControlRegion, 1);
    while (log.get_free_page_count() > 1 || get_append_position(log.get_end(), 2) == log.get_end())
      ASSERT_TRUE(log.append_record(RecordType::kBootCount, encode_integer<2>(1)));
  }

  /// Leaves the outbox, full of acknowledged readings, one reading before it evicts and erases a
  /// page.
  void fill_outbox() {
    static std::size_t evicting_count = SIZE_MAX;
    const bool is_measuring = evicting_count == SIZE_MAX;
    const std::uint64_t step_count = get_flash().get_counters().erase_step_count;
    while (readings_.size() + 1 < evicting_count) {
      send_reading();
      if (is_measuring || readings_.size() % 256 == 0) mesh_.run_for(kAttemptTime);
      if (is_measuring && get_flash().get_counters().erase_step_count > step_count)
        evicting_count = readings_.size();
    }
    mesh_.run_for(10s);
  }

  void expect_working_node() {
    const std::size_t reading_count = readings_.size();
    send_reading();
    EXPECT_EQ(readings_.size(), reading_count + 1) << "the outbox refuses a reading";
    send_to_controller();
    EXPECT_TRUE(pump_.get_pump().stage_valve_command(controller_.id, {ValveAction::kOpen, 1h, 1h}));
    mesh_.run_for(40s);
    EXPECT_TRUE(controller_.get_controller().get_valve_close_time());

    std::vector<std::string> stored = read_payloads(pump_);
    std::erase_if(stored,
                  [this](const std::string& text) { return unknown_readings_.contains(text); });
    EXPECT_EQ(stored, readings_);
    EXPECT_EQ(read_payloads(controller_), messages_);

    const MeshStatus status = controller_.get_status();
    EXPECT_FALSE(status.is_missing_orders);
    EXPECT_EQ(status.state.digest, pump_.get_status().state.digest);
    if (is_revocation_confirmed_ || is_revocation_due_) {
      EXPECT_TRUE(controller_.get_revocation_log().is_revoked(thief_.id));
      EXPECT_TRUE(pump_.get_revocation_log().is_revoked(thief_.id));
    }
  }

  Flow flow_;
  TestMesh mesh_;
  NodeDevice& pump_ = mesh_.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay_ = mesh_.add_device<NodeDevice>(NodeId{2}, {pump_.id});
  NodeDevice& controller_ = mesh_.add_device<NodeDevice>(NodeId{3}, {relay_.id});
  NodeDevice& thief_ = mesh_.add_device<NodeDevice>(NodeId{4}, {controller_.id});
  DelegatedKey duty_key_{mesh_.authority, 3};
  ByteVector order_;
  int payload_count_ = 0;
  std::vector<std::string> readings_;
  std::set<std::string> unknown_readings_;
  std::vector<std::string> messages_;
  bool is_revocation_confirmed_ = false;
  /// The controller has verified the order in this boot.
  bool is_revocation_due_ = false;
};

class DiskFaultSweepHeavyTest
    : public testing::TestWithParam<std::tuple<std::size_t, std::size_t>> {};
INSTANTIATE_TEST_SUITE_P(Flows, DiskFaultSweepHeavyTest,
                         testing::Combine(testing::Range<std::size_t>(0, kFlowNames.size()),
                                          testing::Range<std::size_t>(0, kFaults.size())),
                         [](const auto& test) {
                           return std::string(kFlowNames.at(std::get<0>(test.param))) +
                                  kFaults.at(std::get<1>(test.param)).name;
                         });

TEST_P(DiskFaultSweepHeavyTest, NothingConfirmedIsLostAndTheNodeRecovers) {
  const auto flow = static_cast<Flow>(std::get<0>(GetParam()));
  const Fault& fault = kFaults.at(std::get<1>(GetParam()));
  const SweepFarm calibrated(flow);  // The first outbox is filled beyond its eviction.
  SweepFarm measured(flow);
  const std::uint64_t initial_count = measured.get_flash().get_counters().operation_count;
  measured.run_attempt();
  const std::uint64_t operation_count =
      measured.get_flash().get_counters().operation_count - initial_count;
  ASSERT_GE(operation_count, flow == Flow::kOutboxEviction ? kEraseStepCount : 2U);

  for (std::uint64_t index = 0; index < operation_count && !HasFailure(); ++index) {
    SCOPED_TRACE(testing::Message() << "operation " << index << " of " << operation_count);
    SweepFarm farm(flow);
    for (int attempt = 0; attempt < fault.attempt_count; ++attempt) {
      if (fault.failure_count == 0) farm.get_flash().schedule_power_loss(index);
      farm.get_flash().inject_io_errors(index, fault.failure_count);
      farm.run_attempt();
      if (fault.failure_count == 0) farm.cycle_power(index * kRepetitionCount + attempt);
    }
    farm.get_flash().inject_io_errors(0, 0);
    farm.expect_recovery(/*has_lost_power=*/fault.failure_count == 0);
  }
}

}  // namespace
}  // namespace fieldmesh::test

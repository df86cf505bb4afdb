// The overlay alone, with statements as its records.
#include "support/transport/summary_fixture.h"

namespace fieldmesh::test {
namespace {

struct OverlayNode final : OverlayListener {
  explicit OverlayNode(SummaryPump& host)
      : pump(host),
        signer(host.identity.private_key),
        overlay(host.context, signer.get_verification_key(), *this) {}

  void handle_pump(NodeId /*pump_id*/) override {}
  void handle_summary(const SignedSummary& /*summary*/) override {}
  void handle_statement(const SignedStatement& statement) override {
    versions[statement.pump_id] = statement.version;
  }
  void handle_attachment() override {}
  void handle_link_loss(NodeId /*pump_id*/) override { ++loss_count; }

  /// Its content has the size of a rotation's result.
  void publish_statement(SummaryVersion version) {
    const NodeId id = pump.identity.get_id();
    versions[id] = version;
    overlay.publish_statement(sign_statement(signer, id, version, {7}, Bytes<16>{}));
  }

  SummaryPump& pump;
  DeviceSigner signer;
  SummaryOverlay overlay;
  std::map<NodeId, SummaryVersion> versions;
  int loss_count = 0;
};

class SummaryOverlayTest : public SummaryExchangeTest {
 protected:
  /// A row of pumps that have exchanged their first statements.
  void create_overlay(std::uint32_t pump_count) {
    create_pumps(pump_count, 0);
    for (auto& [id, pump] : pumps) nodes.try_emplace(id, pump);
    publish_all(1);
    run_overlay(120s);
    ASSERT_EQ(count_missing(1), 0U);
    environment.path.history.clear();
  }
  OverlayNode& get_node(std::uint32_t id) { return nodes.at(NodeId{id}); }
  void publish_all(SummaryVersion version) {
    for (auto& [id, node] : nodes) node.publish_statement(version);
  }
  void run_overlay(Duration duration) {
    auto& in_flight = environment.path.in_flight;
    for (const Instant end = environment.now + duration; environment.now < end;
         environment.now += 10ms) {
      while (!in_flight.empty() && in_flight.begin()->first <= environment.now) {
        const Datagram datagram = in_flight.extract(in_flight.begin()).mapped();
        nodes.at(datagram.destination).overlay.handle_segment(datagram.origin, datagram.bytes);
      }
      for (auto& [id, node] : nodes) node.overlay.run_timers();
    }
  }
  /// Counts the pairs of pumps of which one lacks `version` of the other.
  std::size_t count_missing(SummaryVersion version) {
    std::size_t count = 0;
    for (auto& [holder_id, holder] : nodes) {
      for (const auto& [id, node] : nodes) count += holder.versions[id] < version ? 1 : 0;
    }
    return count;
  }
  std::size_t count_datagrams(std::uint32_t origin, std::uint32_t destination) const {
    return std::ranges::count_if(environment.path.history, [&](const Datagram& datagram) {
      return datagram.origin == NodeId{origin} && datagram.destination == NodeId{destination};
    });
  }

  std::map<NodeId, OverlayNode> nodes;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SummaryOverlayTest, testing::Values(1));

TEST_P(SummaryOverlayTest, TwoStatementsShareASegment) {
  constexpr std::size_t kPumpCount = 32;
  create_overlay(kPumpCount);
  publish_all(2);
  run_overlay(3s);
  EXPECT_EQ(count_missing(2), 0U);
  EXPECT_LE(count_segments(SegmentType::kSummaryFragment), kPumpCount * kPumpCount * 4 / 5);
}

TEST_P(SummaryOverlayTest, StatementsThatArriveWhileTheRadioIsBusyShareASegment) {
  create_overlay(24);
  get_pump(22).network.is_radio_busy = true;
  for (const std::uint32_t id : {20, 22}) {
    get_node(id).publish_statement(2);
    run_overlay(200ms);
  }
  get_pump(22).network.is_radio_busy = false;
  run_overlay(100ms);
  EXPECT_EQ(get_node(24).versions[NodeId{20}] + get_node(24).versions[NodeId{22}], 4U);
  EXPECT_EQ(count_datagrams(22, 24), 1U);
}

TEST_P(SummaryOverlayTest, StatementThatItsSourceLosesComesFromTheFirstLinkThatListsIt) {
  create_overlay(24);
  // The tree of pump 3 takes every second pump.
  environment.path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.origin == NodeId{11} && datagram.has_type(SegmentType::kSummaryFragment);
  };
  get_node(3).publish_statement(2);
  run_overlay(2200ms);
  for (auto& [id, node] : nodes) EXPECT_EQ(node.versions[NodeId{3}], 2U) << to_underlying(id);
}

TEST_P(SummaryOverlayTest, RevokedSourceIsReplacedBeforeTheNextStatement) {
  environment.path.settings.frame_time = 8ms;
  create_overlay(24);
  revoke_device(NodeId{11});
  environment.path.silent_ids = {NodeId{11}};
  for (auto& [id, node] : nodes) node.overlay.handle_state_change();
  run_overlay(100ms);
  get_node(9).publish_statement(2);
  // The path is now 9, 10, 12, 13.
  run_overlay(250ms);
  EXPECT_EQ(get_node(13).versions[NodeId{9}], 2U);
}

TEST_P(SummaryOverlayTest, StatementOfASmallFarmPassesNoOtherPump) {
  create_overlay(6);
  get_pump(6).network.other_pump_ids.push_back(NodeId{3});
  get_node(6).publish_statement(2);
  run_overlay(environment.path.settings.latency + 20ms);
  for (auto& [id, node] : nodes) EXPECT_EQ(node.versions[NodeId{6}], 2U) << to_underlying(id);
  // It opens no link.
  run_overlay(200s);
  EXPECT_EQ(count_datagrams(6, 1) + count_datagrams(1, 6), 1U);
}

TEST_P(SummaryOverlayTest, BacklogThatHoldsTheKeepalivesIsNoLossOfALink) {
  create_overlay(4);
  environment.path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.priority != SegmentPriority::kExpedited;
  };
  run_overlay(3 * kLinkTimeout);
  for (const auto& [id, node] : nodes) EXPECT_EQ(node.loss_count, 0);
  environment.path.silent_ids = {NodeId{4}};
  run_overlay(kLinkTimeout + 2s);
  EXPECT_EQ(get_node(3).loss_count, 1);
}

TEST_P(SummaryOverlayTest, DirectLinkWaitsForItsHopsAndEndsUnlessItDelivers) {
  create_overlay(24);
  get_pump(3).network.route_costs[NodeId{20}] = 60;
  get_node(3).overlay.open_direct_link(NodeId{20});
  run_overlay(40s);
  EXPECT_EQ(count_datagrams(3, 20), 0U);
  run_overlay(40s);
  EXPECT_GT(count_datagrams(3, 20), 0U);
  publish_all(2);
  run_overlay(kDirectLinkTime + kLinkKeepaliveInterval);
  environment.path.history.clear();
  run_overlay(2 * kLinkTimeout);
  EXPECT_EQ(count_datagrams(3, 20) + count_datagrams(20, 3), 0U);
  EXPECT_EQ(get_node(3).loss_count + get_node(20).loss_count, 0);
}

TEST_P(SummaryOverlayTest, LateRecordCancelsTheRequestForADirectLink) {
  create_overlay(24);
  get_pump(3).network.route_costs[NodeId{20}] = 60;
  get_node(3).overlay.open_direct_link(NodeId{20});
  run_overlay(30s);
  get_node(20).publish_statement(2);
  run_overlay(200s);
  EXPECT_EQ(count_datagrams(3, 20), 0U);
}

}  // namespace
}  // namespace fieldmesh::test

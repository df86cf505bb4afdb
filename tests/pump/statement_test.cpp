#include "pump/statement.h"

#include "pump/silence_limits.h"
#include "pump/summary_limits.h"
#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

class StatementTest : public testing::Test {
 protected:
  static Summary make_summary(SummaryVersion version) {
    return {
        .pump_id = NodeId{5},
        .version = version,
        .clock_id = 77,
        .digest = {1},
        .wall_offset = -600s,
        .evidence = OrderEvidence{WallTime{1'799'999'000s}, 90s, 1200ms, {3, 4}, {{NodeId{2}, 70}}},
        .device_hash = 9,
        .unheard_hash = 8,
        .has_table = true,
        .table = {{6}, 400},
        .table_changes = {7, 7},
        .confirmed_subset = ConfirmedSubset{{{5}, 30}, {3}},
        .status = {{2}, 12},
        .missing_devices = {{NodeId{40}, 3}},
        .challenges = {1'799'999'990'000, 1'799'999'999'000, {NodeId{2}, NodeId{9}}, true},
        .echoes = {{NodeId{2}, 11, -1'700'000'000'000ms}},
        .group_echo = GroupEcho{{4}, {{NodeId{3}, 0, 2s}, {NodeId{70'000}, 0, -300ms}}}};
  }

  TestEnvironment environment{1};
  DeviceSigner signer{PrivateKey{}};
  SignedSummary base = sign_summary(signer, make_summary(1'800'000'000'000));
};

TEST_F(StatementTest, KeepsEveryFieldWithAndWithoutABase) {
  EXPECT_EQ(parse_summary(NodeId{5}, base.summary.version, base.bytes).value().summary,
            base.summary);
  const SummaryVersion version = base.summary.version + 5000;
  for (const Summary& summary : {make_summary(version), Summary{NodeId{5}, version}}) {
    EXPECT_EQ(parse_statement(sign_statement(signer, summary, &base), &base), summary);
    EXPECT_EQ(parse_statement(sign_statement(signer, summary, nullptr), &base), summary);
  }
}

TEST_F(StatementTest, LargestSummaryOfAFarmWithScatteredIdsFits) {
  Summary summary = make_summary(base.summary.version);
  const auto make_id = [](std::size_t index, std::size_t count) {
    return NodeId{static_cast<std::uint32_t>((index + 1) * (kMaxNodeId / count))};
  };
  summary.table_patch = summary.table;
  summary.table_changes.resize(kMaxInlineChangeBytes);
  summary.confirmed_subset.value().changes.resize(kMaxInlineChangeBytes);
  ConfirmationTable& silent_pumps = summary.evidence.value().silent_pumps = {};
  std::vector<ClockEcho>& members = summary.group_echo.value().members = {};
  for (std::size_t index = 0; index + 1 < kMaxPumpCount; ++index) {
    silent_pumps.push_back({make_id(index, kMaxPumpCount), kMaxPumpSilenceTime / 1s});
    members.push_back({make_id(index, kMaxPumpCount), 0, -1'700'000'000s});
  }
  summary.missing_devices = {};
  summary.challenges.ids = {};
  summary.echoes = {};
  for (std::size_t index = 0; index < kMaxMissingIdCount; ++index) {
    const NodeId id = make_id(index, kMaxMissingIdCount);
    summary.missing_devices.push_back({id, kMaxNodeId});
    summary.challenges.ids.push_back(id);
    if (index < kMaxSingleEchoCount) summary.echoes.push_back({id, 1, -1'700'000'000s});
  }
  const ByteVector bytes = sign_summary(signer, summary).bytes;
  const auto parsed = parse_summary(summary.pump_id, summary.version, bytes);
  ASSERT_TRUE(parsed);
  EXPECT_EQ(parsed->summary, summary);
}

TEST_F(StatementTest, NeedsTheSummaryThatItWasBasedOn) {
  const auto statement = sign_statement(signer, make_summary(base.summary.version + 1), &base);
  Summary other = base.summary;
  other.clock_id = 78;
  const SignedSummary other_boot = sign_summary(signer, other);
  EXPECT_FALSE(parse_statement(statement, &other_boot));
  EXPECT_FALSE(parse_statement(statement, nullptr));
}

TEST_F(StatementTest, SignatureCoversTheDigestAndTheVersion) {
  const auto is_accepted = [this](const SignedStatement& statement) {
    return verify_statement(environment.crypto, signer.get_verification_key(), statement);
  };
  const auto original = sign_statement(signer, make_summary(base.summary.version + 1), &base);
  EXPECT_TRUE(is_accepted(original));
  EXPECT_FALSE(is_accepted({original.pump_id, original.version, {2}, original.bytes}));
  EXPECT_FALSE(
      is_accepted({original.pump_id, original.version + 1, original.digest, original.bytes}));
}

}  // namespace
}  // namespace fieldmesh::test

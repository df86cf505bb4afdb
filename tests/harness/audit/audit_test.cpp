#include <gmock/gmock.h>

#include "core/link/link_keys.h"
#include "core/wire/codec.h"
#include "harness/audit/frame_audit.h"
#include "harness/audit/loop_audit.h"
#include "harness/audit/nonce_audit.h"
#include "support/check_names.h"

namespace fieldmesh::harness {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kPump{1};
constexpr NodeId kRelay{2};
constexpr NodeId kLeaf{3};
constexpr NodeId kThief{4};
constexpr NodeIndex kRelayIndex = 1;
constexpr NodeIndex kLeafIndex = 2;
constexpr KeyCommitment kOldKey{0xA0, 0xA0};
constexpr KeyCommitment kNewKey{0xB0, 0xB0};

class AuditTest : public testing::Test {
 protected:
  std::set<std::string> get_failed_checks() const {
    return collect_check_names(log.get_violations());
  }

  Field field{{{kPump, Role::kPump},
               {.id = kRelay, .pump_id = kPump},
               {.id = kLeaf, .pump_id = kPump},
               {.id = kThief, .pump_id = kPump}},
              268,
              1};
  ViolationList log;
};

/// The relay revokes the thief at 10 s.
class FrameAuditTest : public AuditTest {
 protected:
  explicit FrameAuditTest(Duration radio_latency = {})
      : audit(
            field, log, [this](const Frame& /*frame*/) { return opened_epoch; }, radio_latency) {
    audit.record_adoption(0s, kRelayIndex, Epoch{0}, kOldKey);
    audit.record_revocation(10s, kRelayIndex, kThief);
    audit.record_adoption(10s, kLeafIndex, Epoch{1}, kNewKey);
  }

  void transmit_frame(ScenarioTime time, FrameType type, NodeId destination,
                      const KeyCommitment& key) {
    const FrameBuffer frame = encode_frame_header({type, kRelay, destination, get_key_id(key)});
    audit.check_transmission(time, {.sender = kRelayIndex, .bytes = frame});
  }

  void apply_step(Action action, DiskMode disk = DiskMode::kKeep) {
    audit.handle_step({{.action = action, .disk = disk}, {kRelayIndex}});
  }

  std::optional<Epoch> opened_epoch;
  FrameAudit audit;
};

TEST_F(FrameAuditTest, AcceptsCorrectBehavior) {
  transmit_frame(11s, FrameType::kPacket, kPump, kNewKey);
  transmit_frame(11s, FrameType::kStatus, kPump, kOldKey);  // Under the pairwise key alone.
  audit.check_acceptance(11s, kRelayIndex, kLeaf, Epoch{0});
  audit.check_acceptance(11s, kLeafIndex, kThief, Epoch{1});  // The leaf has not revoked it.
  audit.check_forwarding(11s, kRelayIndex, kLeaf, kPump, kPump);
  audit.check_wrap(11s, kRelayIndex, kLeaf);
  EXPECT_THAT(log.get_violations(), IsEmpty());
}

TEST_F(FrameAuditTest, DetectsFrameAboveSizeLimit) {
  const Bytes<kMaxFrameBytes + 1> bytes{};
  audit.check_transmission(0s, {.bytes = ByteView(bytes).first(kMaxFrameBytes)});
  EXPECT_THAT(log.get_violations(), IsEmpty());
  audit.check_transmission(0s, {.bytes = bytes});
  EXPECT_THAT(get_failed_checks(), ElementsAre("frame_size"));
}

TEST_F(FrameAuditTest, DetectsFrameToRevokedNode) {
  transmit_frame(10s, FrameType::kHelloReply, kThief, kNewKey);
  EXPECT_THAT(get_failed_checks(), ElementsAre("revoked_addressed"));
}

TEST_F(FrameAuditTest, DetectsSupersededKeyBeforeNewKeyIsAdopted) {
  transmit_frame(10s, FrameType::kPacket, kPump, kOldKey);
  EXPECT_THAT(get_failed_checks(), ElementsAre("superseded_key"));
}

TEST_F(FrameAuditTest, ResolvesAKeyIdCollisionByOpeningTheFrame) {
  opened_epoch = Epoch{1};
  transmit_frame(10s, FrameType::kPacket, kLeaf, kOldKey);
  EXPECT_THAT(log.get_violations(), IsEmpty());
  opened_epoch = Epoch{0};
  transmit_frame(11s, FrameType::kPacket, kLeaf, kOldKey);
  EXPECT_THAT(get_failed_checks(), ElementsAre("superseded_key"));
}

TEST_F(FrameAuditTest, DetectsSupersededBeaconAfterRotation) {
  audit.record_state(20s, kRelayIndex, Epoch{2});
  transmit_frame(21s, FrameType::kBeacon, kNoNode, kNewKey);
  EXPECT_THAT(get_failed_checks(), ElementsAre("superseded_key"));
}

TEST_F(FrameAuditTest, DetectsFrameAcceptedFromRevokedNode) {
  audit.check_acceptance(11s, kRelayIndex, kThief, Epoch{0});
  EXPECT_THAT(get_failed_checks(), ElementsAre("revoked_accepted"));
}

TEST_F(FrameAuditTest, DetectsPacketFromToAndThroughRevokedNode) {
  audit.check_forwarding(11s, kRelayIndex, kThief, kPump, kPump);
  audit.check_forwarding(11s, kRelayIndex, kPump, kThief, kLeaf);
  audit.check_forwarding(11s, kRelayIndex, kLeaf, kPump, kThief);
  EXPECT_THAT(get_failed_checks(), ElementsAre("revoked_forwarded"));
  EXPECT_EQ(log.get_violations().size(), 3U);
}

TEST_F(FrameAuditTest, DetectsWrapForRevokedNodeAfterRestart) {
  apply_step(Action::kRestart);
  audit.check_wrap(11s, kRelayIndex, kThief);
  EXPECT_THAT(get_failed_checks(), ElementsAre("revoked_wrapped"));
}

TEST_F(FrameAuditTest, DetectsFrameAcceptedUnderRetiredEpoch) {
  audit.record_retirement(kRelayIndex, Epoch{0});
  audit.check_acceptance(15s, kRelayIndex, kLeaf, Epoch{1});
  EXPECT_THAT(log.get_violations(), IsEmpty());
  audit.check_acceptance(15s, kRelayIndex, kLeaf, Epoch{0});
  EXPECT_THAT(get_failed_checks(), ElementsAre("retired_key"));
}

TEST_F(FrameAuditTest, ResetsKnowledgeWithReplacedDisk) {
  apply_step(Action::kRestart, DiskMode::kEmpty);
  transmit_frame(11s, FrameType::kPacket, kThief, kOldKey);
  EXPECT_THAT(log.get_violations(), IsEmpty());
}

TEST_F(FrameAuditTest, ExemptsStolenNode) {
  apply_step(Action::kSteal);
  transmit_frame(11s, FrameType::kPacket, kThief, kOldKey);
  audit.check_wrap(11s, kRelayIndex, kThief);
  EXPECT_THAT(log.get_violations(), IsEmpty());
}

TEST_F(FrameAuditTest, LimitsViolationsPerCheck) {
  for (int count = 0; count < 10'100; ++count) audit.check_wrap(11s, kRelayIndex, kThief);
  EXPECT_EQ(log.get_violations().size(), ViolationList::kMaxKeptPerCheck);
}

class RealTimeFrameAuditTest : public FrameAuditTest {
 protected:
  RealTimeFrameAuditTest() : FrameAuditTest(100ms) {}
};

TEST_F(RealTimeFrameAuditTest, AllowsOnlyRadioLatency) {
  transmit_frame(10s + 99ms, FrameType::kPacket, kThief, kOldKey);
  EXPECT_THAT(log.get_violations(), IsEmpty());
  transmit_frame(10s + 100ms, FrameType::kPacket, kThief, kOldKey);
  EXPECT_THAT(get_failed_checks(), ElementsAre("revoked_addressed", "superseded_key"));
}

class LoopAuditTest : public AuditTest {
 protected:
  /// The thief routes through the leaf, and the leaf through the relay.
  void sample_routes(ScenarioTime time, NodeId relay_next_hop) {
    NodeIndex node = kRelayIndex;
    for (const NodeId next_hop : {relay_next_hop, kRelay, kLeaf}) {
      audit.add_routes(node++, std::array{RouteStatus{kPump, next_hop}});
    }
    audit.check_sample(time);
  }

  LoopAudit audit{field, log};
};

TEST_F(LoopAuditTest, AcceptsTransientLoops) {
  sample_routes(0s, kLeaf);
  sample_routes(25s, kLeaf);
  sample_routes(30s, kPump);
  sample_routes(35s, kLeaf);
  EXPECT_THAT(log.get_violations(), IsEmpty());
}

TEST_F(LoopAuditTest, NamesNodesOfLastingLoop) {
  sample_routes(0s, kLeaf);
  sample_routes(LoopAudit::kMaxLoopDuration, kLeaf);
  EXPECT_THAT(get_failed_checks(), ElementsAre("routing_loop"));
  EXPECT_THAT(log.get_violations(), ElementsAre(testing::Field(&Violation::node, kRelay),
                                                testing::Field(&Violation::node, kLeaf)));
}

class NonceAuditTest : public testing::Test {
 protected:
  void seal_message(std::uint8_t key_byte, std::uint32_t counter, std::string_view associated_data,
                    std::string_view plaintext) {
    SymmetricKey key;
    key.fill(key_byte);
    ByteVector output(plaintext.size() + kTagBytes);
    recorder.seal_aead(key, encode_integer<sizeof(AeadNonce)>(counter), to_bytes(associated_data),
                       to_bytes(plaintext), output);
  }

  HostCrypto crypto;
  int reuse_count = 0;
  NonceAudit audit{[this](const Seal& /*seal*/) { ++reuse_count; }};
  SealRecorder recorder{crypto, [this](const SealFingerprint& fingerprint) {
                          audit.check_seals(std::array{Seal{.fingerprint = fingerprint}});
                        }};
};

TEST_F(NonceAuditTest, AcceptsRetransmissionAndOtherKeyOrNonce) {
  seal_message(1, 1, "header", "reading");
  seal_message(1, 1, "header", "reading");
  seal_message(1, 2, "header", "command");
  seal_message(2, 1, "header", "command");
  EXPECT_EQ(reuse_count, 0);
}

TEST_F(NonceAuditTest, DetectsEveryRepeatedCounterOfALink) {
  const auto seal_frame = [this](std::uint32_t source, std::uint32_t counter) {
    seal_link_frame(recorder, {}, {FrameType::kStatus, NodeId{source}, NodeId{9}}, counter, {});
  };
  for (std::uint32_t counter = 100; counter-- > 0;) {
    seal_frame(1, counter);
    seal_frame(2, counter);
  }
  EXPECT_EQ(reuse_count, 0);
  for (std::uint32_t counter = 0; counter < 100; ++counter) seal_frame(1, counter);
  EXPECT_EQ(reuse_count, 100);
}

TEST_F(NonceAuditTest, DetectsReuseAfterTableGrowth) {
  for (std::uint32_t counter = 0; counter < 5000; ++counter)
    seal_message(1, counter, "header", "reading");
  EXPECT_EQ(reuse_count, 0);
  seal_message(1, 0, "header", "command");
  seal_message(1, 1, "HEADER", "reading");
  EXPECT_EQ(reuse_count, 2);
}

}  // namespace
}  // namespace fieldmesh::harness

#include <gmock/gmock.h>

#include "core/epoch/key_store.h"
#include "core/epoch/state_hasher.h"
#include "core/epoch/status_message.h"
#include "core/routing/beacon.h"
#include "core/storage/page_map.h"
#include "harness/adversary/stolen_secrets.h"
#include "support/simulated_mesh.h"

namespace fieldmesh::harness {
namespace {

using testing::ElementsAre;

constexpr NodeId kPump{1};
constexpr NodeId kThief{3};

/// Runs a rotation and then a revocation. Each test replays the air, with or without a leak, to an
/// adversary of its own.
class SecrecyTest : public testing::Test {
 protected:
  explicit SecrecyTest(const std::string& settings = "")
      : mesh(build_small_scenario(settings + R"(
            event = [{ at_s = 2, action = "rotate", via = [2] },
                     { at_s = 15, action = "revoke", nodes = [3], via = [2] }])")) {
    mesh.simulation.get_medium().add_tap([this](const radio::Transmission& transmission) {
      if (parse_frame(transmission.bytes)) air.emplace_back(transmission.bytes);
    });
    mesh.simulation.run_until(30s);
  }

  Measurements check_air() {
    Adversary adversary(*mesh.run);
    for (const FrameBuffer& bytes : air) {
      const auto sender = mesh.run->get_field().find_index(parse_frame(bytes)->header.source);
      adversary.record_transmission({.sender = sender.value(), .bytes = bytes});
    }
    for (const Step& step : mesh.run->get_steps()) adversary.handle_step(step);
    Measurements measurements;
    adversary.add_results(measurements);
    return measurements;
  }

  const Identity& get_thief_identity() { return mesh.simulation.get_node(kThief).get_identity(); }

  HostCrypto crypto;
  std::vector<FrameBuffer> air;
  SimulatedMesh mesh;
};

TEST_F(SecrecyTest, ThiefOpensEverythingBeforeRevocationAndNothingAfter) {
  const Measurements measurements = check_air();
  EXPECT_THAT(measurements.violations, testing::IsEmpty());
  const auto& secrecy = measurements.extra["secrecy"];
  // That of epoch 0, and the drawn and the final key of the rotation.
  EXPECT_EQ(secrecy["obtained_epoch_key_count"], 3);
  for (const auto& [kind, counts] : secrecy["control"].items()) {
    EXPECT_GT(counts["opened"], 0) << kind;
    EXPECT_EQ(counts["opened"], counts["tried"]) << kind;
  }
  EXPECT_GT(secrecy["trials"]["tried"], 1000);
  EXPECT_EQ(secrecy["trials"]["opened"], 0);
}

/// With a history, no node reports the provisioned key until one loses its key store.
class InitialKeyTest : public SecrecyTest {
 protected:
  InitialKeyTest() : SecrecyTest("history = { revoked_count = 5 }") {
    const EpochKey key = bind_key(crypto, Epoch{0}, compute_state_digest(crypto, {}, {}),
                                  get_thief_identity().initial_epoch_key);
    mesh.run->get_history().record_epoch(31s, node, key.epoch, key.commitment);
  }

  NodeIndex node = mesh.run->get_field().find_index(kPump).value();
};

TEST_F(InitialKeyTest, DetectsItsUse) {
  EXPECT_THAT(collect_check_names(check_air().violations), ElementsAre("secrecy"));
}

TEST_F(InitialKeyTest, ReportThatIsRetiredAtOnceIsNoAdoption) {
  mesh.run->get_history().record_retirement(31s, node, Epoch{0});
  EXPECT_THAT(check_air().violations, testing::IsEmpty());
}

/// Has what a neighbour of the thief needs to wrap the new key for it.
class LeakedWrapTest : public SecrecyTest {
 protected:
  LeakedWrapTest() {
    StolenSecrets secrets(crypto);
    secrets.add_identity(get_thief_identity());
    for (const FrameBuffer& bytes : air) secrets.analyze_frame(*parse_frame(bytes));
    for (const FieldNode& node : mesh.run->get_field().get_nodes()) {
      if (const LinkSession* found = secrets.find_session(node.id, kThief)) {
        neighbor = node.id;
        session = *found;
      }
    }
  }

  KeyWrap wrap_new_key() {
    DiskImage image = mesh.simulation.get_node(neighbor).get_disk().capture_image();
    PageMap pages(image.flash);
    return wrap_key(crypto, session.pairwise_key, {neighbor, kThief, state, commitment},
                    KeyStore(pages).load_key().value().key);
  }

  NodeId neighbor{};
  LinkSession session;
  RevocationState state = mesh.get_status(kPump).state;
  KeyCommitment commitment = mesh.get_status(kPump).key_commitment.value();
};

TEST_F(LeakedWrapTest, DetectsWrapInStatus) {
  const StatusMessage leak{
      .epoch = state.epoch, .digest = state.digest, .key = {{commitment, wrap_new_key()}}};
  air.push_back(seal_link_frame(crypto, session.control_key, {FrameType::kStatus, neighbor, kThief},
                                1000, encode_status(leak)));
  EXPECT_THAT(collect_check_names(check_air().violations), ElementsAre("secrecy"));
}

TEST_F(LeakedWrapTest, DetectsWrapInKeyOffer) {
  KeyOffer leak{.epoch = state.epoch, .commitment = commitment};
  leak.wraps.push_back({get_short_id(kThief), wrap_new_key()});
  air.push_back(encode_key_offer(neighbor, leak));
  EXPECT_THAT(collect_check_names(check_air().violations), ElementsAre("secrecy"));
}

TEST_F(LeakedWrapTest, KeyWhoseStateIsLearnedAfterItsOfferIsNoLeak) {
  const RevocationState other_state{Epoch{9}, StateDigest{9}};
  const EpochKey key = bind_key(crypto, other_state.epoch, other_state.digest, {});
  KeyOffer offer{.epoch = key.epoch, .commitment = key.commitment};
  offer.wraps.push_back(
      {get_short_id(kThief), wrap_key(crypto, session.pairwise_key,
                                      {neighbor, kThief, other_state, key.commitment}, key.key)});
  air.push_back(encode_key_offer(neighbor, offer));
  air.push_back(encode_beacon(crypto, neighbor, key, {}));
  // Its wrap does not open, so it reveals only the state.
  const StatusMessage status{
      .epoch = key.epoch, .digest = other_state.digest, .key = {{key.commitment, {}}}};
  air.push_back(seal_link_frame(crypto, session.control_key, {FrameType::kStatus, neighbor, kThief},
                                1000, encode_status(status)));
  EXPECT_THAT(check_air().violations, testing::IsEmpty());
}

TEST_F(SecrecyTest, DetectsWrapProtectedOnlyByOldEpochKey) {
  air.push_back(seal_link_frame(crypto, get_thief_identity().initial_epoch_key,
                                {FrameType::kStatus, kPump, NodeId{2}}, 0, encode_status({})));
  EXPECT_THAT(collect_check_names(check_air().violations), ElementsAre("secrecy"));
}

TEST_F(SecrecyTest, DetectsEpochKeyDerivedFromOldOne) {
  const auto key =
      take_prefix<SymmetricKey>(crypto.compute_hash({get_thief_identity().initial_epoch_key}));
  air.push_back(encode_beacon(crypto, kPump, bind_key(crypto, Epoch{2}, {}, key), {}));
  EXPECT_THAT(collect_check_names(check_air().violations), ElementsAre("secrecy"));
}

TEST_F(SecrecyTest, ControlFailsIfAdversaryCannotDeriveSessions) {
  std::erase_if(air, [](const FrameBuffer& bytes) { return is_handshake(FrameType{bytes[0]}); });
  EXPECT_THAT(collect_check_names(check_air().violations), ElementsAre("secrecy_control"));
}

TEST(SecrecyControl, IgnoresAWrapForAnHonestNodeWithTheThiefsShortId) {
  SimulatedMesh mesh(R"(
    warmup_s = 20
    duration_s = 10
    radio = { power = "always_on" }
    field = { nodes = [[1, "pump", 0, 0], [3, "controller", 50, 0], [65539, "controller", 0, 50]] }
    event = [{ at_s = 2, action = "revoke", nodes = [3], via = [1] }])");
  EXPECT_THAT(mesh.run_and_check().violations, testing::IsEmpty());
}

}  // namespace
}  // namespace fieldmesh::harness

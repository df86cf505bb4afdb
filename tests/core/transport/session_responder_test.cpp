// The reuse of a pump's ephemeral key.
#include "core/wire/codec.h"
#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

struct SessionResponderTest : testing::Test, Testbed {
  /// Returns the ephemeral key of a reply that `identity` could open.
  PublicKey run_handshake(const Identity& identity) {
    SessionInitiator initiator(environment.crypto, environment, identity);
    const Segment reply = respond_to_hello(initiator.make_hello({})).reply;
    EXPECT_TRUE(initiator.open_reply(reply, kPumpId));
    return Reader(ByteView(reply).subspan(1)).read_array<PublicKey>();
  }
  SessionResponse respond_to_hello(ByteView hello) {
    return responder
        .respond_to_hello(environment.crypto, environment, pump.identity,
                          parse_session_hello(hello).value(), {})
        .value();
  }
  Identity issue_identity(std::uint32_t id) {
    return environment.authority.issue_identity(environment, NodeId{id}, Role::kController,
                                                kPumpId);
  }

  SessionResponder responder;
};

TEST_F(SessionResponderTest, OneKeyServesABoundedNumberOfControllers) {
  const PublicKey first_key = run_handshake(issue_identity(1000));
  for (std::uint32_t id = 1001; id < 1064; ++id)
    EXPECT_EQ(run_handshake(issue_identity(id)), first_key);
  EXPECT_NE(run_handshake(issue_identity(1064)), first_key);
}

TEST_F(SessionResponderTest, ReplayedHelloNeverGetsTheSameKeys) {
  SessionInitiator initiator(environment.crypto, environment, controller.identity);
  const Segment hello = initiator.make_hello({});
  const SessionResponse first = respond_to_hello(hello);
  run_handshake(issue_identity(1000));
  EXPECT_FALSE(std::ranges::equal(respond_to_hello(hello).reply, first.reply));
}

}  // namespace
}  // namespace fieldmesh::test

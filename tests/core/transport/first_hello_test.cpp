// The priority of the first hello of a handshake.
#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

TEST(FirstHelloTest, IsNotDiscardableAfterAMoveDuringAHandshake) {
  Testbed testbed;
  const TransportContext context = testbed.controller.make_context();
  ControllerSession session(context);
  session.expedite_hello();
  session.send_hello();

  session.reset_session();
  session.expedite_hello();
  session.send_hello();

  ASSERT_EQ(testbed.path.history.size(), 2U);
  EXPECT_EQ(testbed.path.history.back().priority, SegmentPriority::kNormal);
}

}  // namespace
}  // namespace fieldmesh::test

// A pump's answers to the route checks of a neighbour that holds real keys.
#include <gmock/gmock.h>

#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class RouteCheckResponderTest : public testing::Test {
 protected:
  RouteCheckResponderTest() {
    sender.request_session(pump.id);
    mesh.run_for(40s);
  }

  Packet send_packet(ByteView body, NodeId origin, bool is_unanswered = false) {
    Packet packet{.hop_count = 4,
                  .origin = origin,
                  .destination = pump.id,
                  .is_unanswered = is_unanswered,
                  .serial = ++serial};
    packet.body.assign(body);
    sender.received_packets.clear();
    sender.send_frame(pump, FrameType::kPacket, encode_packet(packet));
    mesh.run_for(100ms);
    return packet;
  }
  void send_report(NodeId suspect_id, const Certificate& certificate, const SymmetricKey& tag_key) {
    const RouteCheckRequest request{.suspect = suspect_id, .certificate = certificate};
    send_packet(encode_route_check(mesh.crypto, &tag_key, request), certificate.id);
  }
  ByteView request_reply(const PacketDigest& sample) {
    const RouteCheckRequest request{.sample = sample, .certificate = sender.identity.certificate};
    send_packet(encode_route_check(mesh.crypto, nullptr, request), sender.id);
    return sender.received_packets.at(0).body;
  }
  SampleStatus query_status(const Packet& sample) {
    return parse_route_check_reply(request_reply(compute_packet_digest(mesh.crypto, sample)))
        .value()
        .status;
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  ScriptedDevice& sender = mesh.add_device<ScriptedDevice>(NodeId{2}, {pump.id});
  ScriptedDevice& other = mesh.add_device<ScriptedDevice>(NodeId{3});
  SymmetricKey key =
      derive_route_check_key(mesh.crypto, sender.identity, pump.identity.certificate).value();
  std::uint8_t serial = 0;
};

TEST_F(RouteCheckResponderTest, TagCoversEveryByteOfTheReply) {
  RouteCheckBody body(request_reply({}));
  EXPECT_EQ(parse_route_check_reply(body).value().hop_count, 5);
  ASSERT_TRUE(verify_route_check_tag(mesh.crypto, key, body));
  for (std::uint8_t& byte : body) {
    ++byte;
    EXPECT_FALSE(verify_route_check_tag(mesh.crypto, key, body));
    --byte;
  }
}

TEST_F(RouteCheckResponderTest, SampleIsMissingOnlyIfTheRecordWouldHaveIt) {
  Packet packet = send_packet(to_bytes("reading"), sender.id, /*is_unanswered=*/true);
  EXPECT_EQ(query_status(packet), SampleStatus::kDelivered);
  ++packet.body[0];
  EXPECT_EQ(query_status(packet), SampleStatus::kMissing);
  pump.restart_node();
  sender.request_session(pump.id);
  mesh.run_for(10s);
  EXPECT_EQ(query_status(packet), SampleStatus::kUnknown);
}

TEST_F(RouteCheckResponderTest, ReportNeedsTheReportersKeyAndCertificate) {
  send_report(NodeId{9}, other.identity.certificate, key);
  Certificate renamed = sender.identity.certificate;
  renamed.id = other.id;
  send_report(NodeId{9}, renamed, key);
  EXPECT_THAT(pump.get_status().suspect_reports, IsEmpty());
  send_report(NodeId{9}, sender.identity.certificate, key);
  EXPECT_THAT(pump.get_status().suspect_reports, SizeIs(1));
}

TEST_F(RouteCheckResponderTest, OneNodeHoldsFewReportsForAQuarterOfAnHour) {
  for (std::uint32_t id = 10; id < 20; ++id)
    send_report(NodeId{id}, sender.identity.certificate, key);
  EXPECT_THAT(pump.get_status().suspect_reports, SizeIs(4));
  mesh.run_for(16min);
  EXPECT_THAT(pump.get_status().suspect_reports, IsEmpty());
}

}  // namespace
}  // namespace fieldmesh::test

#include "core/routing/duplicate_filter.h"

#include <gtest/gtest.h>

namespace fieldmesh {
namespace {

class DuplicateFilterTest : public testing::Test {
 protected:
  DuplicateFilterTest() {
    packet.body.assign(to_bytes("segment and tag"));
    EXPECT_TRUE(filter.accept_packet(packet));
  }

  DuplicateFilter filter;
  Packet packet{.hop_count = 5, .origin = NodeId{9}, .destination = NodeId{1}};
};

TEST_F(DuplicateFilterTest, RejectsACopyButNotAnotherSerialOriginOrTag) {
  EXPECT_FALSE(filter.accept_packet(packet));
  ++packet.serial;
  EXPECT_TRUE(filter.accept_packet(packet));
  packet.origin = NodeId{10};
  EXPECT_TRUE(filter.accept_packet(packet));
  ++packet.body[packet.body.size() - 1];
  EXPECT_TRUE(filter.accept_packet(packet));
}

TEST_F(DuplicateFilterTest, AcceptsTheSameSerialIfAnyByteOfTheBodyDiffers) {
  // The hellos of two boots differ only in the ephemeral key, which precedes the certificate.
  for (std::uint8_t& byte : packet.body) {
    ++byte;
    EXPECT_TRUE(filter.accept_packet(packet));
    EXPECT_FALSE(filter.accept_packet(packet));
  }
}

TEST_F(DuplicateFilterTest, AcceptsTheSameBodyAndSerialForAnotherDestination) {
  packet.destination = NodeId{2};
  EXPECT_TRUE(filter.accept_packet(packet));
}

TEST_F(DuplicateFilterTest, AcceptsAReturningPacketOnlyUpward) {
  ++packet.hop_count;
  EXPECT_FALSE(filter.accept_packet(packet));
  ++packet.hop_count;
  EXPECT_TRUE(filter.accept_packet(packet));
  EXPECT_FALSE(filter.accept_packet(packet));
  packet.kind = PacketKind::kDownward;
  packet.hop_count = kMaxHopCount;
  EXPECT_FALSE(filter.accept_packet(packet));
}

TEST_F(DuplicateFilterTest, HoldsTheLast40Packets) {
  Packet other = packet;
  for (other.serial = 1; other.serial < 40; ++other.serial)
    ASSERT_TRUE(filter.accept_packet(other));
  EXPECT_FALSE(filter.accept_packet(packet));
  ASSERT_TRUE(filter.accept_packet(other));
  EXPECT_TRUE(filter.accept_packet(packet));
}

TEST_F(DuplicateFilterTest, FiltersAnEmptyBody) {
  packet.body.clear();
  EXPECT_TRUE(filter.accept_packet(packet));
  EXPECT_FALSE(filter.accept_packet(packet));
}

}  // namespace
}  // namespace fieldmesh

#include "radio/remote/serial_framing.h"

#include <gmock/gmock.h>

namespace fieldmesh::radio {
namespace {

using ByteList = std::vector<std::uint8_t>;
using testing::ElementsAre;

ByteList encode_packet(const ByteList& datagram) {
  ByteList packet;
  encode_serial_packet(datagram, [&packet](std::uint8_t byte) { packet.push_back(byte); });
  return packet;
}

std::vector<ByteList> decode_packets(std::initializer_list<ByteList> parts) {
  SerialDecoder decoder;
  std::vector<ByteList> datagrams;
  for (const ByteList& part : parts) {
    for (const std::uint8_t byte : part) {
      if (const auto datagram = decoder.decode_byte(byte)) {
        datagrams.emplace_back(datagram->begin(), datagram->end());
      }
    }
  }
  return datagrams;
}

const ByteList kExampleDatagram{0x01, 0xC0, 0xDB};

TEST(SerialFramingTest, EncodesTheDocumentedExample) {
  EXPECT_THAT(encode_packet(kExampleDatagram),
              ElementsAre(0xC0, 0x01, 0xDB, 0xDC, 0xDB, 0xDD, 0x24, 0x78, 0x6F, 0x37, 0xC0));
}

TEST(SerialFramingTest, LargestDatagramPassesAndALargerOneDoesNot) {
  const ByteList largest(kMaxDatagramBytes, kSlipEnd);
  EXPECT_THAT(
      decode_packets({encode_packet(ByteList(kMaxDatagramBytes + 1)), encode_packet(largest)}),
      ElementsAre(largest));
}

TEST(SerialFramingTest, CorruptPacketDoesNotAffectTheNext) {
  const ByteList next{7};
  const ByteList packet = encode_packet(kExampleDatagram);
  for (std::size_t index = 1; index + 1 < packet.size(); ++index) {
    const ByteList truncated(packet.data(), &packet[index]);
    EXPECT_THAT(decode_packets({truncated, encode_packet(next)}), ElementsAre(next));
    for (unsigned mask = 1; mask <= UINT8_MAX; ++mask) {
      ByteList corrupt = packet;
      corrupt[index] ^= static_cast<std::uint8_t>(mask);
      EXPECT_THAT(decode_packets({corrupt, encode_packet(next)}), ElementsAre(next));
    }
  }
}

}  // namespace
}  // namespace fieldmesh::radio

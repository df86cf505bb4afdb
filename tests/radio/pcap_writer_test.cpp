#include "radio/pcap_writer.h"

#include <gmock/gmock.h>

#include <sstream>

namespace fieldmesh::radio {
namespace {

TEST(PcapWriterTest, WritesTheDocumentedBytes) {
  std::ostringstream output;
  PcapWriter(output).write_transmission(
      {.start_time = 2s + 5us, .channel = 7, .bytes = to_bytes("ab")}, NodeId{0x010203});
  const std::vector<std::uint8_t> expected{
      0xA1, 0xB2, 0xC3, 0xD4, 0, 2,   0,  4,    // Magic number and version.
      0,    0,    0,    0,    0, 0,   0,  0,    // Reserved.
      0,    0,    0,    253,  0, 0,   0,  147,  // Snapshot length and link type.
      0,    0,    0,    2,    0, 0,   0,  5,    // Timestamp.
      0,    0,    0,    7,    0, 0,   0,  7,    // Sizes.
      1,    7,    1,    2,    3, 'a', 'b'};
  const std::string contents = output.str();
  EXPECT_EQ(std::vector<std::uint8_t>(contents.begin(), contents.end()), expected);
}

}  // namespace
}  // namespace fieldmesh::radio

#include "radio/pcap_writer.h"

#include "core/wire/codec.h"

namespace fieldmesh::radio {
namespace {

/// Selects microsecond timestamps, and shows a reader that the file is big-endian.
constexpr std::uint32_t kPcapMagic = 0xA1B2C3D4;
constexpr std::uint16_t kPcapMajorVersion = 2;
constexpr std::uint16_t kPcapMinorVersion = 4;
constexpr std::uint32_t kLinkTypeUser0 = 147;
constexpr std::size_t kFileHeaderBytes = 24;
constexpr std::size_t kRecordHeaderBytes = 16;
constexpr std::uint8_t kPseudoHeaderVersion = 1;
constexpr std::size_t kPseudoHeaderBytes = 5;

}  // namespace

PcapWriter::PcapWriter(std::ostream& output) : output_(output) {
  ByteBuffer<kFileHeaderBytes> header;
  Writer(header)
      .write_u32(kPcapMagic)
      .write_u16(kPcapMajorVersion)
      .write_u16(kPcapMinorVersion)
      .write_u64(0)  // Reserved.
      .write_u32(kPseudoHeaderBytes + kMaxFrameBytes)
      .write_u32(kLinkTypeUser0);
  write_bytes(header);
}

void PcapWriter::write_transmission(const Transmission& transmission, NodeId sender_id) {
  const auto size = static_cast<std::uint32_t>(kPseudoHeaderBytes + transmission.bytes.size());
  ByteBuffer<kRecordHeaderBytes + kPseudoHeaderBytes> header;
  Writer(header)
      .write_u32(static_cast<std::uint32_t>(transmission.start_time / 1s))
      .write_u32(static_cast<std::uint32_t>(transmission.start_time % 1s / 1us))
      .write_u32(size)  // Captured.
      .write_u32(size)  // Original.
      .write_u8(kPseudoHeaderVersion)
      .write_u8(transmission.channel)
      .write_node_id(sender_id);
  write_bytes(header);
  write_bytes(transmission.bytes);
}

void PcapWriter::write_bytes(ByteView bytes) {
  output_.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
}

}  // namespace fieldmesh::radio

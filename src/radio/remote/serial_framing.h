// Datagrams on a serial line: SLIP (RFC 1055) around the datagram and its big-endian CRC-32.
#pragma once

#include "core/storage/crc32.h"
#include "core/wire/codec.h"
#include "radio/remote/protocol.h"

namespace fieldmesh::radio {

inline constexpr std::uint8_t kSlipEnd = 0xC0;
inline constexpr std::uint8_t kSlipEscape = 0xDB;
inline constexpr std::uint8_t kSlipEscapedEnd = 0xDC;
inline constexpr std::uint8_t kSlipEscapedEscape = 0xDD;
inline constexpr std::size_t kSerialChecksumBytes = 4;

/// Calls `write_byte` with each byte of the packet. Its leading delimiter ends any earlier noise.
template <typename ByteWriter>
void encode_serial_packet(ByteView datagram, ByteWriter write_byte) {
  const auto checksum = encode_integer<kSerialChecksumBytes>(compute_crc32(datagram));
  write_byte(kSlipEnd);
  for (const ByteView part : {datagram, ByteView(checksum)}) {
    for (const std::uint8_t byte : part) {
      if (byte == kSlipEnd || byte == kSlipEscape) {
        write_byte(kSlipEscape);
        write_byte(byte == kSlipEnd ? kSlipEscapedEnd : kSlipEscapedEscape);
      } else {
        write_byte(byte);
      }
    }
  }
  write_byte(kSlipEnd);
}

/// Drops a packet that is too long, or has an invalid escape or a wrong checksum.
class SerialDecoder {
 public:
  /// Returns the datagram that `byte` completes. It is valid until the next call.
  std::optional<ByteView> decode_byte(std::uint8_t byte);
  std::uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  std::optional<ByteView> finish_packet();

  ByteBuffer<kMaxDatagramBytes + kSerialChecksumBytes> packet_;
  bool is_escaped_ = false;
  bool is_malformed_ = false;
  std::uint64_t dropped_count_ = 0;
};

}  // namespace fieldmesh::radio

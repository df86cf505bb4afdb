#include "radio/remote/serial_framing.h"

#include <utility>

namespace fieldmesh::radio {

std::optional<ByteView> SerialDecoder::decode_byte(std::uint8_t byte) {
  if (byte == kSlipEnd) return finish_packet();
  if (std::exchange(is_escaped_, false)) {
    is_malformed_ |= byte != kSlipEscapedEnd && byte != kSlipEscapedEscape;
    byte = byte == kSlipEscapedEnd ? kSlipEnd : kSlipEscape;
  } else if (byte == kSlipEscape) {
    is_escaped_ = true;
    return std::nullopt;
  }
  is_malformed_ |= packet_.full();
  if (!is_malformed_) packet_.push_back(byte);
  return std::nullopt;
}

std::optional<ByteView> SerialDecoder::finish_packet() {
  const ByteView packet = packet_;
  const bool is_malformed = is_malformed_ || is_escaped_;
  packet_.clear();  // Keeps the bytes.
  is_escaped_ = is_malformed_ = false;
  if (packet.empty() && !is_malformed) return std::nullopt;
  if (!is_malformed && packet.size() > kSerialChecksumBytes) {
    const ByteView datagram = packet.first(packet.size() - kSerialChecksumBytes);
    if (Reader(packet.last(kSerialChecksumBytes)).read_u32() == compute_crc32(datagram)) {
      return datagram;
    }
  }
  ++dropped_count_;
  return std::nullopt;
}

}  // namespace fieldmesh::radio

#include "firmware/serial_link.h"

namespace fieldmesh::firmware {

std::optional<ByteView> SerialLink::receive_datagram() {
  while (true) {
    if (undecoded_.empty()) undecoded_ = ByteView(input_).first(port_.read_bytes(input_));
    if (undecoded_.empty()) return std::nullopt;
    const std::uint8_t byte = undecoded_.front();
    undecoded_ = undecoded_.subspan(1);
    if (const auto datagram = decoder_.decode_byte(byte)) return datagram;
  }
}

void SerialLink::send_datagram(ByteView datagram) {
  ByteBuffer<kBlockBytes> block;
  radio::encode_serial_packet(datagram, [&](std::uint8_t byte) {
    if (block.full()) {
      port_.write_bytes(block);
      block.clear();
    }
    block.push_back(byte);
  });
  port_.write_bytes(block);
}

}  // namespace fieldmesh::firmware

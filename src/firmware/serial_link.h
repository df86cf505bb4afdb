// Datagrams over a serial port, in the framing of docs/serial-radio.md.
#pragma once

#include "radio/remote/serial_framing.h"

namespace fieldmesh::firmware {

/// What a board implements for a UART or a USB serial device.
class SerialPort {
 public:
  /// Does not wait. Returns the number of received bytes that it has stored in `output`.
  virtual std::size_t read_bytes(MutableByteView output) = 0;
  /// May wait for room in its buffer, and may drop the bytes while nothing is connected.
  virtual void write_bytes(ByteView bytes) = 0;

 protected:
  ~SerialPort() = default;
};

class SerialLink {
 public:
  explicit SerialLink(SerialPort& port) : port_(port) {}

  /// Returns the next datagram that has arrived. It is valid until the next call.
  std::optional<ByteView> receive_datagram();
  void send_datagram(ByteView datagram);

 private:
  static constexpr std::size_t kBlockBytes = 256;

  SerialPort& port_;
  radio::SerialDecoder decoder_;
  Bytes<kBlockBytes> input_{};
  /// The bytes of `input_` that the decoder has not seen.
  ByteView undecoded_;
};

}  // namespace fieldmesh::firmware

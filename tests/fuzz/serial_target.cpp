// What a radio co-processor sends to its host: the serial framing, and the client behind it.
#include "fuzz/fuzz_target.h"
#include "radio/remote/radio_client.h"
#include "radio/remote/serial_framing.h"

namespace fieldmesh::fuzz {
namespace {

using namespace radio;

constexpr std::uint64_t kFuzzedSessionId = 7;
constexpr std::size_t kFuzzedFrameBytes = 20;

/// Starts a request whenever it has none, and counts the results.
class RequestingClient final : private Clock, public RadioClient {
 public:
  RequestingClient() : RadioClient(NodeId{1}, *this) { start_session(); }

  void receive_datagram(ByteView datagram) {
    if (!has_request()) {
      check_property(result_count_ == request_count_++, "a request has not exactly one result");
      TransmitRequest request;
      request.frames.push_back({}).resize(kFuzzedFrameBytes);
      start_transmit(request);
    }
    apply_datagram(datagram);
    finish_batch();
    if (datagram.empty()) poll_radio();
  }

 private:
  Instant get_time() override { return {}; }
  void send_datagram(const Datagram& /*datagram*/) override {}
  void set_timer(Instant /*deadline*/) override {}
  std::uint64_t generate_session_id() override { return kFuzzedSessionId; }
  void deliver_frame(const QueuedFrame& /*frame*/) override {}
  void deliver_result(const TransmitResult& /*result*/) override { ++result_count_; }

  int request_count_ = 0;
  int result_count_ = 0;
};

/// The input is line noise. It is also a series of datagrams, each after its size of 2 bytes.
void run_serial_input(ByteView input) {
  SerialDecoder decoder;
  RequestingClient client;
  for (const std::uint8_t byte : input) {
    if (const auto datagram = decoder.decode_byte(byte)) client.receive_datagram(*datagram);
  }
  for (Reader reader(input); reader.get_remaining_size() != 0;) {
    const ByteView datagram = reader.read_view(reader.read_u16());
    std::optional<ByteView> decoded;
    encode_serial_packet(datagram, [&](std::uint8_t byte) { decoded = decoder.decode_byte(byte); });
    const bool is_valid_size = !datagram.empty() && datagram.size() <= kMaxDatagramBytes;
    check_property(decoded ? std::ranges::equal(*decoded, datagram) : !is_valid_size,
                   "a datagram does not survive the line");
    client.receive_datagram(decoded.value_or(ByteView{}));
    if (!reader.is_valid()) break;
  }
}

Seeds generate_serial_seeds() {
  ByteVector datagrams;
  ByteVector line;
  MediumMessage message{.session_id = kFuzzedSessionId, .attachment_id = kSlipEnd};
  for (std::uint64_t index = 0; index < 3; ++index) {
    message.acknowledged_sequence = 3 * index + 1;
    message.finished_request_id = index;
    if (index > 0) message.frames.push_back({}).bytes.resize(kFuzzedFrameBytes);
    const Datagram datagram = encode_message(message);
    std::ranges::copy(encode_integer<2>(datagram.size()), std::back_inserter(datagrams));
    std::ranges::copy(datagram, std::back_inserter(datagrams));
    encode_serial_packet(datagram, [&line](std::uint8_t byte) { line.push_back(byte); });
  }
  Seeds seeds;
  seeds.add_bytes(datagrams);
  seeds.add_bytes(line);
  return seeds;
}

}  // namespace

const FuzzTarget kSerialTarget{"serial", run_serial_input, generate_serial_seeds};

}  // namespace fieldmesh::fuzz

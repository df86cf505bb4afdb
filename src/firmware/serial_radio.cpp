#include "firmware/serial_radio.h"

#include <utility>

#include "firmware/random_id.h"

namespace fieldmesh::firmware {

SerialRadio::SerialRadio(SerialPort& port, NodeId node_id, Clock& clock, Entropy& entropy)
    : RadioClient(node_id, clock), clock_(clock), entropy_(entropy), link_(port) {
  start_session();
}

Instant SerialRadio::run_timers() {
  // A datagram is read only if the queue has room for all of its frames.
  while (frames_.get_frame_count() + radio::kMaxDatagramFrameCount <= kReceiveQueueCapacity) {
    const std::optional<ByteView> datagram = link_.receive_datagram();
    if (!datagram) break;
    apply_datagram(*datagram);
    finish_batch();
  }
  if (clock_.get_time() >= deadline_) poll_radio();
  return deadline_;
}

std::optional<TransmitResult> SerialRadio::pop_result() {
  return std::exchange(result_, std::nullopt);
}

std::uint64_t SerialRadio::generate_session_id() { return generate_random_id(entropy_); }

}  // namespace fieldmesh::firmware

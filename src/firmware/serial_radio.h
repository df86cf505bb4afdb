// A radio at the other end of a serial line, which runs medium access itself.
#pragma once

#include "firmware/buffered_radio.h"
#include "firmware/frame_queue.h"
#include "firmware/serial_link.h"
#include "radio/remote/radio_client.h"

namespace fieldmesh::firmware {

class SerialRadio final : public BufferedRadio, private radio::RadioClient {
 public:
  SerialRadio(SerialPort& port, NodeId node_id, Clock& clock, Entropy& entropy);

  Radio& get_radio() override { return *this; }
  Instant run_timers() override;
  std::optional<TransmitResult> pop_result() override;
  std::optional<QueuedFrame> pop_frame() override { return frames_.pop_frame(); }

 private:
  void send_datagram(const radio::Datagram& datagram) override { link_.send_datagram(datagram); }
  void set_timer(Instant deadline) override { deadline_ = deadline; }
  std::uint64_t generate_session_id() override;
  void deliver_frame(const QueuedFrame& frame) override { frames_.push_frame(frame.get_view()); }
  void deliver_result(const TransmitResult& result) override { result_ = result; }

  Clock& clock_;
  Entropy& entropy_;
  SerialLink link_;
  Instant deadline_ = kNever;
  std::optional<TransmitResult> result_;
  FrameQueue frames_;
};

}  // namespace fieldmesh::firmware

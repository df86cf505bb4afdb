// The Radio of a node process that is a client of RealTimeMedium.
#pragma once

#include <asio/io_context.hpp>

#include "radio/host_radio.h"
#include "radio/udp/timed_socket.h"

namespace fieldmesh::radio {

class UdpRadio final : public HostRadio, private TimedSocket::Handler {
 public:
  /// `node_id` selects the position in the medium's field, and `clock` is the node's boot clock.
  /// Throws std::system_error if no socket can be opened.
  UdpRadio(asio::io_context& io_context, const TimedSocket::Endpoint& medium_endpoint,
           NodeId node_id, Clock& clock, Handlers handlers);

 private:
  void handle_datagram(ByteView datagram, const TimedSocket::Endpoint& /*source*/) override {
    apply_datagram(datagram);
  }
  void handle_batch_end() override { finish_batch(); }
  void handle_timer() override { poll_radio(); }

  void send_datagram(const Datagram& datagram) override;
  void set_timer(Instant deadline) override;
  void maintain_link(bool is_radio_lost) override;

  Clock& clock_;
  TimedSocket socket_;
  bool is_socket_connected_;
  TimedSocket::Endpoint medium_endpoint_;
};

}  // namespace fieldmesh::radio

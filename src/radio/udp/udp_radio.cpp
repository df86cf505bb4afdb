#include "radio/udp/udp_radio.h"

#include <spdlog/spdlog.h>

#include "radio/udp/endpoint.h"

namespace fieldmesh::radio {

UdpRadio::UdpRadio(asio::io_context& io_context, const TimedSocket::Endpoint& medium_endpoint,
                   NodeId node_id, Clock& clock, Handlers handlers)
    : HostRadio(node_id, clock, std::move(handlers)),
      clock_(clock),
      socket_({io_context, medium_endpoint.protocol()}, *this),
      is_socket_connected_(socket_.connect_socket(medium_endpoint)),
      medium_endpoint_(medium_endpoint) {
  start_session();
}

void UdpRadio::send_datagram(const Datagram& datagram) {
  socket_.send_datagram(datagram, medium_endpoint_);
}

void UdpRadio::set_timer(Instant deadline) {
  socket_.set_timer(TimedSocket::HostClock::now() + (deadline - clock_.get_time()));
}

void UdpRadio::maintain_link(bool is_radio_lost) {
  // Connecting fixes the local address, which the host may not have yet, or may since have lost.
  if (is_radio_lost || !is_socket_connected_)
    is_socket_connected_ = socket_.connect_socket(medium_endpoint_);
  if (is_radio_lost && is_connected()) {
    spdlog::warn("the medium at {} does not answer; reconnecting",
                 format_endpoint(medium_endpoint_));
  }
}

}  // namespace fieldmesh::radio

#include "radio/udp/timed_socket.h"

namespace fieldmesh::radio {

TimedSocket::TimedSocket(asio::ip::udp::socket socket, Handler& handler)
    : socket_(std::move(socket)), timer_(socket_.get_executor()), handler_(handler) {
  socket_.non_blocking(true);
  start_receive();
}

void TimedSocket::send_datagram(const Datagram& datagram, const Endpoint& destination) {
  std::error_code ignored_error;
  socket_.send_to(asio::buffer(datagram.data(), datagram.size()), destination, 0, ignored_error);
}

void TimedSocket::request_timer(HostClock::time_point deadline) {
  if (deadline >= deadline_) return;
  deadline_ = deadline;
  timer_.expires_at(deadline);
  timer_.async_wait([this, lifetime = std::weak_ptr(lifetime_)](std::error_code error) {
    if (error || lifetime.expired()) return;
    deadline_ = HostClock::time_point::max();
    handler_.handle_timer();
  });
}

void TimedSocket::start_receive() {
  socket_.async_receive_from(
      asio::buffer(buffer_), source_,
      [this, lifetime = std::weak_ptr(lifetime_)](std::error_code error, std::size_t size) {
        if (lifetime.expired()) return;
        // An error reports an ICMP message for an earlier datagram, such as "port unreachable".
        if (!error) handler_.handle_datagram({buffer_.data(), size}, source_);
        start_receive();
      });
}

}  // namespace fieldmesh::radio

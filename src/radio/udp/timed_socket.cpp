#include "radio/udp/timed_socket.h"

namespace fieldmesh::radio {
namespace {

/// Bounds the delay of timers and other handlers during a flood.
constexpr int kMaxBatchSize = 64;

}  // namespace

TimedSocket::TimedSocket(asio::ip::udp::socket socket, Handler& handler)
    : socket_(std::move(socket)), timer_(socket_.get_executor()), handler_(handler) {
  socket_.non_blocking(true);
  start_receive();
}

bool TimedSocket::connect_socket(const Endpoint& peer) {
  asio::ip::udp::socket socket(socket_.get_executor());
  std::error_code error;
  if (socket.connect(peer, error) || socket.non_blocking(true, error)) return false;
  socket_ = std::move(socket);  // The handler of the aborted receive starts the next one.
  return true;
}

void TimedSocket::send_datagram(const Datagram& datagram, const Endpoint& destination) {
  std::error_code ignored_error;
  socket_.send_to(asio::buffer(datagram.data(), datagram.size()), destination, 0, ignored_error);
}

void TimedSocket::request_timer(HostClock::time_point deadline) {
  if (deadline < deadline_) set_timer(deadline);
}

void TimedSocket::set_timer(HostClock::time_point deadline) {
  deadline_ = deadline;
  timer_.expires_at(deadline);
  timer_.async_wait([this, lifetime = std::weak_ptr(lifetime_)](std::error_code error) {
    // A handler that was already queued survives the replacement of its deadline.
    if (error || lifetime.expired() || HostClock::now() < deadline_) return;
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
        if (!error) receive_batch(size);
        start_receive();
      });
}

void TimedSocket::receive_batch(std::size_t first_size) {
  handler_.handle_datagram({buffer_.data(), first_size}, source_);
  for (int count = 1; count < kMaxBatchSize; ++count) {
    std::error_code error;
    const std::size_t size = socket_.receive_from(asio::buffer(buffer_), source_, 0, error);
    if (error) break;
    handler_.handle_datagram({buffer_.data(), size}, source_);
  }
  handler_.handle_batch_end();
}

}  // namespace fieldmesh::radio

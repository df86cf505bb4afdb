#include "station/service/http_connection.h"

#include <poll.h>

#include <asio/ip/tcp.hpp>

#include "station/service/receive_time.h"

namespace fieldmesh::station {
namespace {

/// For the whole request, and for each part of the response.
constexpr std::chrono::milliseconds kClientTimeout = std::chrono::seconds{60};
/// POLLOUT needs a third of the send buffer to be free, which can take a slow client minutes.
constexpr int kSendRetryIntervalMs = 1000;

using ReceiveBuffer = std::array<char, 16'384>;

void read_address(int (*get_name)(int, sockaddr*, socklen_t*), int socket, std::string& address,
                  int& port) {
  asio::ip::tcp::endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  if (get_name(socket, endpoint.data(), &size) != 0) return;
  address = endpoint.address().to_string();
  port = endpoint.port();
}

}  // namespace

bool HttpConnection::receive_request() {
  for (ReceiveBuffer buffer{}; !request_.is_complete();) {
    const ssize_t size = ::recv(socket(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno == EAGAIN) return false;
    if (size <= 0) break;
    request_.append_bytes({buffer.data(), static_cast<std::size_t>(size)});
    if (request_.take_continue_request()) Stream::write("HTTP/1.1 100 Continue\r\n\r\n");
  }
  arrival_time_ = get_receive_time(socket());
  return true;
}

bool HttpConnection::finish_response() {
  send_output();
  if (has_failed_ || get_unsent_size() > 0) return has_failed_;
  ::shutdown(socket(), SHUT_WR);
  ReceiveBuffer buffer{};
  const ssize_t size = ::recv(socket(), buffer.data(), buffer.size(), 0);
  return size == 0 || (size < 0 && errno != EAGAIN);
}

bool HttpConnection::is_timed_out(SteadyTime now) const {
  return now - progress_time_ > kClientTimeout;
}

ssize_t HttpConnection::read(char* data, std::size_t size) {
  const std::size_t count = request_.get_text().copy(data, size, read_size_);
  read_size_ += count;
  return count > 0 ? static_cast<ssize_t>(count) : -1;
}

ssize_t HttpConnection::write(const char* data, std::size_t size) {
  output_.append(data, size);
  for (send_output(); is_streaming_ && !has_failed_ && get_unsent_size() > 0; send_output()) {
    has_failed_ = is_timed_out(std::chrono::steady_clock::now());
    pollfd entry{socket(), POLLOUT, 0};
    if (!has_failed_) ::poll(&entry, 1, kSendRetryIntervalMs);
  }
  return has_failed_ ? -1 : static_cast<ssize_t>(size);
}

void HttpConnection::get_remote_ip_and_port(std::string& address, int& port) const {
  read_address(::getpeername, socket(), address, port);
}

void HttpConnection::get_local_ip_and_port(std::string& address, int& port) const {
  read_address(::getsockname, socket(), address, port);
}

void HttpConnection::send_output() {
  while (!has_failed_ && get_unsent_size() > 0) {
    const ssize_t size = ::send(socket(), &output_[sent_size_], get_unsent_size(), MSG_NOSIGNAL);
    if (size < 0) {
      has_failed_ = errno != EAGAIN;
      return;
    }
    sent_size_ += size;
    progress_time_ = std::chrono::steady_clock::now();
  }
  std::string().swap(output_);
  sent_size_ = 0;
}

}  // namespace fieldmesh::station

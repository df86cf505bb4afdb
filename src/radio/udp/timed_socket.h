#pragma once

#include <asio/ip/udp.hpp>
#include <asio/steady_timer.hpp>
#include <memory>

#include "radio/remote/protocol.h"

namespace fieldmesh::radio {

/// A non-blocking UDP socket with one timer. No handler runs after its destruction.
class TimedSocket {
 public:
  using Endpoint = asio::ip::udp::endpoint;
  using HostClock = std::chrono::steady_clock;

  class Handler {
   public:
    virtual void handle_datagram(ByteView datagram, const Endpoint& source) = 0;
    /// Follows the handle_datagram() calls for the datagrams that were waiting together.
    virtual void handle_batch_end() {}
    virtual void handle_timer() = 0;

   protected:
    ~Handler() = default;
  };

  /// `socket` is open.
  TimedSocket(asio::ip::udp::socket socket, Handler& handler);

  Endpoint get_endpoint() const { return socket_.local_endpoint(); }
  /// Replaces the socket with one that has a new local address. Returns false, and keeps the old
  /// socket, if there is no route to `peer`.
  [[nodiscard]] bool connect_socket(const Endpoint& peer);
  /// A failure to send is a lost datagram. Only this method may be called from any thread.
  void send_datagram(const Datagram& datagram, const Endpoint& destination);
  /// Ensures a call of handle_timer() no later than `deadline`. That call clears all deadlines.
  void request_timer(HostClock::time_point deadline);
  /// Replaces all deadlines.
  void set_timer(HostClock::time_point deadline);

 private:
  void start_receive();
  void receive_batch(std::size_t first_size);

  asio::ip::udp::socket socket_;
  asio::steady_timer timer_;
  Handler& handler_;
  HostClock::time_point deadline_ = HostClock::time_point::max();
  /// The extra byte makes an oversized datagram fail to parse.
  Bytes<kMaxDatagramBytes + 1> buffer_{};
  Endpoint source_;
  /// Asio cannot cancel a handler that is already queued, so each checks a weak reference to this.
  std::shared_ptr<void> lifetime_ = std::make_shared<bool>();
};

}  // namespace fieldmesh::radio

#include "station/http_listener.h"

#include <poll.h>
#include <sys/resource.h>

#include <list>
#include <set>

#include "station/http_connection.h"
#include "station/receive_time.h"
// After http_connection.h, which repairs an include of Boost.
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace fieldmesh::station {
namespace {

using boost::asio::ip::tcp;
using State = HttpConnection::State;

/// 400 consoles have up to five requests in progress each.
constexpr std::size_t kMaxConnectionCount = 4096;
/// Each may hold a header and a body of the largest size.
constexpr std::size_t kMaxReceivingCount = 256;
constexpr std::size_t kMaxUnsentBytes = std::size_t{128} << 20U;
/// For the whole request, and for each part of the response.
constexpr std::chrono::seconds kClientTimeout{60};
/// Lets a client send its request during a flood of connections.
constexpr std::chrono::milliseconds kMinEvictionAge{250};
constexpr std::chrono::milliseconds kLimitCheckInterval{100};
constexpr std::size_t kChunkReaderCount = 4;

/// Returns how many connections may be open. The handlers get the other half of the descriptors.
std::size_t reserve_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = std::clamp<rlim_t>(2 * kMaxConnectionCount, limit.rlim_cur, limit.rlim_max);
  ::setrlimit(RLIMIT_NOFILE, &limit);
  return std::min<std::size_t>(kMaxConnectionCount, limit.rlim_cur / 2);
}

}  // namespace

class HttpListener::Implementation {
 public:
  Implementation(const tcp::endpoint& endpoint, RequestHandler handle_request)
      : handle_request_(std::move(handle_request)), acceptor_(context_, endpoint) {
    acceptor_.non_blocking(true);
  }

  std::uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

  void serve_connections() {
    enforce_limits();
    context_.run();
  }

 private:
  using Connection = std::shared_ptr<HttpConnection>;

  /// If it finds no room for a connection, the next enforce_limits() continues.
  void accept_connections() {
    // The bound keeps a flood of connections from starving the open ones.
    for (std::size_t count = 0; count < max_connection_count_ && has_pending_connection();
         ++count) {
      if (!make_room()) return;
      boost::system::error_code error;
      tcp::socket socket = acceptor_.accept(error);
      if (error == boost::asio::error::would_block) break;
      if (error) {
        if (error == boost::asio::error::no_descriptors && evict_any_connection()) continue;
        return;
      }
      const Connection connection = std::make_shared<HttpConnection>(
          std::move(socket), chunk_readers_, std::bind_front(&Implementation::route_request, this));
      connections_.push_back(connection);
      connection->receive_request();
    }
    if (std::exchange(is_awaiting_connection_, true)) return;
    acceptor_.async_wait(tcp::acceptor::wait_read, [this](boost::system::error_code /*error*/) {
      is_awaiting_connection_ = false;
      accept_connections();
    });
  }

  /// Without a free descriptor, accept() fails even if no client is waiting.
  bool has_pending_connection() {
    pollfd entry{acceptor_.native_handle(), POLLIN, 0};
    return ::poll(&entry, 1, 0) > 0;
  }

  /// Returns false if a limit is reached, and no connection can be evicted.
  bool make_room() {
    if (connections_.size() < std::min(kMaxReceivingCount, max_connection_count_)) return true;
    remove_closed_connections();
    const auto receiving_count = static_cast<std::size_t>(std::count_if(
        connections_.begin(), connections_.end(),
        [](const Connection& connection) { return connection->get_state() == State::kReceiving; }));
    if (receiving_count >= kMaxReceivingCount) return evict_connection(State::kReceiving);
    return connections_.size() < max_connection_count_ || evict_any_connection();
  }

  bool evict_any_connection() {
    return evict_connection(State::kReceiving) || evict_connection(State::kSending);
  }

  /// Ends the wait of the connection in `state` that has waited longest for its client.
  bool evict_connection(State state) {
    HttpConnection* oldest = nullptr;
    for (const Connection& connection : connections_) {
      if (connection->get_state() == state &&
          (!oldest || connection->get_progress_time() < oldest->get_progress_time()))
        oldest = connection.get();
    }
    if (!oldest) return false;
    const auto age = std::chrono::steady_clock::now() - oldest->get_progress_time();
    if (state == State::kReceiving && age < kMinEvictionAge) return false;
    close_if_waiting(*oldest);
    return true;
  }

  /// A pause of this process must not close a connection whose request has arrived meanwhile.
  static void close_if_waiting(HttpConnection& connection) {
    const State state = connection.get_state();
    if (state != State::kReceiving && state != State::kSending) return;
    connection.receive_request();
    if (connection.get_state() == state) connection.close_socket();
  }

  void remove_closed_connections() {
    connections_.remove_if(
        [](const Connection& connection) { return connection->get_state() == State::kClosed; });
  }

  void enforce_limits() {
    const auto now = std::chrono::steady_clock::now();
    std::set<const std::string*> unsent_bodies;
    std::size_t unsent_size = 0;
    // The newest connections are first, so the oldest responses are discarded.
    for (auto entry = connections_.rbegin(); entry != connections_.rend(); ++entry) {
      HttpConnection& connection = **entry;
      if (now - connection.get_progress_time() > kClientTimeout) close_if_waiting(connection);
      if (connection.get_state() != State::kSending) continue;
      const std::string* body = connection.get_unsent_body();
      if (!body || unsent_bodies.contains(body)) continue;
      if (unsent_size > kMaxUnsentBytes) {
        connection.close_socket();
      } else {
        unsent_bodies.insert(body);
        unsent_size += body->size();
      }
    }
    remove_closed_connections();
    accept_connections();
    timer_.expires_after(kLimitCheckInterval);
    timer_.async_wait([this](boost::system::error_code /*error*/) { enforce_limits(); });
  }

  void route_request(HttpConnection& connection) {
    if (!connection.is_query()) return schedule_ordered_dispatch();
    // Queries that wait for a handler cannot be evicted, so they must leave room for commands.
    if (query_count_ < max_connection_count_ / 4 * 3) return dispatch_request(connection);
    connection.send_response(make_error_response(
        {kLimitExceeded, fmt::format("{} queries are already waiting", query_count_)}));
  }

  void schedule_ordered_dispatch() {
    if (std::exchange(is_dispatch_scheduled_, true)) return;
    boost::asio::post(context_, [this] {
      is_dispatch_scheduled_ = false;
      dispatch_in_arrival_order();
    });
  }

  /// After a pause of this process, sockets become ready in another order than their requests
  /// arrived. So this first reads every socket.
  void dispatch_in_arrival_order() {
    const auto start_time = std::chrono::steady_clock::now();
    accept_connections();
    std::vector<Connection> received;
    for (const Connection& connection : connections_) {
      connection->receive_request();
      if (connection->get_state() != State::kReceived) continue;
      // Requests that arrive together keep the order in which their connections were accepted.
      const auto previous =
          std::find_if(received.rbegin(), received.rend(), [&](const Connection& other) {
            return other->get_arrival_time() <= connection->get_arrival_time() + kArrivalResolution;
          });
      received.insert(previous.base(), connection);
    }
    for (const Connection& connection : received) {
      // A request that arrived during this pass may follow one that the pass has missed.
      if (connection->get_arrival_time() > start_time) return schedule_ordered_dispatch();
      dispatch_request(*connection);
    }
  }

  void dispatch_request(HttpConnection& connection) {
    if (connection.is_query()) ++query_count_;
    // `connections_` keeps the connection while its state is kHandling.
    handle_request_(connection.take_request(), [this, &connection](HttpResponse response) {
      boost::asio::post(context_, [this, &connection, response = std::move(response)]() mutable {
        if (connection.is_query()) --query_count_;
        connection.send_response(std::move(response));
      });
    });
  }

  RequestHandler handle_request_;
  const std::size_t max_connection_count_ = reserve_descriptors();
  boost::asio::io_context context_{1};
  tcp::acceptor acceptor_;
  boost::asio::steady_timer timer_{context_};
  boost::asio::thread_pool chunk_readers_{kChunkReaderCount};
  /// In the order in which they were accepted.
  std::list<Connection> connections_;
  /// The queries whose handler has not responded yet.
  std::size_t query_count_ = 0;
  bool is_awaiting_connection_ = false;
  bool is_dispatch_scheduled_ = false;
};

HttpListener::HttpListener(const std::string& address, std::uint16_t port,
                           RequestHandler handle_request) {
  const tcp::endpoint endpoint(boost::asio::ip::make_address(address), port);
  try {
    implementation_ = std::make_unique<Implementation>(endpoint, std::move(handle_request));
  } catch (const boost::system::system_error& error) {
    throw ServiceError(
        kInternalError, "cannot listen on {}:{}: {}; choose another --listen address",
        endpoint.address().is_v6() ? '[' + address + ']' : address, port, error.code().message());
  }
}

HttpListener::~HttpListener() = default;

std::uint16_t HttpListener::get_port() const { return implementation_->get_port(); }

void HttpListener::serve_connections() { implementation_->serve_connections(); }

}  // namespace fieldmesh::station

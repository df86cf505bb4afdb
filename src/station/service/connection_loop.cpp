#include "station/service/connection_loop.h"

#include <poll.h>
#include <sys/eventfd.h>

#include "station/service/receive_time.h"

namespace fieldmesh::station {
namespace {

/// With the descriptors that the handlers open, this stays below the usual limit of 1,024.
constexpr std::size_t kMaxConnectionCount = 256;
constexpr std::size_t kMaxUnsentBytes = std::size_t{128} << 20U;
/// Lets a client send its request during a flood of connections.
constexpr std::chrono::milliseconds kMinEvictionAge{250};
constexpr int kPollTimeoutMs = 100;

}  // namespace

ConnectionLoop::ConnectionLoop() : wake_event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!wake_event_.is_open()) throw std::system_error(errno, std::generic_category(), "eventfd");
}

void ConnectionLoop::serve_connections(int listener, const RequestHandler& handle_request) {
  ::fcntl(listener, F_SETFL, O_NONBLOCK);
  while (wait_for_activity(listener)) {
    const SteadyTime start_time = std::chrono::steady_clock::now();
    finish_responses(start_time);
    accept_connections(listener);
    receive_requests(start_time);
    // A request that arrived during this pass may follow one that the pass has missed.
    while (!received_.empty() && received_.front()->get_arrival_time() <= start_time) {
      ++handled_count_;
      handle_request(received_.front());
      received_.pop_front();
    }
  }
}

void ConnectionLoop::return_connection(Connection connection) {
  const std::scoped_lock lock(mutex_);
  returned_.push_back(std::move(connection));
  ::eventfd_write(wake_event_.get(), 1);
}

bool ConnectionLoop::wait_for_activity(int listener) {
  std::vector<pollfd> entries{{wake_event_.get(), POLLIN, 0}};
  if (is_accepting_) entries.push_back({listener, POLLIN, 0});
  for (const Connection& connection : receiving_)
    entries.push_back({connection->socket(), POLLIN, 0});
  for (const Connection& connection : finishing_) {
    entries.push_back({connection->socket(),
                       static_cast<short>(connection->get_unsent_size() > 0 ? POLLOUT : POLLIN),
                       0});
  }
  // EINVAL means that the descriptor limit has been lowered below the number of entries.
  if (::poll(entries.data(), entries.size(), received_.empty() ? kPollTimeoutMs : 0) < 0 &&
      errno != EINTR) {
    if (errno != EINVAL) return false;
    evict_connection();
  }
  eventfd_t count = 0;
  ::eventfd_read(wake_event_.get(), &count);
  return true;
}

void ConnectionLoop::accept_connections(int listener) {
  is_accepting_ = false;
  for (pollfd entry{listener, POLLIN, 0}; ::poll(&entry, 1, 0) > 0;) {
    const auto is_full = [this] {
      return receiving_.size() + received_.size() + handled_count_ + finishing_.size() >=
             kMaxConnectionCount;
    };
    if (is_full() && !evict_connection()) return;
    FileDescriptor socket(::accept4(listener, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (socket.is_open()) {
      receiving_.push_back(std::make_shared<HttpConnection>(std::move(socket)));
    } else if (errno != EMFILE || !evict_connection()) {
      return;
    }
  }
  is_accepting_ = true;
}

void ConnectionLoop::receive_requests(SteadyTime now) {
  receiving_.remove_if([&](const Connection& connection) {
    if (!connection->receive_request()) return connection->is_timed_out(now);
    // Requests that arrive together keep the order in which their connections were accepted.
    const auto previous =
        std::find_if(received_.rbegin(), received_.rend(), [&](const Connection& other) {
          return other->get_arrival_time() <= connection->get_arrival_time() + kArrivalResolution;
        });
    if (!connection->get_request().get_text().empty())
      received_.insert(previous.base(), connection);
    return true;
  });
}

void ConnectionLoop::finish_responses(SteadyTime now) {
  {
    const std::scoped_lock lock(mutex_);
    handled_count_ -= returned_.size();
    finishing_.splice(finishing_.begin(), returned_);
  }
  std::size_t unsent_size = 0;
  finishing_.remove_if([&](const Connection& connection) {
    if (connection->finish_response() || connection->is_timed_out(now)) return true;
    // The newest responses are first, so the oldest are discarded.
    const bool is_over_limit = unsent_size > kMaxUnsentBytes && connection->get_unsent_size() > 0;
    unsent_size += connection->get_unsent_size();
    return is_over_limit;
  });
}

bool ConnectionLoop::evict_connection() {
  // A pause of this process must not evict a connection whose request has arrived meanwhile.
  const SteadyTime now = std::chrono::steady_clock::now();
  receive_requests(now);
  for (std::list<Connection>* connections : {&receiving_, &finishing_}) {
    const auto oldest =
        std::ranges::min_element(*connections, {}, &HttpConnection::get_progress_time);
    if (oldest == connections->end() || now - (*oldest)->get_progress_time() < kMinEvictionAge)
      continue;
    connections->erase(oldest);
    return true;
  }
  return false;
}

}  // namespace fieldmesh::station

#include "daemon/local_server.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "client/socket_address.h"

namespace fieldmesh::daemon {
namespace {

namespace fs = std::filesystem;

/// Retrying at once would spin while the process has no free file descriptor.
constexpr auto kAcceptRetryDelay = 1s;

}  // namespace

LocalServer::LocalServer(asio::io_context& io_context, NodeHost& host)
    : host_(host), acceptor_(io_context), retry_timer_(io_context) {
  host_.set_change_handler([this](const Changes& changes) {
    for (const auto& entry : sessions_) {
      if (const auto session = entry.lock()) session->handle_changes(changes);
    }
  });
}

LocalServer::~LocalServer() {
  host_.set_change_handler(nullptr);
  std::error_code ignored;
  if (!bound_path_.empty()) fs::remove(bound_path_, ignored);
}

Result<> LocalServer::start_listening(const fs::path& socket_path) {
  const std::string context = "cannot listen on " + socket_path.native();
  try {
    FIELDMESH_TRY(add_context(context, remove_stale_socket(socket_path)));
    // A socket refuses connections between bind() and listen(), so it gets its name afterwards.
    const fs::path temporary_path = socket_path.parent_path() / fmt::format(".{}.sock", ::getpid());
    FIELDMESH_TRY(add_context(context, remove_stale_socket(temporary_path)));
    FIELDMESH_TRY(add_context(context, bind_socket(temporary_path)));
    // Nobody can connect before listen(), so the mode is set in time.
    fs::permissions(temporary_path, fs::perms::owner_read | fs::perms::owner_write);
    acceptor_.listen();
    fs::rename(temporary_path, socket_path);
    bound_path_ = socket_path;
  } catch (const std::system_error& error) {
    return make_failure("{}: {}", context, error.code().message());
  }
  accept_connection();
  return {};
}

Result<> LocalServer::remove_stale_socket(const fs::path& socket_path) {
  FIELDMESH_TRY_ASSIGN(const auto address, client::resolve_socket_address(socket_path));
  if (const fs::file_status status = fs::symlink_status(socket_path); fs::exists(status)) {
    if (!fs::is_socket(status)) return make_input_error("the path exists and is not a socket");
    std::error_code error;
    Session::Socket(acceptor_.get_executor()).connect(address.endpoint, error);
    if (error != asio::error::connection_refused) return make_failure("the socket is in use");
    fs::remove(socket_path);
  }
  return {};
}

Result<> LocalServer::bind_socket(const fs::path& socket_path) {
  FIELDMESH_TRY_ASSIGN(const auto address, client::resolve_socket_address(socket_path));
  acceptor_.open();
  acceptor_.bind(address.endpoint);
  bound_path_ = socket_path;
  return {};
}

void LocalServer::accept_connection() {
  acceptor_.async_accept([this](std::error_code error, Session::Socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (!error) {
      add_session(std::move(socket));
      return accept_connection();
    }
    spdlog::warn("cannot accept a client: {}", error.message());
    retry_timer_.expires_after(kAcceptRetryDelay);
    retry_timer_.async_wait([this](std::error_code timer_error) {
      if (!timer_error) accept_connection();
    });
  });
}

void LocalServer::add_session(Session::Socket socket) {
  std::erase_if(sessions_, [](const auto& entry) { return entry.expired(); });
  const auto session = std::make_shared<Session>(std::move(socket), host_);
  if (sessions_.size() >= client::kMaxConnectionCount) {
    return session->refuse_connection(
        {kLimitExceeded,
         fmt::format("the node serves at most {} connections", client::kMaxConnectionCount)});
  }
  sessions_.push_back(session);
  session->start_serving();
}

}  // namespace fieldmesh::daemon

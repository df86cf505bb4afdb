#pragma once

#include <nlohmann/json.hpp>

#include "client/node_client.h"

namespace fieldmesh::client {

/// No reply came in time. The request may still take effect.
inline constexpr const char* kTimedOut = "timed_out";

/// Runs one NodeClient request at a time on a private event loop:
///
///   client.call_method<Greeting>(10s, &NodeClient::connect, socket_path);
///   Reply<Status> status = client.call_method<Status>(10s, &NodeClient::get_status);
class BlockingClient {
 public:
  using Timeout = std::optional<std::chrono::milliseconds>;

  /// Appends the reply handler to `arguments` and waits for it, indefinitely without `timeout`.
  template <typename T, typename Method, typename... Arguments>
  Reply<T> call_method(Timeout timeout, Method method, Arguments&&... arguments) {
    const auto reply = std::make_shared<std::optional<Reply<T>>>();
    (client_.*method)(std::forward<Arguments>(arguments)...,
                      [reply](Reply<T> value) { reply->emplace(std::move(value)); });
    return await_reply(timeout, *reply);
  }

  /// Pipelines calls of NodeClient::send_request(). `timeout` applies to each reply in turn.
  std::vector<Reply<nlohmann::ordered_json>> send_requests(
      Timeout timeout, const std::vector<nlohmann::ordered_json>& requests) {
    using JsonReply = Reply<nlohmann::ordered_json>;
    const auto slots = std::make_shared<std::vector<std::optional<JsonReply>>>(requests.size());
    for (std::size_t index = 0; index < requests.size(); ++index) {
      client_.send_request(requests[index], [slots, index](JsonReply value) {
        (*slots)[index].emplace(std::move(value));
      });
    }
    std::vector<JsonReply> replies;
    for (std::optional<JsonReply>& slot : *slots) {
      replies.push_back(await_reply(timeout, slot));
      if (!slot) timeout = std::chrono::milliseconds::zero();
    }
    return replies;
  }

  /// From an item handler: the timeout of the current call starts again.
  void restart_timeout() { waiting_since_ = SteadyClock::now(); }
  /// From an item handler: the current call fails, and no further item is delivered.
  void disconnect() { client_.disconnect(); }

 private:
  using SteadyClock = std::chrono::steady_clock;

  template <typename T>
  Reply<T> await_reply(Timeout timeout, std::optional<Reply<T>>& reply) {
    restart_timeout();
    io_context_.restart();
    while (!reply) {
      const auto deadline = timeout ? waiting_since_ + *timeout : SteadyClock::time_point::max();
      if (io_context_.run_one_until(deadline) == 0) {
        return tl::unexpected(RequestError{kTimedOut, "timed out waiting for the node's reply"});
      }
    }
    return *std::move(reply);
  }

  asio::io_context io_context_{1};
  NodeClient client_{io_context_};
  SteadyClock::time_point waiting_since_;
};

}  // namespace fieldmesh::client

// An asynchronous client of one node's local socket.
#pragma once

#include <asio/io_context.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "client/protocol.h"

namespace fieldmesh::client {

template <typename T>
using ReplyHandler = std::function<void(Reply<T>)>;
template <typename T>
using ItemHandler = std::function<void(const T&)>;

class Connection;

/// Handlers run on the io_context, never inside the call that registered them, and may call or
/// destroy the client. Each ReplyHandler runs exactly once unless the client is destroyed first.
/// Requests may follow connect() at once and take effect in call order. Not thread-safe.
class NodeClient {
 public:
  explicit NodeClient(asio::io_context& io_context);
  NodeClient(const NodeClient&) = delete;
  NodeClient& operator=(const NodeClient&) = delete;
  ~NodeClient();

  /// Makes one attempt, after ending any earlier connection. A node that is not yet listening
  /// yields kNotConnected.
  void connect(const std::filesystem::path& socket_path, ReplyHandler<Greeting> on_reply);
  /// Fails the outstanding requests with kConnectionLost.
  void disconnect();

  /// `destination` defaults to a controller's pump.
  void send_message(std::optional<NodeId> destination, ByteView payload,
                    ReplyHandler<SendResult> on_reply);
  /// Replies once the message is no longer kQueued.
  void await_message(NodeId destination, MessageId id, ReplyHandler<MessageState> on_reply);
  void read_inbox(const InboxQuery& query, ItemHandler<InboxItem> on_item,
                  ReplyHandler<InboxResult> on_reply);
  /// Replies once other nodes have stored the order, or with kNotReplicated after `timeout`. With a
  /// `timeout` of zero it replies once this node has.
  void submit_order(ByteView order, std::chrono::seconds timeout,
                    ReplyHandler<SubmitResult> on_reply);
  /// Each item has an `order` in hex.
  void read_orders(ItemHandler<nlohmann::ordered_json> on_item,
                   ReplyHandler<nlohmann::ordered_json> on_reply);
  void get_status(ReplyHandler<Status> on_reply);
  /// Streams the events after `after` until the connection ends, which `on_end` reports.
  void subscribe_events(const EventPosition& after, ItemHandler<Event> on_event,
                        ItemHandler<RequestError> on_end);
  /// Calls any method that streams no items. `request` has `method` and its parameters.
  void send_request(const nlohmann::ordered_json& request,
                    ReplyHandler<nlohmann::ordered_json> on_reply);

 private:
  asio::io_context& io_context_;
  /// Expires with the client, which silences the handlers of all its connections.
  std::shared_ptr<const void> lifetime_;
  std::shared_ptr<Connection> connection_;
};

}  // namespace fieldmesh::client

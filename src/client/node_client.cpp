#include "client/node_client.h"

#include "client/connection.h"
#include "host/text.h"

namespace fieldmesh::client {
namespace {

template <typename T, typename Handler>
Connection::Decoder make_decoder(Handler handler) {
  // Shared, because a stream's handler may have state and may end its own request.
  return [handler = std::make_shared<Handler>(std::move(handler))](const Json& json) {
    return [handler, value = json.get<T>()] { (*handler)(value); };
  };
}

template <typename T>
Connection::Handlers make_handlers(ReplyHandler<T> on_reply) {
  Connection::Handlers handlers{.decode_result = make_decoder<T>(on_reply)};
  handlers.on_error = [on_reply = std::move(on_reply)](const RequestError& error) {
    on_reply(tl::unexpected(error));
  };
  return handlers;
}

}  // namespace

NodeClient::NodeClient(asio::io_context& io_context)
    : io_context_(io_context),
      lifetime_(std::make_shared<std::monostate>()),
      connection_(std::make_shared<Connection>(io_context, lifetime_)) {}

NodeClient::~NodeClient() { disconnect(); }

void NodeClient::connect(const std::filesystem::path& socket_path,
                         ReplyHandler<Greeting> on_reply) {
  disconnect();
  connection_ = std::make_shared<Connection>(io_context_, lifetime_);
  connection_->connect(socket_path, make_handlers(std::move(on_reply)));
}

void NodeClient::disconnect() { connection_->close_with_error("closed by the client"); }

void NodeClient::send_message(std::optional<NodeId> destination, ByteView payload,
                              ReplyHandler<SendResult> on_reply) {
  Json request{{"method", "send"}, {"payload", encode_hex(payload)}};
  if (destination) request["destination"] = *destination;
  connection_->start_request(std::move(request), make_handlers(std::move(on_reply)));
}

void NodeClient::await_message(NodeId destination, MessageId id,
                               ReplyHandler<MessageState> on_reply) {
  auto handlers = make_handlers(on_reply);
  handlers.decode_result = [on_reply = std::move(on_reply)](const Json& result) {
    return std::bind_front(on_reply, parse_message_state(result.at("state")));
  };
  connection_->start_request(
      {{"method", "await"}, {"destination", destination}, {"message_id", format_message_id(id)}},
      std::move(handlers));
}

void NodeClient::read_inbox(const InboxQuery& query, ItemHandler<InboxItem> on_item,
                            ReplyHandler<InboxResult> on_reply) {
  Json request{{"method", "inbox"}, {"after", query.after}, {"follow", query.follow}};
  if (query.boot) request["boot"] = format_boot_id(*query.boot);
  if (query.peek) request["peek"] = true;
  if (query.limit) request["limit"] = *query.limit;
  auto handlers = make_handlers(std::move(on_reply));
  handlers.decode_item = make_decoder<InboxItem>(std::move(on_item));
  connection_->start_request(std::move(request), std::move(handlers));
}

void NodeClient::submit_order(ByteView order, std::chrono::seconds timeout,
                              ReplyHandler<SubmitResult> on_reply) {
  connection_->start_request(
      {{"method", "submit"}, {"order", encode_hex(order)}, {"timeout_s", timeout.count()}},
      make_handlers(std::move(on_reply)));
}

void NodeClient::read_orders(ItemHandler<Json> on_item, ReplyHandler<Json> on_reply) {
  auto handlers = make_handlers(std::move(on_reply));
  handlers.decode_item = make_decoder<Json>(std::move(on_item));
  connection_->start_request({{"method", "orders"}}, std::move(handlers));
}

void NodeClient::get_status(ReplyHandler<Status> on_reply) {
  connection_->start_request({{"method", "status"}}, make_handlers(std::move(on_reply)));
}

void NodeClient::subscribe_events(const EventPosition& after, ItemHandler<Event> on_event,
                                  ItemHandler<RequestError> on_end) {
  Json request{{"method", "subscribe"}, {"after", after.sequence}};
  if (after.boot) request["boot"] = format_boot_id(*after.boot);
  connection_->start_request(
      std::move(request),
      {.decode_item = make_decoder<Event>(std::move(on_event)), .on_error = std::move(on_end)});
}

void NodeClient::send_request(const Json& request, ReplyHandler<Json> on_reply) {
  connection_->start_request(request, make_handlers(std::move(on_reply)));
}

}  // namespace fieldmesh::client

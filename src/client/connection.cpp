#include "client/connection.h"

#include <asio/post.hpp>

#include "client/request.h"
#include "client/socket_address.h"

namespace fieldmesh::client {
namespace {

/// The greeting is handled as the result of an implicit first request.
constexpr std::uint64_t kGreetingId = 0;

}  // namespace

void Connection::connect(const std::filesystem::path& socket_path, Handlers greeting_handlers) {
  socket_path_ = socket_path;
  close_reason_.reset();
  open_requests_.emplace(kGreetingId, std::move(greeting_handlers));
  const auto address = resolve_socket_address(socket_path);
  if (!address) return close_with_error(address.error().message);
  get_socket().async_connect(address->endpoint,
                             [this, self = shared_from_this()](std::error_code error) {
                               if (error) return close_with_error(error.message());
                               read_line();
                             });
}

void Connection::start_request(Json request, Handlers handlers) {
  if (close_reason_) return post_error(std::move(handlers), {kNotConnected, *close_reason_});
  request["id"] = ++last_request_id_;
  // The node would end the connection, which leaves the outcome of every open request unknown.
  if (request.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace).size() >=
      kMaxLineBytes) {
    return post_error(
        std::move(handlers),
        {kBadRequest,
         fmt::format("a request must have fewer than {} bytes as ASCII JSON", kMaxLineBytes)});
  }
  open_requests_.emplace(last_request_id_, std::move(handlers));
  if (has_greeting_) return write_line(request);
  unsent_requests_.push_back(std::move(request));
}

void Connection::close_with_error(std::string_view reason) {
  if (close_reason_) return;
  close_reason_ =
      fmt::format("{} {}: {}", has_greeting_ ? "lost the connection to" : "cannot connect to",
                  socket_path_.string(), reason);
  std::error_code ignored;
  get_socket().close(ignored);
  for (auto& [id, handlers] : std::exchange(open_requests_, {})) {
    post_error(std::move(handlers),
               {has_greeting_ ? kConnectionLost : kNotConnected, *close_reason_});
  }
}

void Connection::handle_line(std::string_view line) {
  if (close_reason_) return;
  std::function<void()> deliver;
  try {
    deliver = decode_line(Json::parse(line));
  } catch (const std::exception& error) {
    return close_with_error(fmt::format("invalid reply: {}", error.what()));
  }
  read_line();
  deliver();
}

void Connection::handle_read_error(std::error_code error) {
  close_with_error(error == asio::error::eof ? "closed by the node" : error.message());
}

std::function<void()> Connection::decode_line(const Json& line) {
  const bool is_error = line.contains("error");
  if (is_error && line.at("id").is_null()) {
    return
        [this, error = line.at("error").get<RequestError>()] { close_with_error(error.message); };
  }
  if (!has_greeting_) {
    auto deliver = decode_result(kGreetingId, line);
    has_greeting_ = true;
    for (const Json& request : std::exchange(unsent_requests_, {})) write_line(request);
    return deliver;
  }

  const std::uint64_t request_id = line.at("id");
  const Handlers& handlers = open_requests_.at(request_id);
  if (line.contains("item")) return handlers.decode_item(line.at("item"));
  if (!is_error) return decode_result(request_id, line.at("result"));
  auto deliver = std::bind_front(handlers.on_error, line.at("error").get<RequestError>());
  open_requests_.erase(request_id);
  return deliver;
}

std::function<void()> Connection::decode_result(std::uint64_t request_id, const Json& result) {
  auto deliver = open_requests_.at(request_id).decode_result(result);
  open_requests_.erase(request_id);
  return deliver;
}

void Connection::post_error(Handlers handlers, RequestError error) {
  asio::post(get_socket().get_executor(),
             [this, self = shared_from_this(), on_error = std::move(handlers.on_error),
              error = std::move(error)] {
               if (!owner_.expired()) on_error(error);
             });
}

}  // namespace fieldmesh::client

#pragma once

#include "client/line_socket.h"
#include "client/node_client.h"

namespace fieldmesh::client {

/// One connection of a NodeClient: matches replies and streamed items to their requests.
class Connection final : public LineSocket {
 public:
  /// Decodes a value and returns the call that delivers it. An exception from decoding ends the
  /// connection, whereas one from the application's handler propagates.
  using Decoder = std::function<std::function<void()>(const Json&)>;

  struct Handlers {
    Decoder decode_item;
    Decoder decode_result;
    ItemHandler<RequestError> on_error;
  };

  /// No handler runs once `owner` has expired.
  Connection(asio::io_context& io_context, std::weak_ptr<const void> owner)
      : LineSocket(io_context), owner_(std::move(owner)) {}

  void connect(const std::filesystem::path& socket_path, Handlers greeting_handlers);
  void start_request(Json request, Handlers handlers);
  /// Closes the socket, and fails open and later requests with `reason`.
  void close_with_error(std::string_view reason);

 private:
  void handle_line(std::string_view line) override;
  void handle_read_error(std::error_code error) override;

  std::function<void()> decode_line(const Json& line);
  std::function<void()> decode_result(std::uint64_t request_id, const Json& result);
  void post_error(Handlers handlers, RequestError error);

  std::weak_ptr<const void> owner_;
  std::filesystem::path socket_path_;
  std::map<std::uint64_t, Handlers> open_requests_;
  /// Requests wait for the greeting, so that none reaches a node of another protocol version.
  std::vector<Json> unsent_requests_;
  std::uint64_t last_request_id_ = 0;
  bool has_greeting_ = false;
  std::optional<std::string> close_reason_ = "connect() has not been called";
};

}  // namespace fieldmesh::client

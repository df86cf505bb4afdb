// Only http_connection.cpp and http_listener.cpp include this, because Beast compiles slowly.
#pragma once

// Boost 1.74 uses std::exchange without including its header.
#include <utility>
// Keeps clang-format from sorting the includes.
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/serializer.hpp>
#include <boost/beast/http/string_body.hpp>

#include "station/http_message.h"

namespace fieldmesh::station {

/// One request and its response. No function blocks, and all run on the socket's thread.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  using SteadyTime = std::chrono::steady_clock::time_point;
  using RequestCallback = std::function<void(HttpConnection&)>;

  enum class State { kReceiving, kReceived, kHandling, kSending, kClosed };

  /// `on_received` is called once the state is kReceived. `chunk_readers` runs
  /// HttpResponse::read_chunk.
  HttpConnection(boost::asio::ip::tcp::socket socket, boost::asio::thread_pool& chunk_readers,
                 RequestCallback on_received);

  /// Parses what the kernel has received so far, and the rest when it arrives. Answers a request
  /// that is malformed or exceeds a limit.
  void receive_request();
  /// Changes the state from kReceived to kHandling.
  HttpRequest take_request();
  void send_response(HttpResponse response);
  void close_socket();

  State get_state() const { return state_; }
  /// Both are valid from kReceived on.
  bool is_query() const { return is_query_; }
  SteadyTime get_arrival_time() const { return arrival_time_; }
  /// When the connection was accepted, or last sent a part of its response.
  SteadyTime get_progress_time() const { return progress_time_; }
  /// The body or chunk that is being sent, or null.
  const std::string* get_unsent_body() const { return response_.body.get(); }

 private:
  using ErrorCode = boost::system::error_code;

  ErrorCode read_available_bytes();
  void refuse_request(ErrorCode error);
  void set_body_buffer(bool is_last);
  void write_response();
  void read_next_chunk();
  /// Closing a socket with unread input would reset it, and could discard the response.
  void discard_input();

  boost::asio::ip::tcp::socket socket_;
  boost::asio::thread_pool& chunk_readers_;
  RequestCallback on_received_;
  State state_ = State::kReceiving;
  SteadyTime progress_time_ = std::chrono::steady_clock::now();

  boost::beast::flat_buffer input_;
  std::optional<boost::beast::http::request_parser<boost::beast::http::string_body>> parser_;
  std::size_t header_size_ = 0;
  bool is_awaiting_input_ = false;
  bool is_query_ = false;
  bool is_head_ = false;
  SteadyTime arrival_time_;

  HttpResponse response_;
  boost::beast::http::response<boost::beast::http::buffer_body> message_;
  boost::beast::http::response_serializer<boost::beast::http::buffer_body> serializer_{message_};
};

}  // namespace fieldmesh::station

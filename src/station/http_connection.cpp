#include "station/http_connection.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>

#include "host/text.h"
#include "station/receive_time.h"

namespace fieldmesh::station {
namespace {

namespace http = boost::beast::http;
using Socket = boost::asio::ip::tcp::socket;

constexpr std::size_t kMaxHeaderBytes = std::size_t{32} * 1024;
constexpr std::size_t kMaxTargetBytes = std::size_t{8} * 1024;
constexpr std::size_t kMaxBodyBytes = std::size_t{128} * 1024;
constexpr std::size_t kDiscardBufferBytes = 4096;
/// By default, a socket is writable only when a third of its buffer of up to 4 MB is free, which
/// takes a slow client longer than its timeout. This also bounds the kernel's memory.
constexpr int kMaxKernelUnsentBytes = 32 * 1024;
constexpr unsigned kHttp11 = 11;

constexpr std::array<std::pair<const char*, const char*>, 5> kResponseHeaders{{
    {"Cache-Control", "no-store"},
    {"Connection", "close"},
    {"Content-Security-Policy",
     "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'self'; "
     "frame-ancestors 'none'"},
    {"Cross-Origin-Resource-Policy", "same-origin"},
    {"X-Content-Type-Options", "nosniff"},
}};

}  // namespace

HttpConnection::HttpConnection(Socket socket, boost::asio::thread_pool& chunk_readers,
                               RequestCallback on_received)
    : socket_(std::move(socket)),
      chunk_readers_(chunk_readers),
      on_received_(std::move(on_received)),
      input_(kMaxHeaderBytes) {
  ErrorCode ignored;
  socket_.non_blocking(true, ignored);
  socket_.set_option(boost::asio::ip::tcp::no_delay(true), ignored);
  ::setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxKernelUnsentBytes,
               sizeof kMaxKernelUnsentBytes);
  parser_.emplace();
  parser_->header_limit(kMaxHeaderBytes);
  parser_->body_limit(kMaxBodyBytes);
}

void HttpConnection::receive_request() {
  if (state_ != State::kReceiving) return;
  const ErrorCode error = read_available_bytes();
  if (error == boost::asio::error::would_block) {
    if (std::exchange(is_awaiting_input_, true)) return;
    socket_.async_wait(Socket::wait_read, [self = shared_from_this()](ErrorCode /*error*/) {
      self->is_awaiting_input_ = false;
      self->receive_request();
    });
    return;
  }
  input_.clear();
  input_.shrink_to_fit();
  if (error) return refuse_request(error);
  state_ = State::kReceived;
  is_query_ = is_head_ || parser_->get().method() == http::verb::get;
  arrival_time_ = get_receive_time(socket_.native_handle());
  on_received_(*this);
}

HttpConnection::ErrorCode HttpConnection::read_available_bytes() {
  ErrorCode error;
  if (!parser_->is_header_done()) {
    // Beast applies its limit to the unparsed part only.
    header_size_ += http::read_header(socket_, input_, *parser_, error);
    const std::size_t unparsed_size = parser_->is_header_done() ? 0 : input_.size();
    if (header_size_ + unparsed_size > kMaxHeaderBytes) return http::error::header_limit;
    if (error) return error;
    const auto& header = parser_->get();
    message_.version(header.version());
    is_head_ = header.method() == http::verb::head;
    if (header.target().size() > kMaxTargetBytes) return http::error::header_limit;
    if (header.version() == kHttp11 && !parser_->is_done() &&
        boost::beast::iequals(header[http::field::expect], "100-continue")) {
      http::write(socket_, http::response<http::empty_body>(http::status::continue_, kHttp11),
                  error);
    }
  }
  if (!error && !parser_->is_done()) http::read(socket_, input_, *parser_, error);
  return error;
}

void HttpConnection::refuse_request(ErrorCode error) {
  if (error == http::error::end_of_stream) return close_socket();
  client::RequestError refusal{kBadRequest, "the HTTP request is malformed: " + error.message()};
  if (error == http::error::header_limit || error == http::error::buffer_overflow) {
    refusal = {"header_too_large",
               fmt::format("the URL may have at most {} bytes, and {} with the headers",
                           kMaxTargetBytes, kMaxHeaderBytes)};
  } else if (error == http::error::body_limit) {
    refusal = {"body_too_large", fmt::format("the body may have at most {} bytes", kMaxBodyBytes)};
  }
  send_response(make_error_response(refusal));
}

HttpRequest HttpConnection::take_request() {
  state_ = State::kHandling;
  auto message = parser_->release();
  ErrorCode ignored;
  HttpRequest request{.method = std::string(message.method_string()),
                      .body = std::move(message.body()),
                      .remote_address = socket_.remote_endpoint(ignored).address().to_string(),
                      .arrival_time = arrival_time_};
  request.set_target(std::string(message.target()));
  for (const auto& field : message)
    request.headers.emplace(to_lower_case(std::string(field.name_string())), field.value());
  return request;
}

void HttpConnection::send_response(HttpResponse response) {
  if (state_ == State::kClosed) return;
  state_ = State::kSending;
  progress_time_ = std::chrono::steady_clock::now();
  parser_.reset();
  response_ = std::move(response);
  message_.result(response_.status);
  for (const auto& [name, value] : kResponseHeaders) message_.set(name, value);
  for (const auto& [name, value] : response_.headers) message_.set(name, value);
  if (!response_.read_chunk) {
    message_.content_length(response_.body->size());
  } else if (message_.version() == kHttp11 && !is_head_) {
    message_.chunked(true);
  }
  if (is_head_) response_ = {};
  // Without chunks, only a reset tells an HTTP/1.0 client that the body is incomplete. The option
  // is set in advance, because the kernel closes the socket if the process ends.
  ErrorCode ignored;
  if (response_.read_chunk && !message_.chunked())
    socket_.set_option(Socket::linger(true, 0), ignored);
  set_body_buffer(/*is_last=*/!response_.read_chunk);
  write_response();
}

void HttpConnection::set_body_buffer(bool is_last) {
  const bool is_empty = !response_.body || response_.body->empty();
  // Beast only reads through the pointer.
  message_.body() = {.data = is_empty ? nullptr : const_cast<char*>(response_.body->data()),
                     .size = is_empty ? 0 : response_.body->size(),
                     .more = !is_last};
}

void HttpConnection::write_response() {
  const auto handle_write = [this, self = shared_from_this()](ErrorCode error, std::size_t) {
    if (state_ == State::kClosed) return;
    progress_time_ = std::chrono::steady_clock::now();
    if (error == http::error::need_buffer) return read_next_chunk();
    if (error) return close_socket();
    if (!serializer_.is_done()) return write_response();
    response_ = {};
    socket_.set_option(Socket::linger(false, 0), error);
    socket_.shutdown(Socket::shutdown_send, error);
    discard_input();
  };
  http::async_write_some(socket_, serializer_, handle_write);
}

void HttpConnection::read_next_chunk() {
  state_ = State::kHandling;
  boost::asio::post(chunk_readers_, [this, self = shared_from_this()]() mutable {
    std::shared_ptr<const std::string> chunk;
    try {
      chunk = std::make_shared<const std::string>(response_.read_chunk());
    } catch (const std::exception& exception) {
      spdlog::error("response aborted: {}", exception.what());
    }
    boost::asio::post(socket_.get_executor(), [this, self = std::move(self), chunk] {
      if (!chunk) return close_socket();
      state_ = State::kSending;
      progress_time_ = std::chrono::steady_clock::now();
      response_.body = chunk;
      set_body_buffer(/*is_last=*/chunk->empty());
      write_response();
    });
  });
}

void HttpConnection::discard_input() {
  socket_.async_read_some(input_.prepare(kDiscardBufferBytes),
                          [self = shared_from_this()](ErrorCode error, std::size_t) {
                            error ? self->close_socket() : self->discard_input();
                          });
}

void HttpConnection::close_socket() {
  state_ = State::kClosed;
  ErrorCode ignored;
  socket_.close(ignored);
  response_.read_chunk = nullptr;
}

}  // namespace fieldmesh::station

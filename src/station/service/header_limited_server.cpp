#include "station/service/header_limited_server.h"

#include "host/file.h"
#include "station/service/service_error.h"

namespace fieldmesh::station {
namespace {

/// Fails every read and write once the header has exceeded the limit.
class HeaderLimitedStream final : public httplib::Stream {
 public:
  explicit HeaderLimitedStream(httplib::Stream& stream) : stream_(stream) {}

  void end_header() { is_in_header_ = false; }
  bool is_over_limit() const { return header_bytes_ > HeaderLimitedServer::kMaxHeaderBytes; }

  ssize_t read(char* data, std::size_t size) override {
    const ssize_t count = is_over_limit() ? -1 : stream_.read(data, size);
    if (is_in_header_ && count > 0) header_bytes_ += count;
    return is_over_limit() ? -1 : count;
  }
  ssize_t write(const char* data, std::size_t size) override {
    return is_over_limit() ? -1 : stream_.write(data, size);
  }
  bool is_readable() const override { return stream_.is_readable(); }
  bool is_writable() const override { return stream_.is_writable(); }
  void get_remote_ip_and_port(std::string& address, int& port) const override {
    stream_.get_remote_ip_and_port(address, port);
  }
  void get_local_ip_and_port(std::string& address, int& port) const override {
    stream_.get_local_ip_and_port(address, port);
  }
  socket_t socket() const override { return stream_.socket(); }

 private:
  httplib::Stream& stream_;
  std::size_t header_bytes_ = 0;
  bool is_in_header_ = true;
};

std::string encode_header_refusal() {
  const client::RequestError error{
      "header_too_large", fmt::format("the request line and headers may have at most {} bytes",
                                      HeaderLimitedServer::kMaxHeaderBytes)};
  const std::string body = serialize_json({{"error", error}});
  return fmt::format(
      "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\n"
      "Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{}",
      body.size(), body);
}

}  // namespace

bool HeaderLimitedServer::process_and_close_socket(socket_t socket) {
  const FileDescriptor descriptor(socket);
  // Despite its name, this only wraps the socket in the library's stream.
  return httplib::detail::process_client_socket(
      socket, read_timeout_sec_, read_timeout_usec_, write_timeout_sec_, write_timeout_usec_,
      [this](httplib::Stream& socket_stream) {
        HeaderLimitedStream stream(socket_stream);
        bool is_closed = false;
        const bool is_served = process_request(stream, /*close_connection=*/true, is_closed,
                                               [&](httplib::Request&) { stream.end_header(); });
        if (stream.is_over_limit()) socket_stream.write(encode_header_refusal());
        return is_served;
      });
}

}  // namespace fieldmesh::station

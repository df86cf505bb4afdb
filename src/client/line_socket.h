#pragma once

#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>
#include <memory>

#include "client/protocol_json.h"

namespace fieldmesh::client {

/// Either end of a connection that carries JSON lines. Its pending operations keep it alive.
class LineSocket : public std::enable_shared_from_this<LineSocket> {
 public:
  using Socket = asio::local::stream_protocol::socket;

  explicit LineSocket(asio::io_context& io_context) : socket_(io_context) {}
  explicit LineSocket(Socket socket) : socket_(std::move(socket)) {}
  virtual ~LineSocket() = default;

 protected:
  Socket& get_socket() { return socket_; }
  /// Leads to one later call of handle_line() or handle_read_error().
  void read_line();
  /// Never blocks. After a write error, output is discarded and the next read fails.
  void write_line(const Json& json);
  std::size_t get_unwritten_size() const { return queued_output_.size() + active_output_.size(); }

 private:
  virtual void handle_line(std::string_view line) = 0;
  /// `error` is asio::error::not_found if a line exceeded kMaxLineBytes.
  virtual void handle_read_error(std::error_code error) = 0;
  /// All output has been written or discarded.
  virtual void handle_output_drained() {}

  void start_write();

  Socket socket_;
  std::string input_;
  std::string queued_output_;
  std::string active_output_;
};

}  // namespace fieldmesh::client

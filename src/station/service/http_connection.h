#pragma once

#include <httplib.h>

#include "host/file.h"
#include "station/service/request_buffer.h"

namespace fieldmesh::station {

/// The socket of one request. As the library's stream, it reads from the buffered request, and
/// buffers the part of the response that the socket does not take at once.
class HttpConnection final : public httplib::Stream {
 public:
  using SteadyTime = std::chrono::steady_clock::time_point;

  explicit HttpConnection(FileDescriptor socket) : socket_(std::move(socket)) {}

  /// Does not block. Returns true once no more of the request will be read.
  bool receive_request();
  const RequestBuffer& get_request() const { return request_; }
  /// When the kernel received the last byte of the request, to about 10 ms.
  SteadyTime get_arrival_time() const { return arrival_time_; }

  /// Makes write() wait for the client, so that a response of any length needs little memory.
  void enable_streaming() { is_streaming_ = true; }
  /// Does not block. Returns true once the response is sent and the client has closed its end;
  /// closing a socket with unread input would reset it, and could discard the response.
  bool finish_response();
  std::size_t get_unsent_size() const { return output_.size() - sent_size_; }

  /// When the connection was accepted, or the socket last took a part of the response.
  SteadyTime get_progress_time() const { return progress_time_; }
  bool is_timed_out(SteadyTime now) const;

  ssize_t read(char* data, std::size_t size) override;
  ssize_t write(const char* data, std::size_t size) override;
  bool is_readable() const override { return true; }
  bool is_writable() const override { return !has_failed_; }
  void get_remote_ip_and_port(std::string& address, int& port) const override;
  void get_local_ip_and_port(std::string& address, int& port) const override;
  socket_t socket() const override { return socket_.get(); }

 private:
  void send_output();

  FileDescriptor socket_;
  RequestBuffer request_;
  std::size_t read_size_ = 0;
  std::string output_;
  std::size_t sent_size_ = 0;
  bool is_streaming_ = false;
  bool has_failed_ = false;
  SteadyTime progress_time_ = std::chrono::steady_clock::now();
  SteadyTime arrival_time_;
};

}  // namespace fieldmesh::station

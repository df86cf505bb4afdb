#include "client/line_socket.h"

#include <asio/read_until.hpp>
#include <asio/write.hpp>

namespace fieldmesh::client {

void LineSocket::read_line() {
  asio::async_read_until(socket_, asio::dynamic_buffer(input_, kMaxLineBytes), '\n',
                         [self = shared_from_this()](std::error_code error, std::size_t size) {
                           if (error) return self->handle_read_error(error);
                           const std::string line = self->input_.substr(0, size - 1);
                           self->input_.erase(0, size);
                           self->handle_line(line);
                         });
}

void LineSocket::write_line(const Json& json) {
  queued_output_ += json.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
  queued_output_ += '\n';
  if (active_output_.empty()) start_write();
}

void LineSocket::start_write() {
  std::swap(queued_output_, active_output_);
  asio::async_write(socket_, asio::buffer(active_output_),
                    [self = shared_from_this()](std::error_code error, std::size_t /*size*/) {
                      if (error) self->socket_.shutdown(Socket::shutdown_both, error);
                      self->active_output_.clear();
                      if (self->queued_output_.empty()) return self->handle_output_drained();
                      self->start_write();
                    });
}

}  // namespace fieldmesh::client

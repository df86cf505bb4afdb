#pragma once

#include <httplib.h>

namespace fieldmesh::station {

/// Answers a request whose request line and headers exceed kMaxHeaderBytes with status 431. The
/// library alone buffers a line of any length, and any number of lines. Serves one request for each
/// connection: an idle one would occupy a thread, and the unread body of a refused request would be
/// parsed as the next request.
class HeaderLimitedServer final : public httplib::Server {
 public:
  static constexpr std::size_t kMaxHeaderBytes = std::size_t{32} * 1024;

 private:
  bool process_and_close_socket(socket_t socket) override;
};

}  // namespace fieldmesh::station

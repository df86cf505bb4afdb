#pragma once

#include "station/service/connection_loop.h"

namespace fieldmesh::station {

/// Gives the library only whole requests within RequestBuffer's limits. The library alone buffers a
/// header of any length, and occupies a thread for as long as a client takes. Serves one request
/// for each connection. Commands run one at a time in order of arrival, on a thread of their own.
class HeaderLimitedServer final : public httplib::Server {
 public:
  /// Replaces listen_after_bind(). Returns only after a failure.
  void serve_connections();

  static HttpConnection::SteadyTime get_arrival_time(const httplib::Request& request);

 private:
  void write_response(HttpConnection& connection);
};

}  // namespace fieldmesh::station

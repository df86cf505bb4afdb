#include "station/service/header_limited_server.h"

#include "station/service/service_error.h"

namespace fieldmesh::station {
namespace {

/// Each may hold one of the node's 64 connections, and commands and the operator need some too.
constexpr std::size_t kThreadCount = 48;
constexpr const char* kArrivalHeader = "Fieldmesh-Arrival";

/// Orders and pings wait for the mesh, so they must not delay commands.
bool is_command(const RequestBuffer& request) {
  const std::string& text = request.get_text();
  std::istringstream line(text.substr(0, text.find('\n')));
  std::string method;
  std::string target;
  line >> method >> target;
  const std::string path = target.substr(0, target.find_first_of("?#"));
  return method == "POST" && path != "/api/v1/orders" && !path.ends_with("/ping");
}

std::string encode_header_refusal() {
  const client::RequestError error{
      "header_too_large", fmt::format("the request line and headers may have at most {} bytes",
                                      RequestBuffer::kMaxHeaderBytes)};
  const std::string body = serialize_json({{"error", error}});
  return fmt::format(
      "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\n"
      "Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{}",
      body.size(), body);
}

}  // namespace

void HeaderLimitedServer::serve_connections() {
  ConnectionLoop loop;
  httplib::ThreadPool command_thread(1);
  httplib::ThreadPool other_threads(kThreadCount);
  loop.serve_connections(svr_sock_, [&](const ConnectionLoop::Connection& connection) {
    (is_command(connection->get_request()) ? command_thread : other_threads)
        .enqueue([this, &loop, connection] {
          write_response(*connection);
          loop.return_connection(connection);
        });
  });
  command_thread.shutdown();
  other_threads.shutdown();
}

HttpConnection::SteadyTime HeaderLimitedServer::get_arrival_time(const httplib::Request& request) {
  using SteadyTime = HttpConnection::SteadyTime;
  return SteadyTime{SteadyTime::duration{std::stoll(request.get_header_value(kArrivalHeader))}};
}

void HeaderLimitedServer::write_response(HttpConnection& connection) {
  if (connection.get_request().is_header_too_large()) {
    connection.Stream::write(encode_header_refusal());
    return;
  }
  bool is_closed = false;
  process_request(connection, /*close_connection=*/true, is_closed, [&](httplib::Request& request) {
    request.headers.erase("Expect");
    request.headers.erase(kArrivalHeader);
    request.set_header(kArrivalHeader,
                       std::to_string(connection.get_arrival_time().time_since_epoch().count()));
    // The route limits the number of exports.
    if (request.path == "/api/v1/readings.csv") connection.enable_streaming();
  });
}

}  // namespace fieldmesh::station

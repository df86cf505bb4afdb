#include "radio/udp/endpoint.h"

#include <fmt/ostream.h>

#include <asio/io_context.hpp>
#include <charconv>

namespace fieldmesh::radio {

Result<asio::ip::udp::endpoint> resolve_endpoint(std::string_view host_and_port) {
  const std::size_t colon_index = host_and_port.rfind(':');
  std::string_view host = host_and_port.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const std::string_view port_text = host_and_port.substr(colon_index + 1);
  std::uint16_t port = 0;
  const auto [port_end, port_error] = std::from_chars(port_text.begin(), port_text.end(), port);
  if (colon_index == std::string_view::npos || host.empty() || port_error != std::errc{} ||
      port_end != port_text.end()) {
    return make_input_error("'{}' is not HOST:PORT with a port from 0 to 65535", host_and_port);
  }

  asio::io_context io_context;
  std::error_code error;
  const auto entries = asio::ip::udp::resolver(io_context).resolve(host, port_text, error);
  if (error) return make_input_error("cannot resolve host '{}': {}", host, error.message());
  return entries.begin()->endpoint();
}

std::string format_endpoint(const asio::ip::udp::endpoint& endpoint) {
  return fmt::to_string(fmt::streamed(endpoint));
}

}  // namespace fieldmesh::radio

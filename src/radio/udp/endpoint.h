// UDP endpoints as users write them: HOST:PORT, or [IPV6]:PORT.
#pragma once

#include <asio/ip/udp.hpp>

#include "host/result.h"

namespace fieldmesh::radio {

/// Blocks while a host name is resolved.
[[nodiscard]] Result<asio::ip::udp::endpoint> resolve_endpoint(std::string_view host_and_port);

std::string format_endpoint(const asio::ip::udp::endpoint& endpoint);

}  // namespace fieldmesh::radio

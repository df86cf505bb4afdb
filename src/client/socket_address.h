#pragma once

#include <asio/local/stream_protocol.hpp>

#include "host/file.h"

namespace fieldmesh::client {

/// The address of a Unix socket. A path that is too long for sockaddr_un is reached through a
/// descriptor of its directory, so `endpoint` is valid only while this object exists.
struct SocketAddress {
  asio::local::stream_protocol::endpoint endpoint;
  FileDescriptor directory;
};

[[nodiscard]] Result<SocketAddress> resolve_socket_address(const std::filesystem::path& path);

}  // namespace fieldmesh::client

#include "client/socket_address.h"

#include <fcntl.h>
#include <sys/un.h>

namespace fieldmesh::client {
namespace {

constexpr std::size_t kMaxPathBytes = sizeof(sockaddr_un::sun_path) - 1;
constexpr std::size_t kMaxFileNameBytes = kMaxPathBytes - sizeof("/proc/self/fd/2147483647");

}  // namespace

Result<SocketAddress> resolve_socket_address(const std::filesystem::path& path) {
  if (path.native().size() <= kMaxPathBytes) return SocketAddress{path.native(), FileDescriptor{}};

  const std::string file_name = path.filename();
  if (file_name.size() > kMaxFileNameBytes) {
    return make_input_error("the socket's file name has {} bytes, and the limit is {}",
                            file_name.size(), kMaxFileNameBytes);
  }
  FileDescriptor directory(::open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) return make_failure("{}", describe_errno());
  const std::string alias = fmt::format("/proc/self/fd/{}/{}", directory.get(), file_name);
  return SocketAddress{alias, std::move(directory)};
}

}  // namespace fieldmesh::client

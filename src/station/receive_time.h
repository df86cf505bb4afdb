#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <chrono>

namespace fieldmesh::station {

/// Exceeds the error of get_receive_time(), which counts in the kernel's ticks.
inline constexpr std::chrono::milliseconds kArrivalResolution{20};

/// Returns when the kernel last received data on the TCP `socket`, even if this process was paused.
inline std::chrono::steady_clock::time_point get_receive_time(int socket) {
  const auto now = std::chrono::steady_clock::now();
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return now - std::chrono::milliseconds(info.tcpi_last_data_recv);
}

}  // namespace fieldmesh::station

#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <vector>

#include "radio/udp/timed_socket.h"

namespace fieldmesh::radio {

/// Sends bursts of datagrams on spare cores. Each one wakes a process, which takes longer than
/// simulating the frames that it carries. Datagrams of different batches may be reordered.
class DatagramSender {
 public:
  using Batch = std::vector<std::pair<Datagram, TimedSocket::Endpoint>>;

  /// `socket` must outlive the sender.
  DatagramSender(TimedSocket& socket, std::size_t thread_count)
      : socket_(socket), idle_thread_count_(thread_count), threads_(thread_count) {}

  /// Sends on the caller's thread if `batch` is small or no other thread is idle.
  void send_batch(Batch batch);

 private:
  void send_datagrams(const Batch& batch);

  TimedSocket& socket_;
  std::atomic<std::size_t> idle_thread_count_;
  asio::thread_pool threads_;
};

}  // namespace fieldmesh::radio

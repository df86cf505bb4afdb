#include "radio/udp/datagram_sender.h"

#include <asio/post.hpp>

namespace fieldmesh::radio {
namespace {

/// Waking another thread costs as much as sending one datagram.
constexpr std::size_t kMinOffloadedBatchSize = 3;

}  // namespace

void DatagramSender::send_batch(Batch batch) {
  if (batch.size() < kMinOffloadedBatchSize || idle_thread_count_ == 0)
    return send_datagrams(batch);
  --idle_thread_count_;
  asio::post(threads_, [this, owned_batch = std::move(batch)] {
    send_datagrams(owned_batch);
    ++idle_thread_count_;
  });
}

void DatagramSender::send_datagrams(const Batch& batch) {
  for (const auto& [datagram, destination] : batch) socket_.send_datagram(datagram, destination);
}

}  // namespace fieldmesh::radio

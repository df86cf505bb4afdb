#include "radio/udp/datagram_sender.h"

#include <gmock/gmock.h>

namespace fieldmesh::radio {
namespace {

struct CountingHandler final : TimedSocket::Handler {
  void handle_datagram(ByteView datagram, const TimedSocket::Endpoint& /*source*/) override {
    ++counts_by_value.at(datagram[0]);
    ++total_count;
  }
  void handle_timer() override {}

  std::array<int, 45> counts_by_value{};
  std::size_t total_count = 0;
};

TEST(DatagramSenderTest, SendsEachDatagramOnceWithAnyThreadCount) {
  for (const std::size_t thread_count : {0, 2}) {
    asio::io_context io_context;
    CountingHandler handler;
    TimedSocket socket({io_context, {asio::ip::address_v4::loopback(), 0}}, handler);
    DatagramSender sender(socket, thread_count);
    std::uint8_t value = 0;
    for (std::size_t size = 0; value < handler.counts_by_value.size(); ++size) {
      DatagramSender::Batch batch(size, {{}, socket.get_endpoint()});
      for (auto& [datagram, destination] : batch) datagram.push_back(value++);
      sender.send_batch(std::move(batch));
    }
    while (handler.total_count < value) ASSERT_EQ(io_context.run_one_for(60s), 1U);
    EXPECT_THAT(handler.counts_by_value, testing::Each(1));
  }
}

}  // namespace
}  // namespace fieldmesh::radio

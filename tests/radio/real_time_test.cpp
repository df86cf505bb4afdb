#include <gmock/gmock.h>

#include <numeric>
#include <thread>

#include "radio/test_frames.h"
#include "radio/udp/real_time_medium.h"
#include "radio/udp/timed_socket.h"
#include "radio/udp/udp_radio.h"

namespace fieldmesh::radio {
namespace {

using Endpoint = TimedSocket::Endpoint;
using HostClock = TimedSocket::HostClock;

Endpoint get_loopback() { return {asio::ip::address_v4::loopback(), 0}; }

/// Relays the datagrams of one node, dropping and duplicating some. Its port outlives any medium.
class Proxy final : private TimedSocket::Handler {
 public:
  Proxy(asio::io_context& io_context, const std::optional<RealTimeMedium>& medium)
      : socket_({io_context, get_loopback()}, *this), medium_(medium) {}

  Endpoint get_endpoint() const { return socket_.get_endpoint(); }
  std::size_t get_datagram_count() const { return datagram_count_; }
  void set_fault_probability(float probability) { fault_probability_ = probability; }

 private:
  void handle_datagram(ByteView datagram, const Endpoint& source) override {
    ++datagram_count_;
    const bool is_from_node = parse_node_message(datagram).has_value();
    if (is_from_node) node_endpoint_ = source;
    if (!medium_ || random_.draw_fraction() < fault_probability_) return;
    const Endpoint destination = is_from_node ? medium_->get_endpoint() : node_endpoint_;
    socket_.send_datagram(Datagram(datagram), destination);
    if (random_.draw_fraction() >= fault_probability_) return;
    if (duplicate_) socket_.send_datagram(duplicate_->first, duplicate_->second);
    duplicate_.emplace(datagram, destination);
  }
  void handle_timer() override {}

  TimedSocket socket_;
  const std::optional<RealTimeMedium>& medium_;
  Endpoint node_endpoint_;
  Random random_{1};
  float fault_probability_ = 0;
  std::size_t datagram_count_ = 0;
  std::optional<std::pair<Datagram, Endpoint>> duplicate_;
};

struct TestNode final : Clock {
  TestNode(asio::io_context& io_context, const Endpoint& endpoint, NodeIndex node,
           Duration uptime = 0s)
      : boot_time(HostClock::now() - uptime),
        radio(
            io_context, endpoint, get_address(node), *this,
            {[this](const ReceivedFrame& frame) { sequences.push_back(get_sequence(frame.bytes)); },
             [this](const TransmitResult& result) { results.push_back(result); }}) {
    radio.configure_listening({.address = get_address(node)});
  }

  Instant get_time() override {
    return Instant{std::chrono::duration_cast<Duration>(HostClock::now() - boot_time)};
  }

  HostClock::time_point boot_time;
  std::vector<std::uint32_t> sequences;
  std::vector<TransmitResult> results;
  UdpRadio radio;
};

class RealTimeTest : public testing::Test {
 protected:
  void start_medium() {
    medium.emplace(io_context, get_loopback(), std::vector{get_address(0), get_address(1)},
                   LinkTable({{0, 0}, {10, 0}}, 268, 1), MediumOptions{});
    // A radio wakes up when its settings arrive.
    run_until([&] {
      return medium->get_medium().get_usage(0).listen_time > 1ms &&
             medium->get_medium().get_usage(1).listen_time > 1ms;
    });
  }

  void run_until(const std::function<bool()>& condition) {
    const HostClock::time_point deadline = HostClock::now() + 60s;
    while (!condition()) {
      if (HostClock::now() > deadline) throw std::runtime_error("condition is false after 60 s");
      io_context.run_one_for(5ms);
    }
  }

  TransmitResult wait_for_result() {
    const std::size_t result_count = sender->results.size();
    run_until([&] { return sender->results.size() > result_count; });
    return sender->results.back();
  }

  TransmitResult run_request(const TransmitRequest& request) {
    sender->radio.start_transmit(request);
    return wait_for_result();
  }

  void start_postponed_request() {
    TransmitRequest request = make_unicast(0, 1);
    request.start = {sender->get_time() + 1h, 2h};
    const std::uint64_t datagram_count = medium->get_statistics().received_datagram_count;
    sender->radio.start_transmit(request);
    run_until([&] { return medium->get_statistics().received_datagram_count > datagram_count; });
  }

  asio::io_context io_context;
  std::optional<RealTimeMedium> medium;
  Proxy sender_proxy{io_context, medium};
  Proxy receiver_proxy{io_context, medium};
  std::optional<TestNode> sender{std::in_place, io_context, sender_proxy.get_endpoint(), 0};
  TestNode receiver{io_context, receiver_proxy.get_endpoint(), 1, 987'654'321us};
};

TEST_F(RealTimeTest, DeliversEachFrameAndResultOnceDespiteLossAndDuplication) {
  sender_proxy.set_fault_probability(0.3F);
  receiver_proxy.set_fault_probability(0.3F);
  start_medium();
  std::vector<std::uint32_t> expected(30);
  std::iota(expected.begin(), expected.end(), 0);
  for (const std::uint32_t sequence : expected) {
    TransmitRequest request = make_unicast(0, 1);
    request.frames[0] = make_frame(0, request.destination, kMaxFrameBytes, sequence);
    EXPECT_EQ(run_request(request).status, TransmitStatus::kSent);
    run_until(
        [&] { return medium->get_medium().get_queued_frames(1).size() < kReceiveQueueCapacity; });
  }
  run_until([&] { return medium->get_medium().get_queued_frames(1).empty(); });
  EXPECT_EQ(receiver.sequences, expected);
  EXPECT_EQ(sender->results.size(), expected.size());
  EXPECT_EQ(medium->get_medium().get_counters().frame_count, 2 * expected.size());
}

TEST_F(RealTimeTest, UnresponsiveNodeAcknowledgesOnlyEightFramesAndReadsThemLater) {
  start_medium();
  receiver_proxy.set_fault_probability(1);
  const TransmitRequest burst = make_unicast(0, 1, kControlChannel, 4);
  EXPECT_EQ(run_request(burst).acknowledged_count, 4);
  EXPECT_EQ(run_request(burst).acknowledged_count, 4);
  EXPECT_EQ(run_request(burst).acknowledged_count, 0);
  receiver_proxy.set_fault_probability(0);
  run_until([&] { return medium->get_medium().get_queued_frames(1).empty(); });
  EXPECT_THAT(receiver.sequences, testing::ElementsAre(0, 1, 2, 3, 0, 1, 2, 3));
}

TEST_F(RealTimeTest, RequestFailsUntilTheMediumStarts) {
  EXPECT_EQ(run_request(make_unicast(0, 1)).status, TransmitStatus::kChannelBusy);
  EXPECT_FALSE(sender->radio.is_connected());
  start_medium();
  EXPECT_EQ(run_request(make_unicast(0, 1)).status, TransmitStatus::kSent);
  EXPECT_TRUE(sender->radio.is_connected());
  EXPECT_EQ(medium->get_medium().get_counters().frame_count, 2U);
}

TEST_F(RealTimeTest, MediumRestartFailsTheRequestAndRestoresTheSettings) {
  start_medium();
  run_request(make_unicast(0, 1));
  run_until([&] { return receiver.sequences.size() == 1; });
  start_postponed_request();
  start_medium();
  ASSERT_EQ(sender->results.size(), 2U);
  EXPECT_EQ(sender->results.back().status, TransmitStatus::kChannelBusy);
  EXPECT_EQ(run_request(make_unicast(0, 1)).status, TransmitStatus::kSent);
  run_until([&] { return receiver.sequences.size() == 2; });
}

TEST_F(RealTimeTest, NodeRestartDiscardsTheRequestOfThePreviousBoot) {
  start_medium();
  start_postponed_request();
  sender.emplace(io_context, sender_proxy.get_endpoint(), 0);
  run_until([&] { return sender->radio.is_connected(); });
  EXPECT_EQ(run_request(make_unicast(0, 1)).status, TransmitStatus::kSent);
  EXPECT_EQ(medium->get_statistics().attached_node_count, 2U);
}

TEST_F(RealTimeTest, CancelEndsTheRequest) {
  start_medium();
  start_postponed_request();
  sender->radio.cancel_transmit();
  EXPECT_EQ(wait_for_result().status, TransmitStatus::kCancelled);
}

TEST_F(RealTimeTest, BothSidesTimeOutDuringAnOutageAndReconnect) {
  start_medium();
  start_postponed_request();
  sender_proxy.set_fault_probability(1);
  EXPECT_EQ(wait_for_result().status, TransmitStatus::kChannelBusy);
  run_until([&] { return !medium->is_attached(0); });
  EXPECT_TRUE(medium->is_attached(1));
  sender_proxy.set_fault_probability(0);
  run_until([&] { return sender->radio.is_connected(); });
  EXPECT_EQ(run_request(make_unicast(0, 1)).status, TransmitStatus::kSent);
}

TEST_F(RealTimeTest, NodeThatOnlyTheMediumTimedOutReattachesWithItsSession) {
  start_medium();
  sender_proxy.set_fault_probability(1);
  run_until([&] { return !medium->is_attached(0); });
  ASSERT_TRUE(sender->radio.is_connected());
  sender_proxy.set_fault_probability(0);
  // The change of attachment fails the first request.
  EXPECT_EQ(run_request(make_unicast(0, 1)).status, TransmitStatus::kChannelBusy);
  EXPECT_EQ(run_request(make_unicast(0, 1)).status, TransmitStatus::kSent);
}

TEST_F(RealTimeTest, LearnedPhaseReachesASampleWithOneCall) {
  start_medium();
  receiver.radio.configure_listening(make_sampling_settings(1));
  run_until([&] { return medium->get_medium().get_usage(1).wake_up_count > 1; });
  TransmitRequest request = make_unicast(0, 1, kDataChannel);
  request.strobe_duration = kSampleInterval;
  const TransmitResult result = run_request(request);
  ASSERT_TRUE(result.receiver);

  request.strobe_duration = 0us;
  request.start = {result.receiver->sampled_at - kGfsk2m.turnaround, kSampleInterval};
  const Instant answered_at = run_request(request).answered_at.value();
  EXPECT_EQ((answered_at - result.receiver->sampled_at) % kSampleInterval, 0us);
}

TEST_F(RealTimeTest, ReportsThatItFellBehind) {
  start_medium();
  TransmitRequest request = make_unicast(0, 99, kDataChannel);
  request.strobe_duration = kMaxStrobeDuration;
  sender->radio.start_transmit(request);
  run_until([&] { return medium->get_medium().get_counters().frame_count > 0; });
  std::this_thread::sleep_for(2 * kLagThreshold);
  medium->get_medium();
  EXPECT_GT(medium->get_statistics().late_count, 0U);
  EXPECT_GT(medium->get_statistics().max_lag, kLagThreshold);
}

TEST_F(RealTimeTest, ReportsADatagramThatWaitedAsLag) {
  start_medium();
  sender->radio.start_transmit(make_unicast(0, 1));
  std::this_thread::sleep_for(300ms);
  wait_for_result();
  EXPECT_GE(medium->get_statistics().max_lag, 200ms);
}

TEST_F(RealTimeTest, BacksOffPollsThatGetNoReply) {
  start_medium();
  start_postponed_request();
  sender_proxy.set_fault_probability(1);
  const std::size_t initial_count = sender_proxy.get_datagram_count();
  io_context.run_for(1s);
  EXPECT_LE(sender_proxy.get_datagram_count() - initial_count, 8U);
}

TEST_F(RealTimeTest, RejectsMalformedDatagramsAndUnknownIds) {
  start_medium();
  asio::ip::udp::socket socket(io_context, get_loopback());
  const Datagram unknown = encode_message(NodeMessage{.node_id = NodeId{99}, .sequence = 1});
  socket.send_to(asio::buffer(unknown.data(), unknown.size()), medium->get_endpoint());
  socket.send_to(asio::buffer(std::string(5000, 'x')), medium->get_endpoint());
  run_until([&] { return medium->get_statistics().rejected_datagram_count == 2; });
  EXPECT_EQ(run_request(make_unicast(0, 1)).status, TransmitStatus::kSent);
}

}  // namespace
}  // namespace fieldmesh::radio

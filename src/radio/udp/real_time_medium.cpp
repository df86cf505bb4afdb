#include "radio/udp/real_time_medium.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <unordered_map>

#include "host/parallel.h"
#include "radio/udp/attachment.h"
#include "radio/udp/datagram_sender.h"
#include "radio/udp/endpoint.h"
#include "radio/udp/timed_socket.h"

namespace fieldmesh::radio {
namespace {

/// Events run in batches, because nodes need only millisecond timing.
constexpr Duration kMinSleepTime = 200us;
/// Waking a node takes about 15 us, so requests and events wait at most about 0.25 ms for replies.
constexpr int kMaxReplyBatchSize = 16;
/// The nodes need about three times the CPU time that waking them takes.
constexpr std::size_t kCoresPerSendThread = 4;
constexpr Duration kWarningInterval = 10s;
/// Enough for a simultaneous request from each of 1,000 nodes. The kernel may grant less.
constexpr int kReceiveBufferBytes = 4 << 20;

asio::ip::udp::socket open_socket(asio::io_context& io_context,
                                  const asio::ip::udp::endpoint& listen_endpoint) {
  asio::ip::udp::socket socket(io_context, listen_endpoint);
  socket.set_option(asio::socket_base::receive_buffer_size(kReceiveBufferBytes));
  return socket;
}

}  // namespace

class RealTimeMedium::Server final : private TimedSocket::Handler, private MediumListener {
 public:
  using HostClock = TimedSocket::HostClock;

  Server(asio::io_context& io_context, const TimedSocket::Endpoint& listen_endpoint,
         const std::vector<NodeId>& node_ids, LinkTable links, const MediumOptions& options)
      : socket_(open_socket(io_context, listen_endpoint), *this),
        medium_(std::move(links), options, *this),
        peers_(node_ids.size()) {
    for (NodeIndex node = 0; node < node_ids.size(); ++node) indices_[node_ids[node]] = node;
  }

  TimedSocket::Endpoint get_endpoint() const { return socket_.get_endpoint(); }
  HostClock::time_point get_start_time() const { return start_time_; }
  RealTimeStatistics get_statistics() const { return statistics_; }
  bool is_attached(NodeIndex node) const { return peers_[node].attachment != nullptr; }

  Medium& advance_medium() {
    const auto now = std::chrono::duration_cast<Duration>(HostClock::now() - start_time_);
    const Duration lag = now - medium_.get_next_event_time();
    medium_.advance_to(now);
    record_lag(lag);
    return medium_;
  }

  /// Also ignores the session's datagrams that are still in transit.
  void end_session(NodeIndex node) {
    Peer& peer = peers_[node];
    if (!peer.attachment) return;
    peer.ended_session_id = peer.attachment->get_session_id();
    peer.attachment.reset();
    --statistics_.attached_node_count;
  }

 private:
  struct Peer {
    std::unique_ptr<Attachment> attachment;
    TimedSocket::Endpoint endpoint;
    MediumTime heard_at{};
    MediumTime retransmit_timer_start{};
    /// Set while the node is in `reply_queue_`.
    std::optional<MediumTime> reply_due_at;
    Duration retransmit_interval = kRetransmitInterval;
    std::uint64_t ended_session_id = 0;
  };

  void handle_datagram(ByteView datagram, const TimedSocket::Endpoint& source) override {
    advance_medium();
    ++statistics_.received_datagram_count;
    const std::optional<NodeMessage> message = parse_node_message(datagram);
    if (!message) {
      reject_datagram(source, fmt::format("not valid in protocol version {}", kUdpProtocolVersion));
    } else if (const auto entry = indices_.find(message->node_id); entry != indices_.end()) {
      handle_message(entry->second, *message, source);
    } else {
      reject_datagram(
          source, fmt::format("node id {} is not in the field", to_underlying(message->node_id)));
    }
  }

  void handle_batch_end() override { send_replies(); }

  void handle_timer() override {
    if (advance_medium().get_time() >= next_sweep_time_) sweep_peers();
    send_replies();
  }

  void handle_frame_queued(NodeIndex node) override { queue_reply(node); }

  void handle_transmit_result(NodeIndex node, const TransmitResult& result) override {
    peers_[node].attachment->set_result(result);
    queue_reply(node);
  }

  void handle_message(NodeIndex node, const NodeMessage& message,
                      const TimedSocket::Endpoint& source) {
    const MediumTime now = medium_.get_time();
    Peer& peer = peers_[node];
    if (message.session_id == peer.ended_session_id && now < peer.heard_at + kNodeTimeout) return;
    if (!peer.attachment || peer.attachment->get_session_id() != message.session_id) {
      // A node that was paused for longer than kNodeTimeout continues its ended session.
      if (message.session_id == peer.ended_session_id) peer.ended_session_id = 0;
      end_session(node);
      peer.attachment = std::make_unique<Attachment>(medium_, node, message);
      ++statistics_.attached_node_count;
      request_sweep(now + kNodeTimeout);
    }
    peer.endpoint = source;
    peer.heard_at = now;
    record_lag(peer.attachment->get_delay(message));
    const std::size_t frame_count = medium_.get_queued_frames(node).size();
    if (peer.attachment->apply_message(message)) queue_reply(node);
    if (medium_.get_queued_frames(node).size() < frame_count) {
      peer.retransmit_interval = kRetransmitInterval;
      peer.retransmit_timer_start = now;
    }
  }

  void record_lag(Duration lag) {
    statistics_.max_lag = std::max(statistics_.max_lag, lag);
    if (lag > kLagThreshold) {
      ++statistics_.late_count;
      if (take_warning(next_lag_warning_time_)) {
        spdlog::warn("the host is busy: the medium fell {} ms behind real time (late_count {})",
                     lag / 1ms, statistics_.late_count);
      }
    }
  }

  void reject_datagram(const TimedSocket::Endpoint& source, std::string_view reason) {
    ++statistics_.rejected_datagram_count;
    if (!take_warning(next_reject_warning_time_)) return;
    spdlog::warn("rejected a datagram from {}: {}", format_endpoint(source), reason);
  }

  /// A reply is encoded when it is sent. Under load, one therefore carries several frames, and the
  /// backlog is at most one datagram per node.
  void queue_reply(NodeIndex node) {
    if (peers_[node].reply_due_at) return;
    peers_[node].reply_due_at = medium_.get_time();
    reply_queue_.push_back(node);
  }

  void send_replies() {
    DatagramSender::Batch batch;
    for (int count = 0; count < kMaxReplyBatchSize && !reply_queue_.empty(); ++count) {
      add_reply(reply_queue_.front(), batch);
      reply_queue_.pop_front();
    }
    sender_.send_batch(std::move(batch));
    schedule_timer();
  }

  void add_reply(NodeIndex node, DatagramSender::Batch& batch) {
    Peer& peer = peers_[node];
    record_lag(medium_.get_time() - std::exchange(peer.reply_due_at, std::nullopt).value());
    if (!peer.attachment) return;
    if (!peer.attachment->has_unconfirmed_frames())
      peer.retransmit_timer_start = medium_.get_time();
    batch.emplace_back(peer.attachment->encode_reply(), peer.endpoint);
    if (!medium_.get_queued_frames(node).empty()) request_sweep(medium_.get_time());
    if (peer.attachment->has_unsent_frames()) queue_reply(node);
  }

  /// Detaches silent nodes and repeats unacknowledged frames. Nodes poll for everything else.
  void sweep_peers() {
    const MediumTime now = medium_.get_time();
    next_sweep_time_ = kMaxTime;
    for (NodeIndex node = 0; node < peers_.size(); ++node) {
      Peer& peer = peers_[node];
      if (now >= peer.heard_at + kNodeTimeout) end_session(node);
      if (!peer.attachment) continue;
      const bool has_frames = !medium_.get_queued_frames(node).empty();
      request_sweep(has_frames ? now : peer.heard_at + kNodeTimeout);
      if (!has_frames || now < peer.retransmit_timer_start + peer.retransmit_interval) continue;
      peer.retransmit_interval = std::min(2 * peer.retransmit_interval, kMaxRetransmitInterval);
      peer.attachment->rewind_frames();
      queue_reply(node);
    }
  }

  /// A sweep visits every node, so it is never sooner than kRetransmitInterval from now.
  void request_sweep(MediumTime time) {
    next_sweep_time_ =
        std::min(next_sweep_time_, std::max(time, medium_.get_time() + kRetransmitInterval));
  }

  void schedule_timer() {
    if (!reply_queue_.empty()) return socket_.request_timer(start_time_);
    const MediumTime time = std::min(medium_.get_next_event_time(), next_sweep_time_);
    if (time == kMaxTime) return;
    socket_.request_timer(start_time_ + std::max(time, medium_.get_time() + kMinSleepTime));
  }

  /// Returns true at most once per kWarningInterval for one `next_warning_time`.
  bool take_warning(MediumTime& next_warning_time) const {
    if (medium_.get_time() < next_warning_time) return false;
    next_warning_time = medium_.get_time() + kWarningInterval;
    return true;
  }

  TimedSocket socket_;
  DatagramSender sender_{socket_, count_available_cores() / kCoresPerSendThread};
  Medium medium_;
  std::vector<Peer> peers_;
  std::deque<NodeIndex> reply_queue_;
  std::unordered_map<NodeId, NodeIndex> indices_;
  HostClock::time_point start_time_ = HostClock::now();
  MediumTime next_sweep_time_ = kMaxTime;
  MediumTime next_lag_warning_time_{};
  MediumTime next_reject_warning_time_{};
  RealTimeStatistics statistics_;
};

RealTimeMedium::RealTimeMedium(asio::io_context& io_context,
                               const asio::ip::udp::endpoint& listen_endpoint,
                               const std::vector<NodeId>& node_ids, LinkTable links,
                               const MediumOptions& options)
    : server_(std::make_unique<Server>(io_context, listen_endpoint, node_ids, std::move(links),
                                       options)) {}

RealTimeMedium::~RealTimeMedium() = default;

asio::ip::udp::endpoint RealTimeMedium::get_endpoint() const { return server_->get_endpoint(); }

std::chrono::steady_clock::time_point RealTimeMedium::get_start_time() const {
  return server_->get_start_time();
}

Medium& RealTimeMedium::get_medium() { return server_->advance_medium(); }

RealTimeStatistics RealTimeMedium::get_statistics() const { return server_->get_statistics(); }

bool RealTimeMedium::is_attached(NodeIndex node) const { return server_->is_attached(node); }

void RealTimeMedium::detach_node(NodeIndex node) {
  server_->advance_medium();
  server_->end_session(node);
}

}  // namespace fieldmesh::radio

// The client of one node, through all restarts of that node.
#pragma once

#include <asio/steady_timer.hpp>
#include <set>

#include "authority/authority.h"
#include "client/node_client.h"
#include "harness/cluster/observation.h"

namespace fieldmesh::cluster {

/// After each restart of the node, the session resumes the inbox from its cursor and asks for the
/// state of each unsettled message, so it observes what the node stored but did not report.
class NodeSession {
 public:
  NodeSession(asio::io_context& io_context, NodeIndex node, std::filesystem::path socket_path,
              const ScenarioClock& clock, ObservationSink sink);

  /// Advances the cursors and the set of unsettled messages past `observation`. Called with the
  /// observations of an earlier session, it makes this one continue where that ended.
  void track_observation(const Observation& observation);

  /// Connects as soon as the node listens. Until then, requests wait in call order.
  void open();
  /// For a node that was killed at `kill_time`: reads what it had already written, then closes.
  void close(ScenarioTime kill_time);
  /// A restored disk does not know the boots after its snapshot, so it would resume a cursor of
  /// theirs from the start. The session returns to its last cursor of the snapshot's boot instead.
  void handle_snapshot() { snapshot_query_.reset(); }
  void handle_restore() { inbox_query_ = snapshot_query_.value_or(inbox_query_); }
  bool is_closed() const { return state_ == State::kClosed; }

  void send_message(const harness::Offer& offer, NodeId destination);
  void submit_order(const SignedOrder& order);
  bool is_submitting() const { return open_submit_count_ > 0; }
  void get_status(client::ReplyHandler<client::Status> on_reply);

 private:
  enum class State { kClosed, kConnecting, kConnected };

  void connect();
  void handle_greeting(const client::Greeting& greeting);
  void handle_event(const client::Event& event);
  void handle_disconnection();
  void verify_inbox();
  void await_unsettled_messages();
  void run_when_connected(std::function<void()> request);
  void report_observation(ScenarioTime time, Observation::Detail detail);

  NodeIndex node_;
  std::filesystem::path socket_path_;
  ScenarioClock clock_;
  ObservationSink sink_;
  client::NodeClient client_;
  asio::steady_timer retry_timer_;
  State state_ = State::kClosed;
  std::optional<ScenarioTime> kill_time_;
  std::vector<std::function<void()>> waiting_requests_;
  std::size_t open_submit_count_ = 0;
  client::EventPosition event_position_;
  client::InboxQuery inbox_query_{.follow = true};
  /// Nullopt until the boot of the last snapshot has ended.
  std::optional<client::InboxQuery> snapshot_query_;
  std::optional<client::InboxItem> last_item_;
  std::set<std::pair<NodeId, MessageId>> unsettled_;
};

}  // namespace fieldmesh::cluster

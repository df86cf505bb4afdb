// The client of one node, through all restarts of that node.
#pragma once

#include <asio/steady_timer.hpp>
#include <set>

#include "authority/authority.h"
#include "client/node_client.h"
#include "client/protocol_json.h"
#include "harness/cluster/observation.h"

namespace fieldmesh::cluster {

/// After each restart of the node, the session resumes the inbox from its cursor and asks for the
/// state of each pending message, so it observes what the node stored but did not report.
class NodeSession {
 public:
  NodeSession(asio::io_context& io_context, NodeIndex node, std::filesystem::path socket_path,
              const ScenarioClock& clock, ObservationSink sink);

  /// Advances the cursors and the set of pending messages past `observation`. Called with the
  /// observations of an earlier session, it makes this one continue where that ended.
  void track_observation(const Observation& observation);

  /// Connects as soon as the node listens. Until then, requests wait in call order.
  void open();
  /// For a node that was killed at `kill_time`: reads what it had already written, then closes.
  void close(ScenarioTime kill_time);
  /// `time` is that of the snapshot in the history.
  void handle_snapshot(ScenarioTime time) { snapshot_time_ = time; }
  /// Returns to the last message read before the snapshot, as the checks' model of the disk does.
  /// The restored node may not know the boot of a later cursor, and would resume from the start.
  void handle_restore();
  bool is_closed() const { return state_ == State::kClosed; }

  void send_message(const harness::Offer& offer, NodeId destination);
  void submit_order(const SignedOrder& order);
  /// Counts as a submission until its reply.
  void send_request(const client::Json& request, client::ReplyHandler<client::Json> on_reply);
  bool is_submitting() const { return open_submit_count_ > 0; }
  void get_status(client::ReplyHandler<client::Status> on_reply);

 private:
  enum class State { kClosed, kConnecting, kConnected };

  struct TimedRead {
    ScenarioTime time;
    InboxRead read;
  };

  void connect();
  void handle_greeting(const client::Greeting& greeting);
  void handle_event(const client::Event& event);
  void handle_disconnection();
  /// Reads the inbox from `query` on, and reports each item.
  void follow_inbox(const client::InboxQuery& query, const client::Greeting& greeting);
  void verify_inbox();
  void await_pending_messages();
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
  /// In time order. A restore removes those that it undoes.
  std::vector<TimedRead> reads_;
  ScenarioTime snapshot_time_{};
  bool is_last_read_lost_ = false;
  std::set<std::pair<NodeId, MessageId>> pending_;
};

}  // namespace fieldmesh::cluster

#include "harness/cluster/node_session.h"

namespace fieldmesh::cluster {
namespace {

constexpr Duration kConnectRetryInterval = 50ms;

template <typename T>
std::string get_error_code(const client::Reply<T>& reply) {
  return reply ? "" : reply.error().code;
}

}  // namespace

NodeSession::NodeSession(asio::io_context& io_context, NodeIndex node,
                         std::filesystem::path socket_path, const ScenarioClock& clock,
                         ObservationSink sink)
    : node_(node),
      socket_path_(std::move(socket_path)),
      clock_(clock),
      sink_(std::move(sink)),
      client_(io_context),
      retry_timer_(io_context) {}

void NodeSession::track_observation(const Observation& observation) {
  const auto* completed = std::get_if<client::CompletedEvent>(&observation.detail);
  if (const auto* event = std::get_if<client::Event>(&observation.detail)) {
    event_position_ = event->position;
    completed = std::get_if<client::CompletedEvent>(&event->detail);
  } else if (const auto* read = std::get_if<InboxRead>(&observation.detail)) {
    reads_.push_back({observation.time, *read});
    is_last_read_lost_ = false;
  } else if (std::holds_alternative<InboxLoss>(observation.detail)) {
    is_last_read_lost_ = true;
  } else if (const auto* reply = std::get_if<SendReply>(&observation.detail)) {
    if (reply->error_code.empty()) pending_.emplace(reply->destination, reply->id);
  }
  if (completed != nullptr) pending_.erase({completed->destination, completed->message_id});
}

void NodeSession::open() {
  kill_time_.reset();
  connect();
}

void NodeSession::close(ScenarioTime kill_time) {
  kill_time_ = kill_time;
  waiting_requests_.clear();
  retry_timer_.cancel();
}

void NodeSession::handle_restore() {
  while (!reads_.empty() && reads_.back().time >= snapshot_time_) reads_.pop_back();
  is_last_read_lost_ = false;
}

void NodeSession::send_message(const harness::Offer& offer, NodeId destination) {
  run_when_connected([this, offer, destination] {
    report_observation(clock_.get_time(), SendRequest{offer});
    client_.send_message(
        destination, offer.payload, [this, number = offer.number, destination](const auto& reply) {
          const MessageId id = reply ? reply->message_id : MessageId{};
          report_observation(clock_.get_time(),
                             SendReply{number, destination, id, get_error_code(reply)});
        });
  });
}

void NodeSession::submit_order(const SignedOrder& order) {
  ++open_submit_count_;
  run_when_connected([this, order] {
    client_.submit_order(order.bytes, /*timeout=*/0s,
                         [this, ids = order.ids, time = clock_.get_time()](const auto& reply) {
                           if (open_submit_count_ > 0) --open_submit_count_;
                           report_observation(time, SubmitReply{ids, get_error_code(reply)});
                         });
  });
}

void NodeSession::send_request(const client::Json& request,
                               client::ReplyHandler<client::Json> on_reply) {
  ++open_submit_count_;
  run_when_connected([this, request, handler = std::move(on_reply)] {
    client_.send_request(request, [this, handler](const auto& reply) {
      if (open_submit_count_ > 0) --open_submit_count_;
      handler(reply);
    });
  });
}

void NodeSession::get_status(client::ReplyHandler<client::Status> on_reply) {
  client_.get_status(std::move(on_reply));
}

void NodeSession::connect() {
  state_ = State::kConnecting;
  client_.connect(socket_path_, [this](const client::Reply<client::Greeting>& greeting) {
    greeting ? handle_greeting(*greeting) : handle_disconnection();
  });
}

void NodeSession::handle_greeting(const client::Greeting& greeting) {
  state_ = State::kConnected;
  client_.subscribe_events(event_position_, std::bind_front(&NodeSession::handle_event, this),
                           [this](const client::RequestError&) { handle_disconnection(); });
  client::InboxQuery query{.follow = true};
  if (!reads_.empty()) {
    if (!is_last_read_lost_) verify_inbox();
    query.after = reads_.back().read.item.message.cursor;
    query.boot = reads_.back().read.boot;
  }
  follow_inbox(query, greeting);
  for (const auto& request : std::exchange(waiting_requests_, {})) request();
}

void NodeSession::follow_inbox(const client::InboxQuery& query, const client::Greeting& greeting) {
  client_.read_inbox(
      query,
      [this, boot = greeting.boot](const client::InboxItem& item) {
        report_observation(clock_.to_scenario_time(item.time), InboxRead{boot, item});
      },
      // The stream ends only on an error; a new connection resumes it.
      [this, query, greeting](const auto& reply) {
        if (!query.boot || get_error_code(reply) != "messages_missing") return client_.disconnect();
        // An old disk lacks what was acknowledged since. The checks judge whether that is a loss.
        follow_inbox({.after = query.after, .follow = true}, greeting);
      });
}

void NodeSession::handle_event(const client::Event& event) {
  report_observation(clock_.to_scenario_time(event.time), event);
  if (std::holds_alternative<client::GapEvent>(event.detail)) await_pending_messages();
}

void NodeSession::handle_disconnection() {
  if (kill_time_) {
    state_ = State::kClosed;
    open_submit_count_ = 0;
    return;
  }
  state_ = State::kConnecting;
  retry_timer_.expires_after(kConnectRetryInterval);
  retry_timer_.async_wait([this](std::error_code) { connect(); });
}

void NodeSession::verify_inbox() {
  const client::InboxItem expected = reads_.back().read.item;
  const auto is_found = std::make_shared<bool>(false);
  client_.read_inbox(
      {.after = InboxCursor{to_underlying(expected.message.cursor) - 1}, .limit = 1},
      [expected, is_found](const client::InboxItem& item) {
        *is_found = item.message.id == expected.message.id;
      },
      [this, expected, is_found](const auto& reply) {
        if (*is_found || get_error_code(reply) == client::kConnectionLost) return;
        report_observation(clock_.get_time(), InboxLoss{clock_.to_scenario_time(expected.time)});
      });
}

void NodeSession::await_pending_messages() {
  for (const auto& message : pending_) {
    client_.await_message(message.first, message.second, [this, message](const auto& state) {
      if (!state) return;
      report_observation(clock_.get_time(),
                         client::CompletedEvent{message.first, message.second, *state});
    });
  }
}

void NodeSession::run_when_connected(std::function<void()> request) {
  if (state_ == State::kConnected) {
    request();
  } else {
    waiting_requests_.push_back(std::move(request));
  }
}

void NodeSession::report_observation(ScenarioTime time, Observation::Detail detail) {
  // SIGKILL takes effect slightly after its `fault` event, but everything that the killed process
  // did must precede that event in the history.
  if (kill_time_) time = std::min(time, *kill_time_ - 1us);
  const Observation observation{time, node_, std::move(detail)};
  track_observation(observation);
  sink_(observation);
}

}  // namespace fieldmesh::cluster

#include "harness/cluster/lockout_queries.h"

#include "client/blocking_client.h"

namespace fieldmesh::cluster {
namespace {

/// A paused pump does not reply.
constexpr std::chrono::seconds kLockoutReplyTimeout{2};
constexpr Duration kMaxLockoutPollInterval = 500ms;

}  // namespace

void LockoutQueries::handle_step(const harness::Step& step) {
  if (!harness::starts_lockout_query(step)) return;
  const client::LockoutQuery query = harness::make_lockout_query(run_);
  const std::scoped_lock lock(mutex_);
  const bool has_threads = !threads_.empty();
  for (const NodeIndex pump : run_.get_field().get_pumps()) {
    new_queries_[pump].push_back({&step, {sites_, query}});
    if (!has_threads)
      threads_.emplace_back([this, pump](const std::stop_token& token) { poll_pump(token, pump); });
  }
}

std::vector<harness::LockoutAnswer> LockoutQueries::collect_answers() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  return answers_;
}

void LockoutQueries::poll_pump(const std::stop_token& stop_token, NodeIndex pump) {
  const auto socket_path = directory_.get_socket_path(run_.get_field().get_id(pump));
  std::optional<client::BlockingClient> connection;
  const auto send_request = [&](const client::Json& request) -> Result<client::Json> {
    if (!connection) {
      std::ignore = connection.emplace().call_method<client::Greeting>(
          kLockoutReplyTimeout, &client::NodeClient::connect, socket_path);
    }
    auto reply = connection->call_method<client::Json>(kLockoutReplyTimeout,
                                                       &client::NodeClient::send_request, request);
    if (reply) return *std::move(reply);
    connection.reset();
    return make_failure("{}", reply.error().message);
  };
  for (std::list<Query> queries; !stop_token.stop_requested();) {
    std::erase_if(queries, [&](Query& query) {
      const auto answer = query.watcher.poll_final_answer(send_request);
      if (!answer || !*answer) return false;
      const std::scoped_lock lock(mutex_);
      answers_.push_back({query.step, pump, clock_.get_time()});
      return true;
    });
    const Duration age = queries.empty() ? 0s : clock_.get_time() - queries.back().step->time;
    std::this_thread::sleep_for(
        std::min(harness::get_lockout_poll_interval(age), kMaxLockoutPollInterval));
    const std::scoped_lock lock(mutex_);
    queries.splice(queries.end(), new_queries_[pump]);
  }
}

}  // namespace fieldmesh::cluster

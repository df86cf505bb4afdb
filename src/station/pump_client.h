#pragma once

#include "client/command_timing.h"
#include "client/lockout.h"
#include "client/valve_client.h"
#include "station/pump_directory.h"
#include "station/service_error.h"

namespace fieldmesh::station {

/// A connection to one boot of the pump's fieldmeshd. Failures throw ServiceError.
class PumpClient {
 public:
  explicit PumpClient(const PumpDirectory& directory);

  const client::Greeting& get_greeting() const { return greeting_; }
  /// When the node accepted the connection.
  const client::TimeBounds& get_accept_time() const { return accept_time_; }
  /// `request` has `method` and its parameters. The node may delay its reply by `wait_time`.
  Json call_method(const Json& request, std::chrono::seconds wait_time = {});
  /// Pipelines `requests`, so that the node stores them in few commits.
  std::vector<client::Reply<Json>> send_requests(const std::vector<Json>& requests);
  client::RequestSender get_request_sender() {
    return [this](const Json& request) { return call_method(request); };
  }
  client::Lockout query_lockout(const std::vector<Site>& sites);
  client::ValveClient create_valve_client(const std::vector<Site>& sites);
  client::Status get_status() { return call_method({{"method", "status"}}); }
  /// A restored database reuses cursors. Returns the last cursor up to `cursor` that names the
  /// same message now as it did during `boot`.
  InboxCursor translate_cursor(client::BootId boot, InboxCursor cursor);

 private:
  client::BlockingClient client_;
  client::Greeting greeting_;
  client::TimeBounds accept_time_;
};

}  // namespace fieldmesh::station

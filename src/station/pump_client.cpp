#include "station/pump_client.h"

namespace fieldmesh::station {
namespace {

/// Below the 10 s of a Prometheus scrape, which must be able to report a frozen node.
constexpr std::chrono::seconds kReplyTimeout{5};

}  // namespace

PumpClient::PumpClient(const PumpDirectory& directory) {
  const auto started_at = std::chrono::steady_clock::now();
  const auto greeting = client_.call_method<client::Greeting>(
      kReplyTimeout, &client::NodeClient::connect, directory.get_root() / client::kSocketFileName);
  if (!greeting) {
    throw ServiceError(client::kNotConnected, "fieldmeshd does not answer: {}",
                       greeting.error().message);
  }
  greeting_ = *greeting;
  accept_time_ = client::bound_accept_time(started_at, greeting_);
}

Json PumpClient::call_method(const Json& request, std::chrono::seconds wait_time) {
  auto reply = client_.call_method<Json>(kReplyTimeout + wait_time,
                                         &client::NodeClient::send_request, request);
  if (!reply) throw ServiceError(reply.error().code, "{}", reply.error().message);
  return *std::move(reply);
}

std::vector<client::Reply<Json>> PumpClient::send_requests(const std::vector<Json>& requests) {
  return client_.send_requests(kReplyTimeout, requests);
}

client::Lockout PumpClient::query_lockout(const std::vector<Site>& sites) {
  return unwrap_result(client::query_lockout(get_request_sender(), sites));
}

client::ValveClient PumpClient::create_valve_client(const std::vector<Site>& sites) {
  return {client_, kReplyTimeout, greeting_.node, sites};
}

InboxCursor PumpClient::translate_cursor(client::BootId boot, InboxCursor cursor) {
  const Json request{
      {"method", "inbox"}, {"boot", client::format_boot_id(boot)}, {"after", cursor}, {"limit", 0}};
  return call_method(request).at("cursor");
}

}  // namespace fieldmesh::station

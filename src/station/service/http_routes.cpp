#include "station/service/http_routes.h"

#include <spdlog/spdlog.h>

#include <semaphore>

#include "host/credential.h"
#include "station/service/controller_json.h"
#include "station/service/csv_export.h"
#include "station/service/header_limited_server.h"
#include "station/service/metrics.h"
#include "station/service/receive_time.h"
#include "station/service/web_assets.h"

namespace fieldmesh::station {
namespace {

using httplib::Request;
using httplib::Response;
using Semaphore = std::counting_semaphore<>;

/// An export occupies a thread for as long as its client takes.
constexpr int kMaxExportCount = 4;
/// A ping or an order occupies a thread while it waits for the mesh.
constexpr int kMaxPingCount = 24;
constexpr int kMaxOrderCount = 8;
/// Early in a rotation, the whole list of unconfirmed controllers takes megabytes.
constexpr std::size_t kListedControllerCount = 1000;

void set_json_content(Response& response, const Json& json,
                      const char* content_type = "application/json") {
  response.set_content(serialize_json(json), content_type);
}

NodeId get_path_controller(const Request& request) {
  if (const auto id = parse_node_id(request.matches.str(1))) return *id;
  throw ServiceError(kBadRequest, "the controller must be an id from 1 to {}", kMaxNodeId);
}

std::string get_bearer_token(const Request& request) {
  constexpr std::string_view kScheme = "bearer ";
  const std::string header = request.get_header_value("Authorization");
  return to_lower_case(header).starts_with(kScheme) ? header.substr(kScheme.size()) : "";
}

/// The inputs of the functions in controller_json.h.
struct ControllerSnapshot {
  explicit ControllerSnapshot(StationContext& station)
      : pump(station.directory),
        store(station.directory.open_store()),
        sites(station.sites.get_snapshot().index),
        table(load_controller_table(pump, store, *sites)) {}

  PumpClient pump;
  SqlitePumpStore store;
  std::shared_ptr<const SiteIndex> sites;
  ControllerTable table;
};

void serve_status(StationContext& station, const Request& /*request*/, Response& response) {
  set_json_content(response, encode_status(collect_health(station)));
}

void serve_metrics(StationContext& station, const Request& /*request*/, Response& response) {
  response.set_content(format_metrics(collect_health(station)), "text/plain; version=0.0.4");
}

void serve_controllers(StationContext& station, const Request& /*request*/, Response& response) {
  ControllerSnapshot snapshot(station);
  set_json_content(
      response, encode_controllers(snapshot.table, *snapshot.sites, snapshot.store, snapshot.pump));
}

void serve_map(StationContext& station, const Request& /*request*/, Response& response) {
  ControllerSnapshot snapshot(station);
  set_json_content(response,
                   encode_geojson(snapshot.table, *snapshot.sites, snapshot.store, snapshot.pump),
                   "application/geo+json");
}

client::Lockout query_lockout(StationContext& station, PumpClient& pump) {
  const auto [sites, error] = station.sites.get_snapshot();
  client::Lockout lockout = pump.query_lockout(sites->get_sites());
  // An unreadable newer list may have further devices.
  if (error) lockout.has_site_list = false;
  return lockout;
}

void serve_rotation(StationContext& station, const Request& /*request*/, Response& response) {
  // HeaderLimitedServer allows for one connection to the node in each request.
  ControllerSnapshot snapshot(station);
  const client::Lockout lockout = query_lockout(station, snapshot.pump);
  set_json_content(response,
                   encode_rotation(snapshot.table, *snapshot.sites, lockout.is_complete()));
}

void serve_lockout(StationContext& station, const Request& request, Response& response) {
  if (request.params.size() > request.params.count("all"))
    throw ServiceError(kBadRequest, "the only parameter is all");
  PumpClient pump(station.directory);
  set_json_content(response, client::encode_lockout(
                                 query_lockout(station, pump),
                                 request.has_param("all") ? SIZE_MAX : kListedControllerCount));
}

void serve_valve_status(StationContext& station, const Request& request, Response& response) {
  const NodeId controller = get_path_controller(request);
  set_json_content(response,
                   station.commands.send_to_controller(
                       controller, {{"method", "valve_status"}, {"controller", controller}}));
}

void serve_valves(StationContext& station, const Request& request, Response& response) {
  if (request.params.size() > (request.has_param("block") ? 1 : 0)) {
    throw ServiceError(kBadRequest, "the only parameter is block");
  }
  const auto block =
      request.has_param("block") ? std::optional(request.get_param_value("block")) : std::nullopt;
  set_json_content(response, station.commands.send_to_group(block, {{"method", "valve_status"}}));
}

void serve_readings(StationContext& station, const Request& request, Response& response) {
  const auto sites = station.sites.get_snapshot().index;
  const Database database = station.directory.open_database();
  ReadingQuery query = parse_reading_query(request.params, *sites, database);
  const std::size_t page_size = query.filter.max_count;
  query.filter.max_count = page_size + 1;
  const auto readings = query_readings(database, *sites, query);
  check_resume_cursor(database, query);
  Json page = Json::array();
  for (const StoredMessage& reading : readings) {
    if (page.size() < page_size) page.push_back(encode_reading(reading, *sites));
  }
  set_json_content(response,
                   {{"readings", std::move(page)}, {"has_more", readings.size() > page_size}});
}

void serve_gaps(StationContext& station, const Request& /*request*/, Response& response) {
  set_json_content(response, encode_gaps(station.directory.open_database(),
                                         *station.sites.get_snapshot().index));
}

/// After a failure the response lacks its final chunk, so the client sees that it is incomplete.
bool write_csv_chunk(CsvExport& csv, httplib::DataSink& sink) {
  try {
    const std::string chunk = csv.read_chunk();
    if (!chunk.empty()) return sink.write(chunk.data(), chunk.size());
    sink.done();
    return true;
  } catch (const std::exception& exception) {
    spdlog::error("export failed: {}", exception.what());
    return false;
  }
}

void serve_csv(StationContext& station, const std::shared_ptr<Semaphore>& export_permits,
               const Request& request, Response& response) {
  if (request.has_param("limit")) throw ServiceError(kBadRequest, "an export takes no limit");
  const auto sites = station.sites.get_snapshot().index;
  const auto csv =
      std::make_shared<CsvExport>(station.directory.open_database(), sites, request.params);
  if (!export_permits->try_acquire()) {
    throw ServiceError(kLimitExceeded, "{} exports are already running", kMaxExportCount);
  }
  response.set_header("Content-Disposition", "attachment; filename=readings.csv");
  response.set_chunked_content_provider(
      "text/csv; charset=utf-8",
      [csv](std::size_t /*offset*/, httplib::DataSink& sink) {
        return write_csv_chunk(*csv, sink);
      },
      [export_permits](bool /*is_complete*/) { export_permits->release(); });
}

void serve_asset(const Request& request, Response& response) {
  const std::string path = request.path == "/" ? "/index.html" : request.path;
  for (const WebAsset& asset : get_web_assets()) {
    if (asset.url_path != path) continue;
    return response.set_content(asset.contents.data(), asset.contents.size(), asset.content_type);
  }
  response.status = 404;
}

Json submit_order(StationContext& station, const Request& request) {
  client::Request body(request.body);
  const auto text = body.take_required<std::string>("order");
  body.reject_unknown_fields();
  const std::string order =
      encode_hex(unwrap_result(parse_credential(CredentialKind::kOrder, text)));
  if (order.size() > client::kMaxLineBytes * 2 / 3) {
    throw ServiceError(kBadRequest, "the order is longer than any valid order");
  }
  return PumpClient(station.directory)
      .call_method({{"method", "submit"}, {"order", order}}, client::kDefaultSubmitTimeout);
}

Json ping_controller(StationContext& station, const Request& request) {
  if (!request.body.empty()) client::Request(request.body).reject_unknown_fields();
  return PumpClient(station.directory)
      .call_method({{"method", "ping"}, {"controller", get_path_controller(request)}},
                   client::kDefaultPingTimeout);
}

CommandSource get_command_source(const Request& request) {
  const SteadyTime time = HeaderLimitedServer::get_arrival_time(request);
  return {CommandChannel::kHttp, {time - kArrivalResolution, time + kArrivalResolution}};
}

template <MessageKind kKind>
Json submit_command(StationContext& station, const Request& request) {
  client::Request body(request.body);
  const auto id = body.take_optional<std::string>("id");
  return station.commands.execute_command(get_command_source(request), kKind,
                                          get_path_controller(request), id, body);
}

Json submit_group_command(StationContext& station, const Request& request) {
  client::Request body(request.body);
  const auto id = body.take_optional<std::string>("id");
  return station.commands.execute_group_command(get_command_source(request), id, body);
}

/// Refuses a request while `max_count` others are in `handler`.
auto limit_concurrency(Json (*handler)(StationContext&, const Request&), int max_count) {
  return [=, permits = std::make_shared<Semaphore>(max_count)](StationContext& station,
                                                               const Request& request) {
    if (!permits->try_acquire())
      throw ServiceError(kLimitExceeded, "{} such requests are already running", max_count);
    const std::shared_ptr<Semaphore> permit(permits.get(),
                                            [](Semaphore* semaphore) { semaphore->release(); });
    return handler(station, request);
  };
}

template <void (*kHandler)(StationContext&, const Request&, Response&)>
void serve_without_parameters(StationContext& station, const Request& request, Response& response) {
  if (!request.params.empty())
    throw ServiceError(kBadRequest, "unknown parameter {}", request.params.begin()->first);
  kHandler(station, request, response);
}

}  // namespace

void add_http_routes(httplib::Server& server, StationContext& station, const AccessToken& token) {
  const auto add_query = [&](const std::string& pattern, auto handler, auto... arguments) {
    server.Get(pattern, std::bind_front(handler, std::ref(station), arguments...));
  };
  const auto add_mutation = [&](const std::string& pattern, auto handler) {
    server.Post(pattern, [&station, &token, handler](const Request& request, Response& response) {
      token.check_candidate(get_bearer_token(request));
      // `request.params` would include a body that has curl's default content type.
      if (const auto index = request.target.find('?'); index < request.target.size() - 1) {
        throw ServiceError(kBadRequest, "unknown parameter {}; a POST takes its fields in the body",
                           request.target.substr(index + 1));
      }
      const Json result = handler(station, request);
      spdlog::info("POST {} from {}: {}", request.path, request.remote_addr,
                   result.value("counts", result).dump());
      set_json_content(response, result);
    });
  };
  // Repetitions are bounded because std::regex recurses for each character.
  const std::string controller_pattern = R"(/api/v1/controllers/(\d{1,20}))";

  add_query("/api/v1/status", serve_without_parameters<serve_status>);
  add_query("/api/v1/controllers", serve_without_parameters<serve_controllers>);
  add_query(R"(/api/v1/map\.geojson)", serve_without_parameters<serve_map>);
  add_query("/api/v1/lockout", serve_lockout);
  add_query("/api/v1/rotation", serve_without_parameters<serve_rotation>);
  add_query(controller_pattern + "/valve", serve_without_parameters<serve_valve_status>);
  add_query("/api/v1/valves", serve_valves);
  add_query("/api/v1/readings", serve_readings);
  add_query(R"(/api/v1/readings\.csv)", serve_csv, std::make_shared<Semaphore>(kMaxExportCount));
  add_query("/api/v1/gaps", serve_without_parameters<serve_gaps>);
  add_query("/metrics", serve_metrics);
  add_mutation("/api/v1/valves", submit_group_command);
  add_mutation("/api/v1/orders", limit_concurrency(submit_order, kMaxOrderCount));
  add_mutation(controller_pattern + "/valve", submit_command<MessageKind::kValve>);
  add_mutation(controller_pattern + "/messages", submit_command<MessageKind::kApplication>);
  add_mutation(controller_pattern + "/ping", limit_concurrency(ping_controller, kMaxPingCount));
  server.Get("/.{0,100}", serve_asset);
}

}  // namespace fieldmesh::station

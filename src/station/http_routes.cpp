#include "station/http_routes.h"

#include <spdlog/spdlog.h>

#include <semaphore>

#include "client/farm_status.h"
#include "client/settings_client.h"
#include "host/credential.h"
#include "pump_store/system_wall_clock.h"
#include "station/assignment_query.h"
#include "station/controller_json.h"
#include "station/coverage_json.h"
#include "station/csv_export.h"
#include "station/firmware_json.h"
#include "station/irrigation_log.h"
#include "station/metrics.h"
#include "station/program_requests.h"
#include "station/receive_time.h"
#include "station/value_query.h"

namespace fieldmesh::station {
namespace {

using Semaphore = std::counting_semaphore<>;

/// An export keeps the database open for as long as its client takes.
constexpr int kMaxExportCount = 4;
/// A ping or an order occupies a thread while it waits for the mesh.
constexpr int kMaxPingCount = 24;
constexpr int kMaxOrderCount = 8;
/// Early in a rotation, the whole list of unconfirmed controllers takes megabytes.
constexpr std::size_t kListedControllerCount = 1000;
constexpr std::size_t kMaxWateringCount = 10'000;
constexpr std::string_view kControllerPrefix = "/api/v1/controllers/";

NodeId get_path_controller(const HttpRequest& request) {
  const std::string_view rest = std::string_view(request.path).substr(kControllerPrefix.size());
  if (const auto id = parse_node_id(rest.substr(0, rest.find('/')))) return *id;
  throw ServiceError(kBadRequest, "the controller must be an id from 1 to {}", kMaxNodeId);
}

/// Refuses a parameter that is repeated or not among `names`.
void check_parameters(const HttpRequest& request, const std::set<std::string>& names) {
  for (const auto& [name, value] : request.parameters) {
    if (!names.contains(name)) {
      throw ServiceError(kBadRequest, "unknown parameter {}{}", name,
                         request.is_query() ? "" : "; a POST takes its fields in the body");
    }
    if (request.parameters.count(name) > 1) throw ServiceError(kBadRequest, "{} is repeated", name);
  }
}

/// Limits how many requests of one kind are in progress. Copies share the limit.
class ConcurrencyLimit {
 public:
  explicit ConcurrencyLimit(int max_count)
      : max_count_(max_count), permits_(std::make_shared<Semaphore>(max_count)) {}

  /// The request counts until the result is destroyed. Throws ServiceError at the limit.
  std::shared_ptr<void> acquire_permit() const {
    if (!permits_->try_acquire())
      throw ServiceError(kLimitExceeded, "{} such requests are already running", max_count_);
    return {nullptr, [permits = permits_](void* /*pointer*/) { permits->release(); }};
  }

 private:
  int max_count_;
  std::shared_ptr<Semaphore> permits_;
};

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

HttpResponse serve_status(StationContext& station, const HttpRequest& /*request*/) {
  return make_json_response(encode_status(collect_health(station)));
}

HttpResponse serve_metrics(StationContext& station, const HttpRequest& /*request*/) {
  return make_response(format_metrics(collect_health(station)), "text/plain; version=0.0.4");
}

HttpResponse serve_controllers(StationContext& station, const HttpRequest& /*request*/) {
  ControllerSnapshot snapshot(station);
  return make_response(
      encode_controllers(snapshot.table, *snapshot.sites, snapshot.store, snapshot.pump),
      "application/json");
}

HttpResponse serve_map(StationContext& station, const HttpRequest& /*request*/) {
  ControllerSnapshot snapshot(station);
  return make_response(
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

HttpResponse serve_rotation(StationContext& station, const HttpRequest& /*request*/) {
  // A lane allows for one connection to the node in each thread.
  ControllerSnapshot snapshot(station);
  const client::Lockout lockout = query_lockout(station, snapshot.pump);
  return make_json_response(
      encode_rotation(snapshot.table, *snapshot.sites, lockout.is_complete()));
}

HttpResponse serve_lockout(StationContext& station, const HttpRequest& request) {
  check_parameters(request, {"all"});
  PumpClient pump(station.directory);
  return make_json_response(client::encode_lockout(
      query_lockout(station, pump),
      request.parameters.contains("all") ? SIZE_MAX : kListedControllerCount));
}

HttpResponse serve_farm(StationContext& station, const HttpRequest& /*request*/) {
  PumpClient pump(station.directory);
  const auto sites = station.sites.get_snapshot().index;
  return make_json_response(
      unwrap_result(client::query_farm_status(pump.get_request_sender(), sites->get_sites())));
}

HttpResponse serve_site_search(StationContext& station, const HttpRequest& request) {
  check_parameters(request, {"search"});
  const auto text = request.parameters.find("search");
  if (text == request.parameters.end()) throw ServiceError(kBadRequest, "search is required");
  PumpClient pump(station.directory);
  const auto sites = station.sites.get_snapshot().index;
  return make_json_response(unwrap_result(
      client::search_farm_sites(pump.get_request_sender(), sites->get_sites(), text->second)));
}

HttpResponse serve_firmware(StationContext& station, const HttpRequest& /*request*/) {
  PumpClient pump(station.directory);
  return make_json_response(query_firmware_progress(pump, station.directory.open_store(),
                                                    *station.sites.get_snapshot().index));
}

HttpResponse serve_valve_status(StationContext& station, const HttpRequest& request) {
  const NodeId controller = get_path_controller(request);
  return make_json_response(station.commands.send_to_controller(
      controller, {{"method", "valve_status"}, {"controller", controller}}));
}

HttpResponse serve_assignment(StationContext& station, const HttpRequest& request) {
  const NodeId controller = get_path_controller(request);
  PumpClient pump(station.directory);
  return make_json_response(
      query_assignment(controller, pump, *station.sites.get_snapshot().index));
}

HttpResponse serve_valves(StationContext& station, const HttpRequest& request) {
  check_parameters(request, {"block"});
  std::optional<std::string> block;
  if (!request.parameters.empty()) block = request.parameters.begin()->second;
  return make_json_response(station.commands.send_to_group(block, {{"method", "valve_status"}}));
}

/// Selects `controller`, or else `block`, or else all controllers of the pump.
Json request_settings(StationContext& station, std::optional<NodeId> controller,
                      const client::ValveGroup& block, const std::optional<std::string>& changes) {
  PumpClient pump(station.directory);
  const auto [sites, error] = station.sites.get_snapshot();
  client::ValveClient valves = pump.create_valve_client(sites->get_sites());
  auto selection = controller ? client::select_one_controller(valves, *controller)
                              : valves.select_valves(block, /*is_open=*/true);
  if (!selection) throw ServiceError(selection.error().code, "{}", selection.error().message);
  // An unreadable newer list may have further controllers.
  if (error && !controller) selection->at("has_site_list") = false;
  return unwrap_result(client::request_settings(pump.get_request_sender(), *selection, changes));
}

HttpResponse serve_controller_settings(StationContext& station, const HttpRequest& request) {
  return make_json_response(request_settings(station, get_path_controller(request), {}, {}));
}

HttpResponse serve_group_settings(StationContext& station, const HttpRequest& request) {
  check_parameters(request, {"block"});
  client::ValveGroup block;
  if (!request.parameters.empty()) block = request.parameters.begin()->second;
  return make_json_response(request_settings(station, std::nullopt, block, std::nullopt));
}

Json post_controller_settings(StationContext& station, const HttpRequest& request) {
  client::Request body(request.body);
  const auto changes = body.take_required<std::string>("settings");
  body.reject_unknown_fields();
  return request_settings(station, get_path_controller(request), {}, changes);
}

Json post_group_settings(StationContext& station, const HttpRequest& request) {
  client::Request body(request.body);
  const auto changes = body.take_required<std::string>("settings");
  const auto block = body.take_optional<std::string>("block");
  if (block.has_value() == body.take_optional<bool>("all").value_or(false))
    throw ServiceError(kBadRequest, "give either block, or all: true");
  body.reject_unknown_fields();
  return request_settings(station, std::nullopt, block, changes);
}

HttpResponse serve_readings(StationContext& station, const HttpRequest& request) {
  const auto sites = station.sites.get_snapshot().index;
  // Before the database: a boot that is older than the readings can only make them repeat.
  const auto boots = station.directory.read_boots().value_or(client::BootHistory{});
  const Database database = station.directory.open_database();
  ReadingQuery query = parse_reading_query(request.parameters, *sites, database, boots);
  const std::size_t page_size = query.filter.max_count;
  query.filter.max_count = page_size + 1;
  const auto readings = query_readings(database, *sites, query);
  check_resume_cursor(database, query);
  const auto codecs = station.codecs.get_snapshot().codecs;
  Json page = Json::array();
  for (const StoredMessage& reading : readings) {
    if (page.size() == page_size) break;
    page.push_back(encode_reading(reading, *sites));
    codecs->add_values(reading.message, page.back());
  }
  return make_json_response(
      {{"readings", std::move(page)},
       {"has_more", readings.size() > page_size},
       {"boot", client::format_boot_id(boots.empty() ? client::BootId{} : boots.back().id)}});
}

HttpResponse serve_latest_readings(StationContext& station, const HttpRequest& /*request*/) {
  return make_json_response(query_latest_readings(station.directory.open_database(),
                                                  *station.sites.get_snapshot().index,
                                                  *station.codecs.get_snapshot().codecs));
}

HttpResponse serve_series(StationContext& station, const HttpRequest& request) {
  check_parameters(request, {"site", "from", "to"});
  return make_json_response(
      query_series(station.directory.open_database(), *station.sites.get_snapshot().index,
                   *station.codecs.get_snapshot().codecs, request.parameters, get_system_time()));
}

HttpResponse serve_coverage(StationContext& station, const HttpRequest& request) {
  return make_json_response(
      query_coverage(station.directory.open_database(), *station.sites.get_snapshot().index,
                     unwrap_result(station.directory.read_pump_id()), request.parameters));
}

HttpResponse serve_recovery(StationContext& station, const HttpRequest& /*request*/) {
  const Database database = station.directory.open_database();
  const std::optional<DiskLoss> loss = load_disk_loss(database);
  if (!loss) return make_json_response({{"recovery", nullptr}});
  const ControllerSnapshot snapshot(station);
  Recovery recovery = load_recovery(database, *loss, snapshot.table.pump_id);
  recovery.add_unreported_controllers(snapshot.table);
  return make_json_response({{"recovery", encode_recovery(recovery, *snapshot.sites)}});
}

HttpResponse serve_gaps(StationContext& station, const HttpRequest& /*request*/) {
  return make_json_response(
      query_gaps(station.directory.open_database(), *station.sites.get_snapshot().index));
}

HttpResponse serve_irrigation(StationContext& station, const HttpRequest& request) {
  const auto sites = station.sites.get_snapshot().index;
  Json waterings = Json::array();
  for (const Watering& watering :
       query_waterings({&station.directory, 1}, *sites, request.parameters, kMaxWateringCount))
    waterings.push_back(encode_watering(watering, *sites));
  return make_json_response({{"waterings", std::move(waterings)}});
}

ProgramRequests make_program_requests(StationContext& station) {
  return {station.directory, station.sites.get_snapshot().index};
}

std::optional<std::string> get_name_parameter(const HttpRequest& request) {
  check_parameters(request, {"name"});
  if (request.parameters.empty()) return std::nullopt;
  return request.parameters.begin()->second;
}

HttpResponse serve_programs(StationContext& station, const HttpRequest& /*request*/) {
  return make_json_response(make_program_requests(station).list_programs());
}

HttpResponse serve_program_preview(StationContext& station, const HttpRequest& request) {
  const auto name = get_name_parameter(request);
  if (!name) throw ServiceError(kBadRequest, "name is required");
  return make_json_response(make_program_requests(station).preview_program(*name));
}

HttpResponse serve_program_runs(StationContext& station, const HttpRequest& request) {
  return make_json_response(make_program_requests(station).list_runs(get_name_parameter(request)));
}

HttpResponse serve_open_valves(StationContext& station, const HttpRequest& /*request*/) {
  return make_json_response(PumpClient(station.directory).call_method({{"method", "open_valves"}}));
}

Json post_program(StationContext& station, const HttpRequest& request) {
  return make_program_requests(station).set_program(parse_program(request.body));
}

template <ProgramChange kChange>
Json post_program_change(StationContext& station, const HttpRequest& request) {
  client::Request body(request.body);
  const auto name = body.take_required<std::string>("name");
  body.reject_unknown_fields();
  return ProgramRequests(station.directory, station.sites.get_loaded_index())
      .change_program(name, kChange);
}

HttpResponse serve_csv(const ConcurrencyLimit& limit, StationContext& station,
                       const HttpRequest& request) {
  if (request.parameters.contains("limit"))
    throw ServiceError(kBadRequest, "an export takes no limit");
  const auto sites = station.sites.get_snapshot().index;
  const auto csv = std::make_shared<CsvExport>(
      station.directory.open_database(), sites, station.codecs.get_snapshot().codecs,
      request.parameters, station.directory.read_boots().value_or(client::BootHistory{}));
  return {.headers = {{"Content-Type", "text/csv; charset=utf-8"},
                      {"Content-Disposition", "attachment; filename=readings.csv"}},
          .read_chunk = [csv, permit = limit.acquire_permit()] { return csv->read_chunk(); }};
}

Json submit_order(StationContext& station, const HttpRequest& request) {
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

Json ping_controller(StationContext& station, const HttpRequest& request) {
  if (!request.body.empty()) client::Request(request.body).reject_unknown_fields();
  return PumpClient(station.directory)
      .call_method({{"method", "ping"}, {"controller", get_path_controller(request)}},
                   client::kDefaultPingTimeout);
}

HttpResponse make_mutation_response(const HttpRequest& request, const Json& result) {
  spdlog::info("POST {} from {}{}: {}", request.path, request.remote_address,
               request.holder.name.empty() ? "" : " by " + request.holder.name,
               serialize_json(result.value("counts", result)));
  return make_json_response(result);
}

void submit_command(StationContext& station, MessageKind kind, bool is_group,
                    const HttpRequest& request, const HttpResponder& respond) {
  check_parameters(request, {});
  client::Request body(request.body);
  const auto id = body.take_optional<std::string>("id");
  const auto controller = is_group ? std::nullopt : std::optional(get_path_controller(request));
  StationCommand command = parse_command(kind, controller, id, body);
  command.holder = request.holder;
  station.http_commands.submit_command(
      std::move(command),
      {request.arrival_time - kArrivalResolution, request.arrival_time + kArrivalResolution},
      [request, respond](const client::Reply<Json>& reply) {
        respond(reply ? make_mutation_response(request, *reply)
                      : make_exception_response(
                            ServiceError(reply.error().code, "{}", reply.error().message)));
      });
}

template <HttpResponse (*kHandler)(StationContext&, const HttpRequest&)>
HttpResponse serve_without_parameters(StationContext& station, const HttpRequest& request) {
  check_parameters(request, {});
  return kHandler(station, request);
}

/// Refuses a request while `max_count` others are in `handler`.
auto limit_concurrency(Json (*handler)(StationContext&, const HttpRequest&), int max_count) {
  return [handler, limit = ConcurrencyLimit(max_count)](StationContext& station,
                                                        const HttpRequest& request) {
    const auto permit = limit.acquire_permit();
    return handler(station, request);
  };
}

}  // namespace

bool HttpRoute::matches_request(const HttpRequest& request) const {
  if (method != (request.is_query() ? "GET" : request.method)) return false;
  const std::size_t id_index = path.find('*');
  if (id_index == std::string_view::npos) return request.path == path;
  const std::size_t id_end = request.path.find_first_not_of("0123456789", id_index);
  return request.path.starts_with(path.substr(0, id_index)) && id_end != std::string::npos &&
         request.path.substr(id_end) == path.substr(id_index + 1);
}

std::vector<HttpRoute> list_http_routes(StationContext& station) {
  std::vector<HttpRoute> routes;
  const auto add_query = [&](std::string_view path, HttpLane lane, auto handler,
                             bool is_shareable = true) {
    routes.push_back(
        {"GET", path, lane,
         [&station, handler](const HttpRequest& request, const HttpResponder& respond) {
           respond(handler(station, request));
         },
         is_shareable});
  };
  const auto add_mutation = [&](std::string_view path, HttpLane lane, auto handler) {
    routes.push_back(
        {"POST", path, lane,
         [&station, handler](const HttpRequest& request, const HttpResponder& respond) {
           if (!request.holder.blocks.empty())
             throw ServiceError("forbidden", "the token {} can only operate valves",
                                request.holder.name);
           check_parameters(request, {});
           respond(make_mutation_response(request, handler(station, request)));
         }});
  };
  const auto add_command = [&](std::string_view path, MessageKind kind, bool is_group = false) {
    routes.push_back({"POST", path, HttpLane::kCommand,
                      std::bind_front(submit_command, std::ref(station), kind, is_group)});
  };

  add_query("/api/v1/status", HttpLane::kHealth, serve_without_parameters<serve_status>);
  add_query("/metrics", HttpLane::kHealth, serve_metrics);
  add_query("/api/v1/controllers", HttpLane::kNode, serve_without_parameters<serve_controllers>);
  add_query("/api/v1/map.geojson", HttpLane::kNode, serve_without_parameters<serve_map>);
  add_query("/api/v1/firmware", HttpLane::kNode, serve_without_parameters<serve_firmware>);
  add_query("/api/v1/lockout", HttpLane::kLockout, serve_lockout);
  add_query("/api/v1/farm", HttpLane::kNode, serve_without_parameters<serve_farm>);
  add_query("/api/v1/farm/sites", HttpLane::kNode, serve_site_search);
  add_query("/api/v1/rotation", HttpLane::kLockout, serve_without_parameters<serve_rotation>);
  add_query("/api/v1/controllers/*/valve", HttpLane::kNode,
            serve_without_parameters<serve_valve_status>);
  add_query("/api/v1/controllers/*/assignment", HttpLane::kNode,
            serve_without_parameters<serve_assignment>);
  add_query("/api/v1/valves", HttpLane::kNode, serve_valves);
  add_query("/api/v1/config", HttpLane::kNode, serve_group_settings);
  add_query("/api/v1/controllers/*/config", HttpLane::kNode,
            serve_without_parameters<serve_controller_settings>);
  add_query("/api/v1/readings", HttpLane::kDatabase, serve_readings);
  add_query("/api/v1/readings.csv", HttpLane::kDatabase,
            std::bind_front(serve_csv, ConcurrencyLimit(kMaxExportCount)), /*is_shareable=*/false);
  add_query("/api/v1/latest", HttpLane::kDatabase, serve_without_parameters<serve_latest_readings>);
  add_query("/api/v1/series", HttpLane::kDatabase, serve_series);
  add_query("/api/v1/coverage", HttpLane::kDatabase, serve_coverage);
  add_query("/api/v1/recovery", HttpLane::kNode, serve_without_parameters<serve_recovery>);
  add_query("/api/v1/gaps", HttpLane::kDatabase, serve_without_parameters<serve_gaps>);
  add_query("/api/v1/irrigation", HttpLane::kDatabase, serve_irrigation);
  add_query("/api/v1/open-valves", HttpLane::kNode, serve_without_parameters<serve_open_valves>);
  add_query("/api/v1/programs", HttpLane::kDatabase, serve_without_parameters<serve_programs>);
  add_query("/api/v1/programs/preview", HttpLane::kNode, serve_program_preview);
  add_query("/api/v1/programs/runs", HttpLane::kDatabase, serve_program_runs);
  add_mutation("/api/v1/programs", HttpLane::kConfiguration, post_program);
  add_mutation("/api/v1/programs/pause", HttpLane::kProgramChange,
               post_program_change<ProgramChange::kPause>);
  add_mutation("/api/v1/programs/resume", HttpLane::kProgramChange,
               post_program_change<ProgramChange::kResume>);
  add_mutation("/api/v1/programs/delete", HttpLane::kProgramChange,
               post_program_change<ProgramChange::kDelete>);
  add_mutation("/api/v1/config", HttpLane::kConfiguration, post_group_settings);
  add_mutation("/api/v1/controllers/*/config", HttpLane::kConfiguration, post_controller_settings);
  add_command("/api/v1/valves", MessageKind::kValve, /*is_group=*/true);
  add_command("/api/v1/controllers/*/valve", MessageKind::kValve);
  add_command("/api/v1/controllers/*/messages", MessageKind::kApplication);
  add_mutation("/api/v1/orders", HttpLane::kMesh, limit_concurrency(submit_order, kMaxOrderCount));
  add_mutation("/api/v1/controllers/*/ping", HttpLane::kMesh,
               limit_concurrency(ping_controller, kMaxPingCount));
  return routes;
}

}  // namespace fieldmesh::station

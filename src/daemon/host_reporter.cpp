#include "daemon/host_reporter.h"

#include <sstream>

#include "host/json_document.h"

namespace fieldmesh::daemon {
namespace {

/// The station reports every few seconds.
constexpr Duration kAlarmReportTimeout = 2min;

constexpr DocumentFormat kSnapshotFormat{"fieldmesh-contacts", 1};

ContactSnapshot parse_snapshot(nlohmann::ordered_json& document) {
  const auto parse_time = [](const nlohmann::ordered_json& json) {
    return WallTime{WallTime::duration{json.get<std::int64_t>()}};
  };
  ContactSnapshot snapshot{parse_hex_field<StateDigest>(document, "state_digest"),
                           parse_time(document.at("ordered_ms")),
                           parse_time(document.at("listening_since_ms"))};
  for (const auto& entry : document.at("controllers")) {
    const NodeId id{entry.at(0).get<std::uint32_t>()};
    if (id > NodeId{kMaxNodeId} ||
        (!snapshot.controllers.empty() && id <= snapshot.controllers.back().id))
      throw std::invalid_argument("the ids in controllers must be valid and ascend");
    snapshot.controllers.push_back(TableEntry::make_unconfirmed(id, parse_time(entry.at(1))));
  }
  for (const auto& entry : document.at("silent_pumps"))
    snapshot.silent_pumps[NodeId{entry.at(0).get<std::uint32_t>()}] = parse_time(entry.at(1));
  return snapshot;
}

auto get_distinguishing_fields(const ContactSnapshot& snapshot) {
  return std::tie(snapshot.digest, snapshot.ordered_at, snapshot.silent_pumps);
}

std::string encode_snapshot(const ContactSnapshot& snapshot) {
  auto document = create_document(kSnapshotFormat);
  document["state_digest"] = encode_hex(snapshot.digest);
  document["ordered_ms"] = snapshot.ordered_at.time_since_epoch().count();
  document["listening_since_ms"] = snapshot.listening_since.time_since_epoch().count();
  const auto add_entry = [&document](const char* list, NodeId id, WallTime time) {
    document[list].push_back({to_underlying(id), time.time_since_epoch().count()});
  };
  document["controllers"] = document["silent_pumps"] = nlohmann::ordered_json::array();
  for (const TableEntry& entry : snapshot.controllers)
    add_entry("controllers", entry.id, entry.get_last_seen_time());
  for (const auto& [id, time] : snapshot.silent_pumps) add_entry("silent_pumps", id, time);
  return document.dump() + '\n';
}

}  // namespace

HostReporter::HostReporter(PumpNode& node, const std::filesystem::path& data_directory)
    : node_(node), snapshot_path_(data_directory / "contacts.json") {
  if (auto snapshot = load_document(snapshot_path_, kSnapshotFormat, parse_snapshot)) {
    saved_fields_ = get_distinguishing_fields(*snapshot);
    node.get_summary_exchange().get_publisher().restore_snapshot(*std::move(snapshot));
  }
}

Json HostReporter::report_alarms(Request& request) {
  std::istringstream words(request.take_required<std::string>("codes"));
  request.reject_unknown_fields();
  const std::vector codes(std::istream_iterator<std::string>(words), {});
  if (codes.size() > kMaxStatusAlarmCount || !std::ranges::all_of(codes, is_alarm_code)) {
    throw RequestFailure(kBadRequest,
                         fmt::format("codes must be at most {} words of up to {} characters from "
                                     "a-z, 0-9 and _",
                                     kMaxStatusAlarmCount, kMaxAlarmCodeBytes));
  }
  status_.alarms = codes;
  alarms_expire_at_ = node_.get_summary_exchange().get_time() + kAlarmReportTimeout;
  update_status(status_.site_list_revision);
  return Json::object();
}

void HostReporter::update_status(std::optional<Bytes<4>> site_list_revision) {
  SummaryExchange& exchange = node_.get_summary_exchange();
  status_.site_list_revision = site_list_revision;
  if (exchange.get_time() >= alarms_expire_at_) status_.alarms.reset();
  exchange.get_publisher().set_host_status(status_);

  const std::optional<ContactSnapshot>& snapshot = exchange.get_publisher().get_snapshot();
  if (!snapshot || saved_fields_ == get_distinguishing_fields(*snapshot)) return;
  saved_fields_ = get_distinguishing_fields(*snapshot);
  // Without the file, no device counts as silent before the order after a restart.
  std::ignore = write_file_atomically(snapshot_path_, encode_snapshot(*snapshot));
}

}  // namespace fieldmesh::daemon

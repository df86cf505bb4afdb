#include "daemon/host_reporter.h"

#include <sstream>

#include "daemon/contact_file.h"

namespace fieldmesh::daemon {
namespace {

/// The station reports every few seconds.
constexpr Duration kAlarmReportTimeout = 2min;
/// The summaries of a rotation each change the snapshot, and must not wait for a sync of it.
constexpr Duration kSnapshotSaveInterval = 2s;

}  // namespace

HostReporter::HostReporter(PumpNode& node, const std::filesystem::path& data_directory,
                           const FarmRecords& records)
    : node_(node), snapshot_path_(data_directory / "contacts.json") {
  if (auto snapshot = load_contact_file(snapshot_path_))
    node.get_summary_exchange().get_contacts().restore_snapshot(*std::move(snapshot));
  set_site_list(records);
}

HostReporter::~HostReporter() { save_snapshot(); }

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

void HostReporter::set_site_list(const FarmRecords& records) {
  std::set<NodeId> listed_ids = records.spare_ids;
  for (const auto& [id, pump_id] : records.provisioned_pumps) listed_ids.insert({id, pump_id});
  node_.get_summary_exchange().set_site_list(std::move(listed_ids), records.revoked_ids,
                                             records.pump_ids);
}

void HostReporter::update_status(std::optional<Bytes<4>> site_list_revision) {
  SummaryExchange& exchange = node_.get_summary_exchange();
  status_.site_list_revision = site_list_revision;
  if (exchange.get_time() >= alarms_expire_at_) status_.alarms.reset();
  exchange.get_publisher().set_host_status(status_);

  if (exchange.get_time() >= save_at_) save_snapshot();
}

void HostReporter::save_snapshot() {
  SummaryExchange& exchange = node_.get_summary_exchange();
  ContactRecorder& contacts = exchange.get_contacts();
  if (!contacts.get_snapshot() || saved_revision_ == contacts.get_revision()) return;
  contacts.index_revocations();
  save_at_ = exchange.get_time() + kSnapshotSaveInterval;
  const Result<> result = save_contact_file(snapshot_path_, contacts.get_snapshot().value());
  if (result) saved_revision_ = contacts.get_revision();
  save_error_ = result ? std::nullopt : std::optional(result.error().message);
}

}  // namespace fieldmesh::daemon

#include "daemon/host_reporter.h"

#include <fstream>
#include <sstream>

#include "host/text.h"

namespace fieldmesh::daemon {
namespace {

/// The station reports every few seconds.
constexpr Duration kAlarmReportTimeout = 2min;

}  // namespace

HostReporter::HostReporter(PumpNode& node, const std::filesystem::path& data_directory)
    : node_(node), state_time_path_(data_directory / "state-time") {
  std::string digest;
  std::int64_t time_ms = 0;
  if (std::ifstream(state_time_path_) >> digest >> time_ms &&
      digest == encode_hex(node.get_revocation_log().get_state().digest)) {
    saved_state_time_ = WallTime{WallTime::duration{time_ms}};
    node.get_summary_exchange().get_publisher().set_state_time(*saved_state_time_);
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

  const std::optional<WallTime> state_time = exchange.get_publisher().get_state_time();
  if (!state_time || std::exchange(saved_state_time_, state_time) == state_time) return;
  // It is a hint, so it is not synchronized. Without it, no device counts as silent before the
  // order.
  std::ofstream(state_time_path_) << encode_hex(node_.get_revocation_log().get_state().digest)
                                  << ' ' << state_time->time_since_epoch().count() << '\n';
}

}  // namespace fieldmesh::daemon

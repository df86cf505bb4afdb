#include "cli/commands.h"
#include "cli/pump_query.h"
#include "client/lockout.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

using client::Lockout;
using client::UnconfirmedDevice;

constexpr std::size_t kMaxListedControllerCount = 20;
/// The exit code of "All reachable".
constexpr int kExitAllReachable = 3;
/// Indexed by UnconfirmedDevice::Reason.
constexpr std::array kReasonTexts{
    "never seen",  "other key",        "no summary from its pump", "counting its controllers",
    "unreachable", "may lack an order"};

struct LockoutOptions : PumpQueryOptions {
  std::vector<std::string> devices;
  bool wait = false;
};

std::string describe_device(Role role, const UnconfirmedDevice& device, client::Timestamp now) {
  std::string text = fmt::format("\n  {} {}", get_role_name(role), device.id);
  if (!device.site.empty()) text += fmt::format(" ({})", device.site);
  if (device.pump_id != kNoNode) text += fmt::format(" of pump {}", device.pump_id);
  text += fmt::format(": {}", kReasonTexts.at(to_underlying(device.reason)));
  if (device.last_seen_at)
    text += fmt::format(", last seen {} ago", format_age(now - *device.last_seen_at));
  if (device.is_out_of_service) return text + "; out of service";
  if (device.was_silent) text += "; silent before the order";
  return text;
}

std::string describe_lockout(const Lockout& lockout) {
  const auto [answer, reason] = client::make_verdict(lockout);
  const std::span controllers(lockout.unconfirmed_controllers);
  std::string text = fmt::format(
      "{}. {}\nEpoch {} is confirmed by {} of {} pumps and {} of {} controllers.", answer, reason,
      to_underlying(lockout.epoch), lockout.pump_count - lockout.unconfirmed_pumps.size(),
      lockout.pump_count, lockout.controller_count - controllers.size(), lockout.controller_count);
  if (lockout.spare_count > 0)
    text += fmt::format(" Unused spares, which are not counted: {}.", lockout.spare_count);
  for (const UnconfirmedDevice& pump : lockout.unconfirmed_pumps)
    text += describe_device(Role::kPump, pump, lockout.time);
  const std::size_t listed_count = std::min(controllers.size(), kMaxListedControllerCount);
  for (const UnconfirmedDevice& controller : controllers.first(listed_count)) {
    text += describe_device(Role::kController, controller, lockout.time);
  }
  if (listed_count < controllers.size()) {
    text += fmt::format("\n  and {} more, which --json lists", controllers.size() - listed_count);
  }
  return text;
}

Result<> run_lockout(const LockoutOptions& options, Output& output) {
  NodeConnection connection(options.connection);
  FIELDMESH_TRY_ASSIGN(const std::vector<Site> sites,
                       start_pump_query(connection, options, /*needs_sites=*/false));
  std::vector<NodeId> required_ids;
  for (const std::string& device : options.devices) {
    FIELDMESH_TRY_ASSIGN(required_ids.emplace_back(), resolve_device(device, sites));
    if (!is_site_name(device)) continue;
    // An outdated list would select a former device, which is revoked, and so give a false "Yes".
    return make_input_error(
        "give the id that `fieldmesh revoke` has shown, because the device of a site can change; "
        "the site list has id {} at site {:?}",
        required_ids.back(), device);
  }
  const std::chrono::duration<double> wait_time(options.wait ? options.connection.timeout_s : 0);
  FIELDMESH_TRY_ASSIGN(
      const Lockout lockout,
      client::wait_for_lockout(
          make_request_sender(connection), sites, {required_ids},
          std::chrono::steady_clock::now() + std::chrono::duration_cast<Duration>(wait_time)));
  output.print_result(client::encode_lockout(lockout), describe_lockout(lockout));
  if (lockout.is_complete()) return {};
  if (lockout.is_final()) throw CLI::RuntimeError(kExitAllReachable);
  return make_failure("the farm has not confirmed epoch {}", to_underlying(lockout.epoch));
}

}  // namespace

void add_lockout_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "lockout", "Ask a pump whether the whole farm has locked out the revoked devices");
  auto& options = bind_action(command, run_lockout);
  add_pump_query_options(command, options);
  command.add_option("devices", options.devices, "Devices that must be revoked")->type_name("ID");
  command.add_flag("--wait", options.wait, "Wait for every reachable device, for up to --timeout");
}

}  // namespace fieldmesh

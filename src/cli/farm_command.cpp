#include "cli/commands.h"
#include "cli/pump_query.h"
#include "client/farm_status.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kMaxListedDeviceCount = 5;

struct FarmOptions : PumpQueryOptions {
  std::string search_text;
};

std::string name_farm_device(const client::Json& device) {
  const std::string site = device.at("site");
  return fmt::format("{}{}{}", device.at("id").dump(), site.empty() ? "" : " (" + site + ")",
                     device.at("out_of_service").get<bool>() ? ", out of service" : "");
}

std::string describe_age(const client::Json& time_us, client::Timestamp now) {
  if (time_us.is_null()) return "at an unknown time";
  return format_age(now - client::decode_timestamp(time_us)) + " ago";
}

std::string describe_status_entry(const client::Json& device, client::Timestamp now) {
  std::string name = name_farm_device(device);
  if (device.contains("last_seen_us"))
    return fmt::format("{}: last seen {}", name, describe_age(device.at("last_seen_us"), now));
  if (device.contains("battery_percent"))
    return fmt::format("{}: {}%", name, device.at("battery_percent").dump());
  if (!device.contains("closes_us")) return name;
  if (device.at("closes_us").is_null()) return name + ": closes at an unknown time";
  const Duration remaining = client::decode_timestamp(device.at("closes_us")) - now;
  return name +
         (remaining > 0s ? ": closes within " + format_age(remaining) : ": due to be closed");
}

std::string describe_firmware_counts(const client::Json& firmware) {
  std::string text = fmt::format("serial {}", firmware.at("serial").dump());
  for (const auto& [state, count] : firmware.at("counts").items())
    text += fmt::format(", {} {}", count.dump(), state);
  if (const std::vector<NodeId> ids = firmware.value("unknown_pumps", std::vector<NodeId>{});
      !ids.empty())
    text += fmt::format("; unknown at pump(s) {}", fmt::join(ids, ", "));
  return text;
}

std::string describe_pump_status(const client::Json& pump, const client::Json& own_revision,
                                 client::Timestamp now) {
  if (pump.at("controller_count").is_null()) return "\n  Status unknown";
  const client::Json& revision = pump.at("site_list_revision");
  const client::Json& alarms = pump.at("alarms");
  std::string text = fmt::format(
      "\n  Status of {}: {} controllers, site list {}{}\n  {}Alarms: {}",
      describe_age(pump.at("status_us"), now), pump.at("controller_count").dump(),
      revision.is_null() ? "missing" : revision.get<std::string>(),
      revision.is_null() || revision == own_revision ? "" : " (differs from this pump's)",
      pump.at("state") == "reachable"
          ? ""
          : "Its present alarms and valves are unknown. It last reported:\n  ",
      alarms.is_null() ? "unknown, because no station runs there"
      : alarms.empty() ? "none"
                       : fmt::to_string(fmt::join(alarms.get<std::vector<std::string>>(), ", ")));
  if (!pump.at("firmware").is_null())
    text += "\n  Firmware: " + describe_firmware_counts(pump.at("firmware"));
  for (const auto& [name, title] : {std::pair("silent_controllers", "Silent controllers"),
                                    std::pair("open_valves", "Open valves"),
                                    std::pair("unknown_valves", "Valves in an unknown position"),
                                    std::pair("low_batteries", "Low batteries")}) {
    const client::Json& devices = pump.at(name);
    if (!devices.empty()) text += fmt::format("\n  {}: {}", title, devices.size());
    for (std::size_t index = 0; index < std::min(devices.size(), kMaxListedDeviceCount); ++index)
      text += "\n    " + describe_status_entry(devices.at(index), now);
    if (devices.size() > kMaxListedDeviceCount)
      text += fmt::format("\n    and {} more, which --json lists",
                          devices.size() - kMaxListedDeviceCount);
  }
  return text;
}

std::string describe_farm(const client::Json& farm) {
  const client::Timestamp now = client::decode_timestamp(farm.at("time_us"));
  client::Json own_revision;
  for (const client::Json& pump : farm.at("pumps")) {
    if (pump.at("id") == farm.at("pump")) own_revision = pump.at("site_list_revision");
  }
  std::vector<std::string> paragraphs;
  for (const client::Json& pump : farm.at("pumps")) {
    std::string state = pump.at("state");
    std::ranges::replace(state, '_', ' ');
    if (pump.at("id") == farm.at("pump")) {
      state = "this pump";
    } else if (!pump.at("heard_us").is_null()) {
      state += ", last summary " + describe_age(pump.at("heard_us"), now);
    }
    if (pump.at("has_current_key") == false) state += ", other key";
    paragraphs.push_back(fmt::format("Pump {}: {}{}", name_farm_device(pump), state,
                                     describe_pump_status(pump, own_revision, now)));
  }
  if (!farm.at("firmware").is_null())
    paragraphs.push_back("Firmware of the farm: " + describe_firmware_counts(farm.at("firmware")));
  return fmt::to_string(fmt::join(paragraphs, "\n"));
}

Result<> run_farm_status(const FarmOptions& options, Output& output) {
  NodeConnection connection(options.connection);
  FIELDMESH_TRY_ASSIGN(const std::vector<Site> sites, start_pump_query(connection, options));
  FIELDMESH_TRY_ASSIGN(const client::Json farm,
                       client::query_farm_status(make_request_sender(connection), sites));
  output.print_result(farm, describe_farm(farm));
  return {};
}

Result<> run_farm_search(const FarmOptions& options, Output& output) {
  NodeConnection connection(options.connection);
  FIELDMESH_TRY_ASSIGN(const std::vector<Site> sites, start_pump_query(connection, options));
  FIELDMESH_TRY_ASSIGN(
      const client::Json result,
      client::search_farm_sites(make_request_sender(connection), sites, options.search_text));
  std::vector<std::string> lines;
  for (const client::Json& site : result.at("sites")) {
    lines.push_back(site.at("id") == site.at("pump").at("id")
                        ? fmt::format("{} is a pump", name_farm_device(site))
                        : fmt::format("{} belongs to pump {}", name_farm_device(site),
                                      name_farm_device(site.at("pump"))));
  }
  if (lines.empty()) return make_failure("no site matches {:?}", options.search_text);
  if (const std::size_t count = result.at("match_count"); count > lines.size())
    lines.push_back(fmt::format("and {} more", count - lines.size()));
  output.print_result(result, fmt::to_string(fmt::join(lines, "\n")));
  return {};
}

}  // namespace

void add_farm_command(CLI::App& parent) {
  CLI::App& farm = *parent.add_subcommand("farm", "Ask any pump about the whole farm");
  farm.require_subcommand(1);
  CLI::App& status = *farm.add_subcommand(
      "status", "Show each pump's liveness, alarms, silent controllers, open valves and batteries");
  add_pump_query_options(status, bind_action(status, run_farm_status));
  CLI::App& search = *farm.add_subcommand("search", "Show which pump a site belongs to");
  auto& options = bind_action(search, run_farm_search);
  add_pump_query_options(search, options);
  search.add_option("text", options.search_text, "An id, or part of a site's name")->required();
}

}  // namespace fieldmesh

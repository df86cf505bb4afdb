#include "cli/station/station_command.h"

#include <csignal>
#include <iostream>

#include "host/site_list.h"
#include "host/site_list_path.h"
#include "station/node_files_copy.h"

namespace fieldmesh::station {
namespace {

/// Returns 0 for a list without one. An unreadable list is an error, because it may be the newest.
std::uint64_t read_site_revision(const std::filesystem::path& path) {
  const auto revision = load_document(
      path, kSiteListFormat, +[](nlohmann::ordered_json& document) {
        return document.value("revision", std::uint64_t{0});
      });
  if (revision) return *revision;
  throw ServiceError(kBadRequest, "{}; pass --sites", revision.error().message);
}

/// A copy renews the modification time, which therefore only orders lists without a revision.
PumpDirectory find_newest_site_list(std::span<const PumpDirectory> directories) {
  if (directories.size() == 1) return directories.front();
  std::vector<std::tuple<bool, std::uint64_t, bool, std::filesystem::file_time_type>> ranks;
  for (const PumpDirectory& directory : directories) {
    const std::filesystem::path path = find_site_list_for_export(directory);
    std::error_code error;
    const auto written_at = std::filesystem::last_write_time(path, error);
    ranks.emplace_back(!error, error ? 0 : read_site_revision(path),
                       path.filename() == kSiteListFileName, written_at);
  }
  return directories[std::ranges::max_element(ranks) - ranks.begin()];
}

}  // namespace

void set_throwing_action(CLI::App& command, std::function<void(Output&)> action) {
  set_action(command, [action = std::move(action)](Output& output) -> Result<> {
    try {
      action(output);
      return {};
    } catch (const std::exception& exception) {
      const auto [code, message] = describe_exception(exception);
      return code == kBadRequest ? make_input_error("{}", message) : make_failure("{}", message);
    }
  });
}

std::function<bool()> catch_stop_signals() {
  static volatile std::sig_atomic_t is_interrupted = 0;
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { is_interrupted = 1; });
  }
  return [] { return is_interrupted != 0; };
}

PumpDirectory find_pump_directory(const std::string& path) {
  PumpDirectory directory(std::filesystem::is_socket(path)
                              ? std::filesystem::absolute(path).parent_path().native()
                              : path);
  if (std::filesystem::exists(directory.get_database_path())) return directory;
  throw ServiceError(kBadRequest,
                     "{} does not exist; check that {} is a pump's data directory, and start the "
                     "pump's fieldmeshd first",
                     directory.get_database_path().native(), path);
}

void set_station_action(CLI::App& command, StationAction action) {
  const CLI::Option* path_option = command.add_option("-d,--data-directory,-s,--socket")
                                       ->description("The data directory of the pump's fieldmeshd")
                                       ->type_name("DIR")
                                       ->required();
  set_throwing_action(command, [path_option, action = std::move(action)](Output& output) {
    action(find_pump_directory(path_option->as<std::string>()), output);
  });
}

void accept_socket_variable(CLI::App& command) {
  command.get_option("--data-directory")->envname("FIELDMESH_SOCKET");
}

void add_query_option(CLI::App& command, QueryParameters& parameters, const std::string& name,
                      const char* type_name, const char* description) {
  const auto store_value = [&parameters, name](const std::string& text) {
    parameters.emplace(name, text);
  };
  command.add_option_function<std::string>("--" + name, store_value, description)
      ->type_name(type_name);
}

std::shared_ptr<const SiteIndex> load_sites(const std::optional<std::string>& option_path,
                                            std::span<const PumpDirectory> directories) {
  const PumpDirectory directory =
      option_path ? directories.front() : find_newest_site_list(directories);
  const std::string path = option_path.value_or(find_site_list_for_export(directory));
  const auto [sites, error] = SiteListCache(path, directory).get_snapshot();
  if (error && (option_path || std::filesystem::exists(path)))
    throw ServiceError(kBadRequest, "{}", *error);
  if (error) std::cerr << "warning: without --sites, site names and replaced devices are unknown\n";
  return sites;
}

void add_sites_option(CLI::App& command, std::optional<std::string>& path) {
  command
      .add_option("--sites", path, "Site list from `fieldmesh provision` (default: DIR/sites.json)")
      ->type_name("FILE");
}

}  // namespace fieldmesh::station

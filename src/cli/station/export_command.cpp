#include <iostream>

#include "cli/station/station_command.h"
#include "cli/terminal.h"
#include "station/service/csv_export.h"
#include "station/service/node_files_copy.h"

namespace fieldmesh::station {
namespace {

struct ExportOptions {
  std::optional<std::string> site_list_path;
  QueryParameters parameters;
};

void run_export(const ExportOptions& options, const PumpDirectory& directory, Output& output) {
  if (output.is_json()) throw ServiceError(kBadRequest, "for JSON, use `fieldmesh inbox --json`");
  const std::string path = options.site_list_path.value_or(find_site_list_for_export(directory));
  const auto [sites, error] = SiteListCache(path, directory).get_snapshot();
  if (error && (options.site_list_path || std::filesystem::exists(path))) {
    throw ServiceError(kBadRequest, "{}", *error);
  }
  if (error) std::cerr << "warning: without --sites, site names and replaced devices are unknown\n";

  CsvExport csv(directory.open_readings(), sites, options.parameters);
  const std::uint64_t cursor_count = csv.get_remaining_cursor_count();
  ProgressBar report_progress("Exporting");
  for (std::string chunk; std::cout && !(chunk = csv.read_chunk()).empty();) {
    std::cout << chunk << std::flush;
    if (cursor_count > 0 && ::isatty(STDOUT_FILENO) == 0) {
      report_progress(cursor_count - csv.get_remaining_cursor_count(), cursor_count);
    }
  }
}

}  // namespace

void add_export_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("export", "Write readings to standard output as CSV");
  auto& options = bind_station_action(command, run_export);
  command.get_option("--json")->group("");
  add_sites_option(command, options.site_list_path);
  const auto add_parameter = [&](const std::string& name, const char* type, const char* help) {
    const auto store_value = [&options, name](const std::string& text) {
      options.parameters.emplace(name, text);
    };
    command.add_option_function<std::string>("--" + name, store_value, help)->type_name(type);
  };
  add_parameter("site", "SITE", "Only this site: its name, or the id of any of its devices");
  add_parameter("from", "TIME", "Received at or after 2027-01-08 (UTC) or 2027-01-08T06:00:00Z");
  add_parameter("to", "TIME", "Received before this time");
  add_parameter("after", "CURSOR", "Continue after the last cursor of an earlier export");
}

}  // namespace fieldmesh::station

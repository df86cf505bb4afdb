#include <iostream>

#include "cli/station/station_command.h"
#include "cli/terminal.h"
#include "station/csv_export.h"
#include "station/export_codecs.h"
#include "station/irrigation_log.h"
#include "station/reading_merge.h"

namespace fieldmesh::station {
namespace {

struct ExportOptions {
  std::vector<std::string> directory_paths;
  std::optional<std::string> site_list_path;
  std::optional<std::string> codec_path;
  QueryParameters parameters;
  bool includes_standby = false;
  bool is_irrigation = false;
};

std::size_t get_directory_index(const ReadingScan& /*scan*/, std::size_t /*batch_index*/) {
  return 0;
}

std::size_t get_directory_index(const ReadingMerge& merge, std::size_t batch_index) {
  return merge.get_database_index(batch_index);
}

/// `reader` is a ReadingScan or a ReadingMerge.
template <typename Reader>
void write_csv(Reader&& reader, const SiteIndex& sites, const ExportCodecs& codecs) {
  const CsvFormat format(codecs.get_codec_sets());
  const std::uint64_t cursor_count = reader.get_remaining_cursor_count();
  ProgressBar report_progress("Exporting");
  std::cout << format.format_header() << std::flush;
  for (std::vector<StoredMessage> batch; std::cout && !(batch = reader.read_batch()).empty();) {
    std::string rows;
    for (std::size_t index = 0; index < batch.size(); ++index) {
      const CodecSet& row_codecs =
          codecs.select_codecs(batch[index].message, get_directory_index(reader, index));
      format.append_row(batch[index], sites, row_codecs, rows);
    }
    std::cout << rows << std::flush;
    if (::isatty(STDOUT_FILENO) == 0)
      report_progress(cursor_count - reader.get_remaining_cursor_count(), cursor_count);
  }
}

void write_irrigation_csv(const std::vector<PumpDirectory>& directories, const SiteIndex& sites,
                          const QueryParameters& parameters) {
  const std::vector<Watering> waterings = query_waterings(directories, sites, parameters);
  std::cout << kWateringCsvHeader;
  for (const Watering& watering : waterings) std::cout << format_watering_row(watering, sites);
  std::cout << std::flush;
}

void warn_of_missing_codecs(const std::vector<PumpDirectory>& directories,
                            const ExportCodecs& codecs) {
  const auto& sets = codecs.get_codec_sets();
  if (std::ranges::all_of(sets, &CodecSet::is_empty)) return;
  for (std::size_t index = 0; index < sets.size(); ++index) {
    if (const auto& warning = sets[index]->get_warning()) {
      std::cerr << fmt::format("warning: cannot use all codecs of {}: {}\n",
                               directories[index].get_root().native(), *warning);
    }
    if (!sets[index]->is_empty()) continue;
    std::cerr << fmt::format(
        "warning: {} has no codecs, so its readings have no values; --codecs FILE decodes all\n",
        directories[index].get_root().native());
  }
}

/// Two networks give the same ids to different devices.
void check_same_network(const std::vector<PumpDirectory>& directories) {
  std::map<RootPublicKey, std::string> paths;
  for (const PumpDirectory& directory : directories) {
    if (const auto root_key = directory.read_root_key())
      paths.emplace(*root_key, directory.get_root());
  }
  if (paths.size() <= 1) return;
  throw ServiceError(kBadRequest, "{} and {} belong to different networks; export them separately",
                     paths.begin()->second, paths.rbegin()->second);
}

void run_export(const ExportOptions& options, Output& output) {
  if (output.is_json()) throw ServiceError(kBadRequest, "for JSON, use `fieldmesh inbox --json`");
  const bool is_merge = options.directory_paths.size() > 1;
  if (is_merge && options.parameters.contains("after")) {
    throw ServiceError(kBadRequest,
                       "--after takes one directory, because each has its own cursors; use --from");
  }
  std::vector<PumpDirectory> directories;
  for (const std::string& path : options.directory_paths)
    directories.push_back(find_pump_directory(path));
  check_same_network(directories);
  const std::shared_ptr<const SiteIndex> sites = load_sites(options.site_list_path, directories);
  if (options.is_irrigation) return write_irrigation_csv(directories, *sites, options.parameters);

  const ExportCodecs codecs(directories, *sites, options.codec_path);
  for (const std::string& warning : codecs.get_warnings())
    std::cerr << "warning: " << warning << '\n';
  warn_of_missing_codecs(directories, codecs);
  std::vector<Database> databases;
  for (const PumpDirectory& directory : directories) {
    Database& database = databases.emplace_back(directory.open_readings());
    if (is_merge) database.execute_script("PRAGMA cache_size = 64");  // There may be hundreds.
  }
  ReadingQuery query = parse_reading_query(options.parameters, *sites, databases.front());
  query.includes_standby = is_merge || options.includes_standby;
  if (!is_merge) return write_csv(ReadingScan(databases.front(), *sites, query), *sites, codecs);
  write_csv(ReadingMerge(databases, *sites, query, ProgressBar("Merging")), *sites, codecs);
}

}  // namespace

void add_export_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("export", "Write readings to standard output as CSV");
  const auto options = std::make_shared<ExportOptions>();
  command
      .add_option("-d,--data-directory", options->directory_paths,
                  "A pump's data directory or a backup. Several are merged: each reading once, "
                  "in time order")
      ->type_name("DIR")
      ->required();
  set_throwing_action(command, [options](Output& output) { run_export(*options, output); });
  command.get_option("--json")->group("");
  add_sites_option(command, options->site_list_path);
  command.add_flag(
      "--standby", options->includes_standby,
      "Also the readings that this pump has taken as a standby; a merge always has them");
  command
      .add_option("--codecs", options->codec_path,
                  "Decodes the payloads (default: each pump's DIR/codecs.json)")
      ->type_name("FILE")
      ->check(CLI::ExistingFile.description(""));
  const auto add_parameter =
      std::bind_front(add_query_option, std::ref(command), std::ref(options->parameters));
  add_parameter("site", "SITE", "Only this site: its name, or the id of any of its devices");
  add_parameter("from", "TIME", "Received at or after 2027-01-08 (UTC) or 2027-01-08T06:00:00Z");
  add_parameter("to", "TIME", "Received before this time");
  add_parameter("after", "CURSOR", "Continue after the last cursor of an earlier export");
  command
      .add_flag("--irrigation", options->is_irrigation,
                "List what was watered instead; --from and --to select by the opening")
      ->excludes("--after");
}

}  // namespace fieldmesh::station

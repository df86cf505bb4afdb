#include <iostream>

#include "cli/station/station_command.h"
#include "client/valve_client.h"
#include "host/duration_text.h"
#include "station/node_files_copy.h"
#include "station/program_requests.h"
#include "station/program_scheduler.h"

namespace fieldmesh::station {
namespace {

struct ProgramOptions {
  std::optional<std::string> site_list_path;
  std::optional<std::string> name;
  std::string start;
  std::vector<std::string> days;
  std::vector<std::string> steps;
  std::optional<std::string> time_zone;
  std::optional<std::uint32_t> max_open_count;
};

std::string get_text(const Json& json, const char* name) {
  return json.at(name).get<std::string>();
}

Json parse_step_argument(const std::string& text) {
  const std::size_t separator = text.rfind(':');
  const auto duration_s =
      separator == std::string::npos ? std::nullopt : parse_duration(text.substr(separator + 1));
  if (!duration_s)
    throw ServiceError(kBadRequest, "--step {:?} must be BLOCK:TIME, such as North:40m", text);
  return {{"block", text.substr(0, separator)}, {"duration_s", *duration_s}};
}

std::string format_program(const Json& program) {
  if (program.contains("error"))
    return fmt::format("{}: {}; {}", get_text(program, "name"),
                       program.at("paused") ? "paused" : "cannot run", get_text(program, "error"));
  const Json& next = program.at("next_start_local");
  return fmt::format("{}: {} {} on {}; {}", get_text(program, "name"), get_text(program, "start"),
                     get_text(program, "time_zone"),
                     fmt::join(program.at("days").get<std::vector<std::string>>(), ","),
                     next.is_null() ? "paused" : "next run " + next.get<std::string>());
}

std::string format_batch(const Json& batch) {
  return fmt::format(
      "\n  {}  {:>4g} min  step {}, {}: {}", get_text(batch, "start_local"),
      std::round((batch.at("end_us").get<double>() - batch.at("start_us").get<double>()) / 6e6) /
          10,
      batch.at("step").get<int>(), get_text(batch, "block"),
      batch.at("error").is_null() ? fmt::format("{} valve(s)", batch.at("valves").size())
                                  : get_text(batch, "error"));
}

/// Adds to format_program() a line for each step. `sites` is nullptr without a usable site list.
std::string format_program_steps(const Json& program, const SiteIndex* sites) {
  std::string text = format_program(program);
  for (std::size_t number = 1; const Json& step : program.at("steps")) {
    const std::string block = get_text(step, "block");
    text += fmt::format("\n  step {}, {}: {:g} min", number++, block,
                        std::round(step.at("duration_s").get<double>() / 6) / 10);
    if (sites == nullptr) continue;
    if (const auto selected = client::select_group_sites(block, sites->get_sites()); !selected)
      text += "; CANNOT RUN: " + selected.error().message;
  }
  return text;
}

void print_preview(const Json& preview, Output& output) {
  const Json& run = preview.at("next_run");
  std::string text = format_program(preview);
  for (const Json& batch : run.at("batches")) text += format_batch(batch);
  text += fmt::format("\n  {}  end; {}", get_text(run, "end_local"),
                      run.at("max_open").is_null()
                          ? "no limit on open valves"
                          : fmt::format("at most {} valve(s) open", run.at("max_open").dump()));
  output.print_result(preview, text);
}

std::string format_run(const Json& run) {
  std::string text = fmt::format("{}  {}: {}", get_text(run, "start_local"),
                                 get_text(run, "program"), get_text(run, "state"));
  for (const auto& [result, count] : run.at("counts").items())
    text += fmt::format(", {} {}", count.dump(), result);
  for (const Json& batch : run.at("batches")) {
    if (!batch.at("error").is_null()) text += format_batch(batch);
    for (const Json& valve : batch.at("valves")) {
      const std::string result = get_text(valve, "result");
      if (result == "watered" || result == "waiting" || result == "open" || result == "stopped")
        continue;
      text += fmt::format("\n  step {}, controller {} {:?}: {}", batch.at("step").get<int>(),
                          valve.at("controller").dump(), get_text(valve, "site"), result);
    }
  }
  return text;
}

void print_list(const Json& result, const char* field,
                const std::function<std::string(const Json&)>& format_item, Output& output) {
  std::vector<std::string> lines;
  for (const Json& item : result.at(field)) lines.push_back(format_item(item));
  output.print_result(result, lines.empty() ? fmt::format("No {}.", field)
                                            : fmt::to_string(fmt::join(lines, "\n")));
}

ProgramRequests make_requests(const ProgramOptions& options, const PumpDirectory& directory) {
  return {directory, load_sites(options.site_list_path, {&directory, 1})};
}

void warn_without_scheduler(const PumpDirectory& directory) {
  if (is_scheduler_running(directory)) return;
  std::cerr << "warning: programs open and close no valve until `fieldmesh-station serve` runs\n";
}

void run_program_set(const ProgramOptions& options, const PumpDirectory& directory,
                     Output& output) {
  Json definition{{"name", options.name.value_or("")}, {"start", options.start}};
  for (const std::string& step : options.steps)
    definition["steps"].push_back(parse_step_argument(step));
  if (!options.days.empty()) definition["days"] = options.days;
  if (options.time_zone) definition["time_zone"] = *options.time_zone;
  if (options.max_open_count) definition["max_open"] = *options.max_open_count;
  const Json preview =
      make_requests(options, directory).set_program(parse_program(serialize_json(definition)));
  print_preview(preview, output);
  if (preview.at("paused"))
    std::cerr << "warning: the program stays paused until `fieldmesh program resume`\n";
  warn_without_scheduler(directory);
}

void run_program_preview(const ProgramOptions& options, const PumpDirectory& directory,
                         Output& output) {
  const Json preview = make_requests(options, directory).preview_program(options.name.value_or(""));
  print_preview(preview, output);
  warn_without_scheduler(directory);
  for (const Json& batch : preview.at("next_run").at("batches")) {
    if (batch.at("error").is_null()) continue;
    throw ServiceError(kInternalError, "step {} cannot run: {}", batch.at("step").get<int>(),
                       get_text(batch, "error"));
  }
}

void run_program_list(const ProgramOptions& options, const PumpDirectory& directory,
                      Output& output) {
  const Json result = ProgramRequests(directory, std::make_shared<SiteIndex>()).list_programs();
  const auto [sites, error] =
      SiteListCache(options.site_list_path.value_or(find_site_list_for_export(directory)),
                    directory)
          .get_snapshot();
  const SiteIndex* const usable_sites = error ? nullptr : sites.get();
  print_list(
      result, "programs",
      [&](const Json& program) { return format_program_steps(program, usable_sites); }, output);
  for (const Json& program : result.at("unreadable_programs"))
    std::cerr << fmt::format("warning: {}\n", format_program(program));
  warn_without_scheduler(directory);
}

void run_program_runs(const ProgramOptions& options, const PumpDirectory& directory,
                      Output& output) {
  const Json result = make_requests(options, directory).list_runs(options.name);
  print_list(result, "runs", format_run, output);
  if (result.contains("warning"))
    std::cerr << fmt::format("warning: {}\n", get_text(result, "warning"));
}

/// Needs no site list, so that nothing can prevent a pause.
template <ProgramChange kChange>
void run_program_change(const ProgramOptions& options, const PumpDirectory& directory,
                        Output& output) {
  const std::string name = options.name.value_or("");
  const Json result =
      ProgramRequests(directory, std::make_shared<SiteIndex>()).change_program(name, kChange);
  output.print_result(
      result, kChange == ProgramChange::kDelete ? name + ": deleted" : format_program(result));
  warn_without_scheduler(directory);
}

void add_definition_options(CLI::App& command, ProgramOptions& options) {
  command.add_option("--start", options.start, "Local time of the first step")
      ->type_name("HH:MM")
      ->required();
  command
      .add_option("--days", options.days, "Days of the start, such as mon,thu (default: every day)")
      ->type_name("DAYS")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--step", options.steps, "Water each valve of a block for this long; repeatable")
      ->type_name("BLOCK:TIME")
      ->allow_extra_args(false)
      ->required();
  command
      .add_option("--max-open", options.max_open_count,
                  "A larger block is watered in batches (default: the pump's limit)")
      ->transform(strip_leading_zeros)
      ->type_name("COUNT");
  command
      .add_option("--time-zone", options.time_zone, "Such as Europe/Madrid (default: the host's)")
      ->type_name("ZONE");
}

}  // namespace

void add_program_command(CLI::App& parent) {
  CLI::App& group = *parent.add_subcommand(
      "program", "Schedule irrigation: set, preview, pause and review programs");
  group.require_subcommand(1);
  const auto add_command = [&group](const std::string& name, const char* description, auto action) {
    CLI::App& command = *group.add_subcommand(name, description);
    ProgramOptions& options = bind_station_action(command, action);
    accept_socket_variable(command);
    add_sites_option(command, options.site_list_path);
    if (name != "list")
      command.add_option("name", options.name, "The program's name")
          ->type_name("NAME")
          ->required(name != "runs");
    if (name == "set") add_definition_options(command, options);
  };
  add_command("set", "Create or replace a program", run_program_set);
  add_command("list", "List the programs, their steps and their next starts", run_program_list);
  add_command("preview", "Show the timetable of the next run", run_program_preview);
  add_command("pause", "Stop the run, close its valves, and start no other",
              run_program_change<ProgramChange::kPause>);
  add_command("resume", "Run a paused program again from its next start",
              run_program_change<ProgramChange::kResume>);
  add_command("runs", "Show what the latest runs have watered", run_program_runs);
  add_command("delete", "Stop the run, close its valves, and delete the program",
              run_program_change<ProgramChange::kDelete>);
}

}  // namespace fieldmesh::station

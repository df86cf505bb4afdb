#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>

#include <csignal>
#include <future>

#include "cli/station/station_command.h"
#include "host/duration_text.h"
#include "host/file.h"
#include "host/site_list.h"
#include "station/alarm_monitor.h"
#include "station/background_tasks.h"
#include "station/http_server.h"
#include "station/station_lock.h"

namespace fieldmesh::station {
namespace {

constexpr std::chrono::seconds kStopTimeout{2};
constexpr int kMallocArenaCount = 2;

struct ServeOptions {
  std::optional<std::string> site_list_path;
  HttpOptions http;
  BrokerOptions broker;
  std::optional<std::string> password_path;
  std::optional<int> retained_day_count;
  std::optional<std::string> alarm_command;
  BackupPolicy backup;
};

BrokerOptions load_broker_options(const ServeOptions& options) {
  BrokerOptions broker = options.broker;
  if (options.password_path) {
    const std::string text = unwrap_result(read_file(*options.password_path));
    if (text.find('\0') != std::string::npos) {
      throw ServiceError(kBadRequest, "{} has a NUL byte, as UTF-16 does; save it as UTF-8",
                         *options.password_path);
    }
    constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
    const std::size_t begin = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
    broker.password = text.substr(begin, text.find_first_of("\r\n") - begin);
  }
  return broker;
}

/// Call it before any thread starts or any database is opened. See journal/http-front-end.md.
void configure_allocators() {
  // By default each thread gets an arena, which keeps the memory of the thread's largest request.
  ::mallopt(M_ARENA_MAX, kMallocArenaCount);
  // These statistics take a global mutex for each allocation.
  ::sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);
}

/// Threads that start afterwards inherit the mask.
sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

void print_url(const std::string& url, const AccessToken& token, const std::string& token_path,
               Output& output) {
  // The token must not reach a log file.
  const std::string fragment = ::isatty(STDOUT_FILENO) == 1 ? "#token=" + token.load_text() : "";
  output.print_result({{"url", url}, {"token_file", token_path}},
                      fmt::format("Console: {}/{}\nToken:   {}", url, fragment, token_path));
}

std::set<StationTask> list_configured_tasks(const ServeOptions& options) {
  std::set tasks{StationTask::kPrograms};
  if (!options.broker.host.empty()) tasks.insert(StationTask::kBridge);
  if (!options.backup.directory.empty()) tasks.insert(StationTask::kBackups);
  if (options.retained_day_count) tasks.insert(StationTask::kRetention);
  if (options.alarm_command) tasks.insert(StationTask::kAlarmCommand);
  return tasks;
}

void run_serve(const ServeOptions& options, const PumpDirectory& directory, Output& output) {
  configure_allocators();
  StationContext station(directory,
                         options.site_list_path.value_or(directory.get_site_list_path()));
  // The snapshot stays in use if the file becomes unusable. A missing or invalid file only raises
  // an alarm, because the station must still close valves.
  if (const auto error = station.sites.get_snapshot().error; error && options.site_list_path)
    spdlog::warn("{}", *error);
  const BrokerOptions broker = load_broker_options(options);
  const AccessToken http_token(directory.get_http_token_path());
  const AccessToken mqtt_token(directory.get_mqtt_token_path());
  const std::vector<FileDescriptor> locks =
      unwrap_result(add_context("a pump can have only one station", lock_station(directory)));
  const sigset_t stop_signals = block_stop_signals();
  std::optional<AlarmNotifier> notifier;
  if (options.alarm_command) notifier.emplace(directory, *options.alarm_command);
  restore_alarms(station, notifier ? notifier->get_alarms() : ActiveAlarms{});
  station.pending_tasks.set_value(list_configured_tasks(options));
  HttpServer server(station, http_token, options.http);

  // They are static, because GCC 12 reports a local one as uninitialized.
  static std::stop_source stop_source;
  static std::stop_source command_stop_source;
  std::vector<std::future<void>> tasks;
  if (!broker.host.empty()) {
    const PublishPosition position = register_mqtt_bridge(station);
    tasks.push_back(std::async(std::launch::async, run_mqtt_bridge, std::ref(station), broker,
                               std::cref(mqtt_token), position, stop_source.get_token()));
  }
  tasks.push_back(
      std::async(std::launch::async, run_programs, std::ref(station), stop_source.get_token()));
  tasks.push_back(std::async(std::launch::async, run_alarm_monitor, std::ref(station),
                             notifier ? &*notifier : nullptr, stop_source.get_token()));
  std::future<void> command_task;
  if (notifier) {
    command_task = std::async(std::launch::async, run_alarm_command, std::ref(station),
                              std::ref(*notifier), command_stop_source.get_token());
  }
  if (!options.backup.directory.empty()) {
    tasks.push_back(std::async(std::launch::async, run_backups, std::ref(station), options.backup,
                               stop_source.get_token()));
  }
  if (options.retained_day_count) {
    tasks.push_back(std::async(std::launch::async, run_retention, std::ref(station),
                               std::chrono::days(*options.retained_day_count),
                               stop_source.get_token()));
  }
  std::thread([&server] { server.serve_requests(); }).detach();
  print_url(server.get_url(), http_token, directory.get_http_token_path(), output);

  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  // A running command must end first, or the next station repeats it. The other tasks continue.
  command_stop_source.request_stop();
  if (notifier) command_task.wait_for(AlarmNotifier::kCommandTimeout + kStopTimeout);
  stop_source.request_stop();
  const auto deadline = std::chrono::steady_clock::now() + kStopTimeout;
  for (const auto& task : tasks) task.wait_until(deadline);
  // All state survives a kill, so a stalled client or broker need not delay the exit.
  std::quick_exit(0);
}

void add_backup_options(CLI::App& command, BackupPolicy& policy) {
  CLI::Option* directory =
      command
          .add_option_function<std::string>(
              "--backup-directory",
              [&policy](const std::string& path) {
                if (path.empty())
                  throw CLI::ValidationError("--backup-directory", "the path is empty");
                policy.directory = path;
              },
              "Make scheduled backups here, on a second disk")
          ->type_name("DIR");
  const auto store_interval = [&policy](const std::string& text) {
    policy.interval = std::chrono::seconds(parse_duration(text).value_or(0));
    if (policy.interval <= 0s || policy.interval > std::chrono::years(1))
      throw CLI::ValidationError("--backup-every",
                                 "expected a time of up to a year, such as 6h or 90m");
  };
  command
      .add_option_function<std::string>("--backup-every", store_interval,
                                        "Their interval (default: 6h)")
      ->type_name("TIME")
      ->needs(directory);
  command.add_option("--backup-keep", policy.kept_count, "How many to keep (default: 4)")
      ->transform(strip_leading_zeros)
      ->type_name("COUNT")
      ->check(CLI::Range(1, 1000).description(""))
      ->needs(directory);
}

void add_mqtt_options(CLI::App& command, ServeOptions& options) {
  BrokerOptions& broker = options.broker;
  CLI::Option* host =
      command.add_option("--mqtt-host", broker.host, "Bridge to this MQTT 5 broker")
          ->type_name("HOST");
  command.add_option("--mqtt-port", broker.port, "Its port (default: 1883, or 8883 with TLS)")
      ->transform(strip_leading_zeros)
      ->type_name("PORT")
      ->check(CLI::Range(1, 65535).description(""))
      ->needs(host);
  CLI::Option* ca_file = command
                             .add_option("--mqtt-ca-file", broker.ca_file,
                                         "Use TLS, and trust only these certificates")
                             ->type_name("FILE")
                             ->check(CLI::ExistingFile.description(""))
                             ->needs(host);
  command
      .add_flag("--mqtt-no-tls", broker.allows_clear_text,
                "Send passwords and tokens to another host in clear text, as inside a VPN")
      ->needs(host)
      ->excludes(ca_file);
  CLI::Option* username =
      command.add_option("--mqtt-username", broker.username, "User name at the broker")
          ->type_name("NAME")
          ->needs(host);
  command
      .add_option("--mqtt-password-file", options.password_path, "Its first line is the password")
      ->type_name("FILE")
      ->needs(username);
}

}  // namespace

void add_serve_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "serve", "Serve the web console, the HTTP API and metrics, and bridge to MQTT");
  auto& options = bind_station_action(command, run_serve);
  add_sites_option(command, options.site_list_path);
  command.add_option("--listen", options.http.listen_address, "HTTP address; port 0 selects any")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command.add_option("--allow-host", options.http.allowed_hosts, "Also answer to this host name")
      ->type_name("NAME");
  command
      .add_option("--retain-days", options.retained_day_count,
                  "Delete readings that are older than this (default: never delete)")
      ->transform(strip_leading_zeros)
      ->type_name("DAYS")
      ->check(CLI::Range(1, 36500).description(""));
  command
      .add_option("--alarm-command", options.alarm_command,
                  "Run this shell command when an alarm is raised, changes or clears")
      ->type_name("COMMAND");
  add_backup_options(command, options.backup);
  add_mqtt_options(command, options);
}

}  // namespace fieldmesh::station

#include "daemon/options.h"

#include <CLI/CLI.hpp>
#include <charconv>

#include "client/protocol.h"
#include "daemon/toml_config.h"
#include "host/command_line.h"
#include "host/result.h"
#include "host/signed_update.h"
#include "radio/profile_names.h"

namespace fieldmesh::daemon {
namespace {

void add_mesh_options(CLI::App& app, MeshSettings& settings) {
  std::vector<std::string> profile_names;
  profile_names.reserve(radio::kNamedProfiles.size());
  for (const auto& entry : radio::kNamedProfiles) profile_names.emplace_back(entry.name);
  app.add_option_function<std::string>(
         "--profile",
         [&settings](const std::string& name) { settings.profile = *radio::find_profile(name); },
         "Radio profile of the network")
      ->check(CLI::IsMember(profile_names))
      ->default_str(std::string(radio::get_profile_name(settings.profile)));
  app.add_option_function<std::string>(
         "--power",
         [&settings](const std::string& name) {
           settings.power_mode = name == "low" ? PowerMode::kLow : PowerMode::kAlwaysOn;
         },
         "Power mode of the network")
      ->check(CLI::IsMember({"always_on", "low"}))
      ->default_str(settings.power_mode == PowerMode::kLow ? "low" : "always_on");
}

void add_radio_options(CLI::App& app, DaemonOptions& options) {
  const auto set_device = [&options](const std::string& text) {
    constexpr std::string_view kPrefix = "serial:";
    if (!text.starts_with(kPrefix) || text == kPrefix) {
      throw CLI::ValidationError(
          "--radio", fmt::format("expected serial:DEVICE, such as serial:/dev/ttyACM0, but got "
                                 "\"{}\"",
                                 text));
    }
    options.serial_device = text.substr(kPrefix.size());
  };
  CLI::Option* const medium =
      app.add_option("--medium", options.medium_address, "UDP address of `fieldmesh medium`")
          ->type_name("HOST:PORT");
  CLI::Option* const radio =
      app.add_option_function<std::string>("--radio", set_device, "Radio co-processor")
          ->type_name("serial:DEVICE")
          ->excludes(medium);
  app.callback([medium, radio] {
    if (medium->empty() && radio->empty()) throw CLI::RequiredError("--medium or --radio");
  });
}

void add_installer_options(CLI::App& app, DaemonOptions& options) {
  CLI::Option* const installer =
      app.add_option("--installer", options.installer_path,
                     "Run as PROGRAM IMAGE VERSION when an image for this node is activated")
          ->type_name("PROGRAM")
          ->check(CLI::ExistingFile);
  app.add_option("--installer-timeout", options.installer_timeout_s,
                 "Kill the installer after this time, which fails the image")
      ->type_name("SECONDS")
      ->check(CLI::Range(1, 86'400))
      ->capture_default_str()
      ->needs(installer);
  const auto set_board = [&options](const std::string& text) {
    const Result<UpdateName> board = parse_update_name(text, "the name");
    if (!board) throw CLI::ValidationError("--board", board.error().message);
    options.board = *board;
  };
  app.add_option_function<std::string>("--board", set_board, "The board of the images to install")
      ->type_name("NAME")
      ->default_str(format_update_name(options.board))
      ->needs(installer);
}

}  // namespace

tl::expected<DaemonOptions, int> parse_options(int argument_count, char** arguments) {
  DaemonOptions options;
  CLI::App app("Run one controller or pump of an encrypted irrigation mesh", "fieldmeshd");
  app.set_version_flag("--version", "fieldmeshd " FIELDMESH_VERSION);
  app.set_config("--config", "", "TOML file of options; the command line takes precedence")
      ->type_name("FILE");
  app.config_formatter(std::make_shared<TomlConfig>());
  app.allow_config_extras(CLI::config_extras_mode::error);
  app.add_option("--identity", options.identity_path, "Identity file from `fieldmesh provision`")
      ->type_name("FILE")
      ->required();
  app.add_option("--data-directory", options.data_directory, "Durable state; created if missing")
      ->type_name("DIR")
      ->required();
  add_radio_options(app, options);
  app.add_option("--socket", options.socket_path, "Local socket (default: DIR/node.sock)")
      ->type_name("PATH");
  app.add_option("--sites", options.site_list_path,
                 "A pump checks its revocations against this site list (default: DIR/sites.json)")
      ->type_name("FILE");
  app.add_option_function<std::string>(
         "--max-open",
         [&options](const std::string& text) {
           std::size_t count = 0;
           const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
           if (error != std::errc{} || *end != '\0' || count == 0)
             throw CLI::ValidationError("--max-open", "expected a whole number of at least 1");
           options.max_open_count = count;
         },
         "A pump refuses to have more valves open at once (default: no limit)")
      ->type_name("COUNT");
  add_mesh_options(app, options.settings);
  app.add_flag("--solar", options.is_solar,
               "This controller has a solar panel, so neighbours prefer it as a relay");
  add_installer_options(app, options);
  app.add_option("--log-level", options.log_level, "Lowest level written to standard error")
      ->check(CLI::IsMember({"debug", "info", "warning", "error", "off"}))
      ->capture_default_str();
  try {
    parse_command_line(app, argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return tl::unexpected(app.exit(error) == 0 ? 0 : kExitBadInput);
  }
  if (options.socket_path.empty()) {
    options.socket_path = options.data_directory / client::kSocketFileName;
  }
  if (options.site_list_path.empty())
    options.site_list_path = options.data_directory / "sites.json";
  return options;
}

}  // namespace fieldmesh::daemon

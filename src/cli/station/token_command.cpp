#include "cli/station/station_command.h"
#include "station/access_token.h"
#include "station/named_token.h"

namespace fieldmesh::station {
namespace {

struct TokenOptions {
  std::optional<std::string> site_list_path;
  TokenHolder holder;
  bool is_for_mqtt = false;

  std::filesystem::path get_base_path(const PumpDirectory& directory) const {
    return is_for_mqtt ? directory.get_mqtt_token_path() : directory.get_http_token_path();
  }
};

/// A file that this process created might be unreadable for the station.
std::string load_base_token(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path))
    throw ServiceError(kBadRequest, "{} does not exist; start `fieldmesh-station serve` first",
                       path.native());
  return AccessToken(path).load_text();
}

void run_token_create(const TokenOptions& options, const PumpDirectory& directory, Output& output) {
  TokenHolder holder = options.holder;
  if (!holder.blocks.empty()) {
    const auto sites = load_sites(options.site_list_path, {&directory, 1});
    for (std::string& block : holder.blocks) {
      const auto members = client::select_group_sites(block, sites->get_sites());
      if (!members) throw ServiceError(kBadRequest, "{}", members.error().message);
      block = members->front()->block;
    }
  }
  const std::filesystem::path path = options.get_base_path(directory);
  const std::string token = NamedTokens(path).create_token(holder, load_base_token(path));
  output.print_result({{"name", holder.name}, {"blocks", holder.blocks}, {"token", token}}, token);
}

void run_token_list(const TokenOptions& /*options*/, const PumpDirectory& directory,
                    Output& output) {
  Json tokens = Json::array();
  std::vector<std::string> lines;
  for (const auto& path : {directory.get_http_token_path(), directory.get_mqtt_token_path()}) {
    for (const auto& [name, blocks] : NamedTokens(path).list_holders(load_base_token(path))) {
      tokens.push_back({{"name", name}, {"interface", path.stem().native()}, {"blocks", blocks}});
      lines.push_back(
          fmt::format("{} ({}): {}", name, path.stem().native(),
                      blocks.empty() ? "everything" : fmt::to_string(fmt::join(blocks, ", "))));
    }
  }
  output.print_result({{"tokens", tokens}},
                      lines.empty() ? "No named tokens." : fmt::to_string(fmt::join(lines, "\n")));
}

void run_token_revoke(const TokenOptions& options, const PumpDirectory& directory, Output& output) {
  NamedTokens(options.get_base_path(directory)).revoke_token(options.holder.name);
  output.print_result({{"name", options.holder.name}, {"revoked", true}},
                      options.holder.name + ": revoked");
}

void add_token_selection(CLI::App& command, TokenOptions& options) {
  command.add_option("name", options.holder.name, "Its holder, as the irrigation export names it")
      ->type_name("NAME")
      ->required();
  command.add_flag("--mqtt", options.is_for_mqtt,
                   "A token for MQTT, instead of HTTP and the console");
}

}  // namespace

void add_token_command(CLI::App& parent) {
  CLI::App& group = *parent.add_subcommand("token", "Create, list and revoke named tokens");
  group.require_subcommand(1);
  CLI::App& create =
      *group.add_subcommand("create", "Print a new token, which cannot be shown again");
  TokenOptions& options = bind_station_action(create, run_token_create);
  add_token_selection(create, options);
  create
      .add_option("--block", options.holder.blocks,
                  "It can only operate this block's valves; repeatable")
      ->type_name("BLOCK")
      ->allow_extra_args(false);
  add_sites_option(create, options.site_list_path);
  bind_station_action(*group.add_subcommand("list", "List the named tokens"), run_token_list);
  CLI::App& revoke = *group.add_subcommand("revoke", "Refuse a token from now on");
  add_token_selection(revoke, bind_station_action(revoke, run_token_revoke));
}

}  // namespace fieldmesh::station

// fieldmesh firmware stage and status.

#include "cli/firmware_commands.h"

#include "cli/commands.h"
#include "cli/node_connection.h"
#include "client/firmware_request.h"

namespace fieldmesh {
namespace {

using client::Json;

constexpr std::string_view kWithheldUpdateText =
    "but withholds it while it may lack a revocation; see `fieldmesh status`.\n"
    "To spread it now, stage it at another node. To stop an earlier image, stage a cancellation.";

struct StageOptions {
  ConnectionOptions connection;
  std::string update_file;
};

struct FirmwareStatusOptions {
  ConnectionOptions connection;
};

Result<Json> call_firmware_method(NodeConnection& connection, const Json& request) {
  return connection.call_method<Json>(&client::NodeClient::send_request, request);
}

std::string describe_signed_update(const UpdateManifest& manifest) {
  if (manifest.kind == UpdateKind::kActivation) return "the activation";
  if (manifest.content_bytes == 0) return "the cancellation";
  return fmt::format("version {} for board {}", format_update_name(manifest.version),
                     format_update_name(manifest.board));
}

Result<> run_stage(const StageOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const SignedUpdate update, read_update_file(options.update_file));
  NodeConnection connection(options.connection);
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  for (const Json& request : client::build_stage_requests(update)) {
    FIELDMESH_TRY_ASSIGN(const Json result, call_firmware_method(connection, request));
    if (result.at("next_chunk") != update.manifest.get_chunk_count()) continue;
    const bool is_withheld = result.value("withheld", false);
    output.print_result(
        {{"node", greeting.node}, {"serial", update.manifest.serial}, {"withheld", is_withheld}},
        fmt::format("Node {} has verified and stored {}, {}", greeting.node,
                    describe_signed_update(update.manifest),
                    is_withheld ? kWithheldUpdateText : "which now spreads."));
    return {};
  }
  return make_failure("the node has lost a part of {}; stage it again", options.update_file);
}

std::string describe_activation_scope(const Json& scope, const Json& image) {
  const auto serial = scope.at("image_serial").get<std::uint32_t>();
  const bool is_superseded = !image.is_null() && image.at("serial") > serial;
  return fmt::format(
      "\nSelects     {}, for the {}image with serial {}",
      scope.at("all") == true
          ? "the whole farm"
          : fmt::format("{} device(s) and the controllers of {} pump(s)",
                        scope.at("device_count").get<int>(), scope.at("pump_count").get<int>()),
      is_superseded ? "superseded " : "", serial);
}

std::string describe_node_firmware(const Json& status) {
  std::string text = fmt::format("State       {}", status.at("state").get<std::string>());
  const auto describe_part = [](const Json& part) {
    return fmt::format("serial {}, {} of {} bytes", part.at("serial").get<std::uint32_t>(),
                       part.at("stored_bytes").get<int>(), part.at("size_bytes").get<int>());
  };
  if (const Json& image = status.at("image"); !image.is_null() && image.at("size_bytes") != 0) {
    text += fmt::format("\nImage       version {} for board {}, {}",
                        image.at("version").get<std::string>(),
                        image.at("board").get<std::string>(), describe_part(image));
  }
  if (const Json& activation = status.at("activation"); !activation.is_null()) {
    text += fmt::format("\nActivation  {}", describe_part(activation));
    if (activation.contains("scope"))
      text += describe_activation_scope(activation.at("scope"), status.at("image"));
  }
  return text;
}

std::string describe_firmware_progress(const Json& progress) {
  constexpr std::size_t kMaxLineCount = 20;
  std::string text = fmt::format("\nControllers {} heard by this pump",
                                 progress.at("controller_count").get<int>());
  for (const auto& [state, count] : progress.at("counts").items())
    text += fmt::format(", {} {}", count.get<int>(), state);
  const Json& stragglers = progress.at("stragglers");
  for (std::size_t index = 0; index < std::min(stragglers.size(), kMaxLineCount); ++index) {
    const Json& straggler = stragglers[index];
    text += fmt::format("\nStraggler   {}: {}", straggler.at("id").get<int>(),
                        straggler.at("state").get<std::string>());
    if (const Json& percent = straggler.at("stored_percent"); !percent.is_null())
      text += fmt::format(", {}%", percent.get<int>());
  }
  if (const auto count = progress.at("straggler_count").get<std::size_t>(); count > kMaxLineCount)
    text += fmt::format("\n            and {} more; see --json", count - kMaxLineCount);
  return text;
}

Result<> run_firmware_status(const FirmwareStatusOptions& options, Output& output) {
  NodeConnection connection(options.connection);
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  FIELDMESH_TRY_ASSIGN(Json status,
                       call_firmware_method(connection, {{"method", "firmware_status"}}));
  std::string text = describe_node_firmware(status);
  if (greeting.role == Role::kPump && !status.at("image").is_null()) {
    FIELDMESH_TRY_ASSIGN(const Json progress,
                         call_firmware_method(connection, {{"method", "firmware_progress"}}));
    status.update(progress);
    text += describe_firmware_progress(progress);
  }
  output.print_result(status, text);
  return {};
}

}  // namespace

void add_firmware_command(CLI::App& parent) {
  CLI::App& firmware = *parent.add_subcommand("firmware", "Update the nodes over the air");
  firmware.require_subcommand(1);
  add_firmware_signing_commands(firmware);

  CLI::App& stage = *firmware.add_subcommand(
      "stage", "Hand a signed image, activation or cancellation to a node");
  auto& options = bind_action(stage, run_stage);
  stage.add_option("file", options.update_file, "From `sign`, `activate` or `cancel`")->required();
  add_connection_options(stage, options.connection);

  CLI::App& status = *firmware.add_subcommand("status", "Show the progress of an update");
  add_connection_options(status, bind_action(status, run_firmware_status).connection);
}

}  // namespace fieldmesh

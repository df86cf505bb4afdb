// fieldmesh firmware sign, activate and cancel.

#include <iostream>
#include <thread>

#include "cli/authority_options.h"
#include "cli/firmware_commands.h"
#include "cli/order_report.h"
#include "client/valve_client.h"
#include "core/update/activation.h"
#include "core/update/program_store.h"

namespace fieldmesh {
namespace {

/// A serial ahead of the clock supersedes every default serial until then.
constexpr std::int64_t kMaxSerialLeadSeconds = 86'400;

struct FirmwareSigningOptions {
  AuthorityOptions authority;
  std::optional<std::uint32_t> serial;
  bool allows_future_serial = false;
  std::string output_file;
};

struct SignImageOptions : FirmwareSigningOptions {
  std::string image_file;
  std::string board;
  std::string version;
  std::uint16_t trial_s = 120;
};

struct ActivateOptions : FirmwareSigningOptions {
  std::string image_file;
  std::vector<std::string> devices;
  std::vector<std::string> blocks;
  std::vector<std::string> pumps;
  bool selects_all = false;
};

/// The caller holds the authority's lock, so the wait gives the next command a higher serial.
Result<std::uint32_t> take_update_serial(const FirmwareSigningOptions& options) {
  const std::int64_t clock_serial = get_clock_serial();
  if (options.serial) {
    const std::int64_t limit =
        clock_serial == 0 ? kMaxSerialStep : clock_serial + kMaxSerialLeadSeconds;
    if (*options.serial <= limit || options.allows_future_serial) return *options.serial;
    return make_input_error(
        "--serial is {}, but the limit by this machine's clock is {}, because the nodes would "
        "refuse later files; if they already have such a serial, add --allow-future-serial",
        *options.serial, limit);
  }
  if (clock_serial < 1 || clock_serial > UINT32_MAX)
    return make_input_error(
        "the serial follows from this machine's clock, which is wrong; set it, or pass --serial");
  std::this_thread::sleep_until(
      std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) + 1s);
  return static_cast<std::uint32_t>(clock_serial);
}

Result<> write_signed_update(const FirmwareSigningOptions& options, AuthorityStore& store,
                             UpdateManifest manifest, ByteVector content,
                             std::string_view description, Output& output) {
  FIELDMESH_TRY(check_order_file(options.output_file));
  FIELDMESH_TRY_ASSIGN(const Authority authority,
                       options.authority.unlock_state(store.get_state()));
  FIELDMESH_TRY_ASSIGN(manifest.serial, take_update_serial(options));
  FIELDMESH_TRY(write_file_atomically(
      options.output_file, encode_update_file(authority.sign_update(manifest, std::move(content))),
      {.overwrite = false}));
  output.print_result(
      {{"serial", manifest.serial}, {"file", options.output_file}},
      fmt::format("Signed {}, with serial {}.\nHand it to any node: fieldmesh firmware stage {}",
                  description, manifest.serial, options.output_file));
  return {};
}

Result<> run_sign_image(const SignImageOptions& options, Output& output) {
  UpdateManifest manifest{.kind = UpdateKind::kImage, .trial_seconds = options.trial_s};
  FIELDMESH_TRY_ASSIGN(manifest.board, parse_update_name(options.board, "--board"));
  FIELDMESH_TRY_ASSIGN(manifest.version, parse_update_name(options.version, "--version"));
  FIELDMESH_TRY_ASSIGN(const std::string image,
                       read_file(options.image_file, get_max_content_bytes(UpdateKind::kImage)));
  if (image.empty()) return make_input_error("{} is empty", options.image_file);
  if (is_update_file(image))
    return make_input_error("{} is already signed; give the raw image", options.image_file);
  if (image.size() > kMaxCodeBytes && options.board != "fieldmeshd") {
    std::cerr << fmt::format(
        "Note: the image has {} bytes, and a controller's bootloader refuses more than {}. Only a "
        "daemon can install it.\n",
        image.size(), kMaxCodeBytes);
  }
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  return write_signed_update(options, store, manifest, {image.begin(), image.end()},
                             fmt::format("version {} for board {} ({} bytes)", options.version,
                                         options.board, image.size()),
                             output);
}

Result<> run_cancel_image(const FirmwareSigningOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  return write_signed_update(options, store, {.kind = UpdateKind::kImage}, {},
                             "the cancellation of every earlier image", output);
}

void append_ranges(ActivationRange::Type type, const NodeIdSet& ids,
                   std::vector<ActivationRange>& ranges) {
  for (const NodeId id : ids) {
    if (!ranges.empty() && ranges.back().type == type &&
        to_underlying(ranges.back().last_id) + 1 == to_underlying(id)) {
      ranges.back().last_id = id;
    } else {
      ranges.push_back({type, id, id});
    }
  }
}

/// A controller compares only the pump of its identity, so that no later move selects it. This adds
/// the pumps whose controllers are moved to one of `pump_ids`, and to `ids` those moved singly.
void add_moved_controllers(const AuthorityState& state, const SiteRegistry& registry,
                           NodeIdSet& pump_ids, NodeIdSet& ids) {
  const AssignmentMap& table = state.ledger.get_assignments().table;
  const auto find_next_pump = [&](NodeId id) {
    const auto entry = table.find(id);
    return entry == table.end() || pump_ids.contains(id) ? std::nullopt
                                                         : std::optional{entry->second};
  };
  for (const auto& [id, target_id] : table) {
    if (!pump_ids.contains(follow_assignments(kNoNode, target_id, find_next_pump))) continue;
    if (const Site* site = registry.find_site(id); site != nullptr && site->role == Role::kPump) {
      pump_ids.insert(id);
    } else if (!state.ledger.get_revoked_ids().contains(id)) {
      ids.insert(id);
    }
  }
}

Result<NodeId> resolve_unrevoked_device(const AuthorityState& state, const SiteRegistry& registry,
                                        const std::string& text) {
  FIELDMESH_TRY_ASSIGN(const NodeId id, resolve_current_device(state, registry, {text}));
  if (!state.ledger.get_revoked_ids().contains(id)) return id;
  return make_input_error(
      "device {} is revoked, and gets no update; name the device that has replaced it", id);
}

struct ActivationScope {
  std::vector<ActivationRange> ranges;
  std::string description;
};

Result<ActivationScope> resolve_scope(const ActivateOptions& options, const AuthorityState& state) {
  using Type = ActivationRange::Type;
  if (options.selects_all)
    return ActivationScope{{{Type::kNodes, NodeId{1}, NodeId{kMaxNodeId}}}, "the whole farm"};
  const SiteRegistry registry(state.sites, state.ledger.get_revoked_ids());
  NodeIdSet ids;
  NodeIdSet pump_ids;
  for (const std::string& text : options.devices) {
    FIELDMESH_TRY_ASSIGN(const NodeId id, resolve_unrevoked_device(state, registry, text));
    ids.insert(id);
  }
  for (const std::string& block : options.blocks) {
    FIELDMESH_TRY(check_state_current(state));
    FIELDMESH_TRY_ASSIGN(
        const auto sites,
        client::select_group_sites(block, state.sites).map_error([](const auto& error) {
          return Error{ErrorKind::kBadInput, error.message};
        }));
    for (const Site* site : sites) ids.insert(site->id);
  }
  for (const std::string& text : options.pumps) {
    FIELDMESH_TRY_ASSIGN(const NodeId id, resolve_unrevoked_device(state, registry, text));
    if (registry.find_site(id)->role != Role::kPump)
      return make_input_error("--pump is {}, which is not a pump", text);
    pump_ids.insert(id);
  }
  if (ids.empty() && pump_ids.empty())
    return make_input_error("no node is selected; give --device, --block, --pump or --all");
  add_moved_controllers(state, registry, pump_ids, ids);
  ActivationScope scope{.description = fmt::format("{} device(s) and the controllers of {} pump(s)",
                                                   ids.size(), pump_ids.size())};
  append_ranges(Type::kNodes, ids, scope.ranges);
  append_ranges(Type::kControllersOfPumps, pump_ids, scope.ranges);
  return scope;
}

Result<> run_activate_image(const ActivateOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const SignedUpdate update, read_update_file(options.image_file));
  const UpdateManifest& image = update.manifest;
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, options.authority.open_store());
  HostCrypto crypto;
  if (image.kind != UpdateKind::kImage || image.content_bytes == 0 ||
      !verify_manifest(crypto, store.get_state().root_key, image)) {
    return make_input_error("{} is not an image that this authority has signed",
                            options.image_file);
  }
  FIELDMESH_TRY_ASSIGN(const ActivationScope scope, resolve_scope(options, store.get_state()));
  constexpr std::size_t kMaxRangeCount =
      get_max_content_bytes(UpdateKind::kActivation) / kActivationEntryBytes - 1;
  if (scope.ranges.size() > kMaxRangeCount) {
    return make_input_error(
        "the selection has {} ranges of ids, and the limit is {}; select fewer devices, or use "
        "--all",
        scope.ranges.size(), kMaxRangeCount);
  }
  const auto revision = encode_integer<kActivationEntryBytes>(to_underlying(image.get_revision()));
  ByteVector content(revision.begin(), revision.end());
  for (const ActivationRange& range : scope.ranges)
    std::ranges::copy(encode_activation_range(range), std::back_inserter(content));
  return write_signed_update(options, store, {.kind = UpdateKind::kActivation}, std::move(content),
                             fmt::format("the activation of version {} on {}",
                                         format_update_name(image.version), scope.description),
                             output);
}

void add_signing_options(CLI::App& command, FirmwareSigningOptions& options) {
  command.add_option("-o,--output", options.output_file, "The new signed file")
      ->type_name("FILE")
      ->required();
  command
      .add_option("--serial", options.serial,
                  "Higher than any earlier one (default: the seconds since 2025)")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(1U, UINT32_MAX));
  command.add_flag("--allow-future-serial", options.allows_future_serial,
                   "Accept a --serial that is more than a day ahead of the clock");
  options.authority.add_options(command);
}

void add_sign_image_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("sign", "Sign an image");
  auto& options = bind_action(command, run_sign_image);
  command.add_option("image", options.image_file, "The raw image")->required();
  command.add_option("--board", options.board, "The board that may run it")
      ->type_name("NAME")
      ->required();
  command.add_option("--version", options.version, "Its name in every status")
      ->type_name("NAME")
      ->required();
  command.add_option("--trial", options.trial_s, "How long each boot has to confirm the image")
      ->type_name("SECONDS")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(1, UINT16_MAX))
      ->capture_default_str();
  add_signing_options(command, options);
}

void add_activate_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "activate", "Sign the order to start an image; it replaces the previous activation");
  auto& options = bind_action(command, run_activate_image);
  command.add_option("image", options.image_file, "The file from `firmware sign`")->required();
  const auto add_selection = [&](const char* name, std::vector<std::string>& values,
                                 const char* description) {
    return command.add_option(name, values, description)
        ->type_name("NAME")
        ->allow_extra_args(false);
  };
  CLI::Option* device = add_selection("--device", options.devices, "An id or a site name");
  CLI::Option* block = add_selection("--block", options.blocks, "The controllers of this block");
  CLI::Option* pump = add_selection("--pump", options.pumps, "The controllers of this pump");
  command.add_flag("--all", options.selects_all, "The whole farm")->excludes(device, block, pump);
  add_signing_options(command, options);
}

}  // namespace

void add_firmware_signing_commands(CLI::App& parent) {
  add_sign_image_command(parent);
  add_activate_command(parent);
  CLI::App& cancel = *parent.add_subcommand(
      "cancel", "Sign the order to drop the staged image; nodes that run it keep it");
  add_signing_options(cancel, bind_action(cancel, run_cancel_image));
}

}  // namespace fieldmesh

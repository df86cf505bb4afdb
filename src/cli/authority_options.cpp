#include "cli/authority_options.h"

#include <iostream>

#include "authority/passphrase.h"
#include "authority/site_records.h"
#include "cli/terminal.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kMaxPassphraseFileBytes = 4096;
constexpr std::string_view kEncodingAdvice =
    "starts with a byte order mark; save it as UTF-8 without one";

bool has_byte_order_mark(std::string_view text) {
  return text.starts_with("\xEF\xBB\xBF") || text.starts_with("\xFF\xFE") ||
         text.starts_with("\xFE\xFF");
}

}  // namespace

Result<> check_state_current(const AuthorityState& state) {
  if (!state.is_restored) return {};
  return make_input_error(
      "this authority was restored from a backup, which may lack later devices, replacements and "
      "moves; first {}. `revoke --id` and `rotate` work meanwhile",
      kRecoveryAdvice);
}

Result<NodeId> resolve_current_device(const AuthorityState& state, const SiteRegistry& registry,
                                      const DeviceSelector& selector, bool allow_unknown_id) {
  Result<NodeId> id = resolve_selector(registry, selector, allow_unknown_id);
  const bool is_name = selector.kind == DeviceSelector::Kind::kSiteName ||
                       !parse_node_id(selector.text) || (id && *id != parse_node_id(selector.text));
  if (!is_name) return id;
  FIELDMESH_TRY(check_state_current(state));
  if (!id || !state.recovered_revoked_ids.contains(*id) ||
      !state.ledger.get_revoked_ids().contains(*id)) {
    return id;
  }
  return make_input_error(
      "the last known device at site {:?}, id {}, was revoked before this authority was recovered, "
      "and another may have replaced it; select the device with --id",
      selector.text, *id);
}

void detect_outdated_state(const std::filesystem::path& site_list_path, AuthorityState& state) {
  if (state.is_restored || !is_newer_site_list(site_list_path, state)) return;
  std::cerr << fmt::format("Note: {} is newer than this authority, so the authority is a copy.\n",
                           site_list_path.lexically_normal().native());
  state.is_restored = true;
}

void AuthorityOptions::add_directory_option(CLI::App& command) {
  command.add_option("--authority", directory, "The authority's directory")
      ->type_name("DIR")
      ->envname("FIELDMESH_AUTHORITY")
      ->capture_default_str();
}

void AuthorityOptions::add_options(CLI::App& command) {
  add_directory_option(command);
  passphrase_source.add_option(command);
}

std::filesystem::path AuthorityOptions::get_site_list_path(const AuthorityState& state) const {
  return std::filesystem::path(directory) / state.site_list_path;
}

Result<AuthorityStore> AuthorityOptions::open_store() const {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, AuthorityStore::open_directory(directory));
  AuthorityState& state = store.get_state();
  detect_outdated_state(get_site_list_path(state), state);
  return store;
}

Result<AuthorityStore> AuthorityOptions::open_current_store() const {
  FIELDMESH_TRY_ASSIGN(AuthorityStore store, open_store());
  FIELDMESH_TRY(check_state_current(store.get_state()));
  return store;
}

void PassphraseSource::add_option(CLI::App& command) {
  command
      .add_option(
          option_name, path,
          fmt::format("Use this file's first line instead of {} or a prompt", variable_name))
      ->type_name("FILE");
}

Result<std::string> PassphraseSource::read_passphrase(PassphraseUse use) const {
  if (!path.empty()) {
    FIELDMESH_TRY_ASSIGN(const auto text, read_file(path, kMaxPassphraseFileBytes));
    // The passphrase of an existing authority may include the mark.
    if (use == PassphraseUse::kCreate && has_byte_order_mark(text))
      return make_input_error("the passphrase file {}", kEncodingAdvice);
    return text.substr(0, text.find_first_of("\r\n"));
  }
  if (const char* const value = std::getenv(variable_name)) return value;
  if (!is_interactive()) {
    return make_input_error(
        "a passphrase is required, but stdin is not a terminal; pass {} or set {}", option_name,
        variable_name);
  }
  if (use == PassphraseUse::kUnlock) {
    std::string prompt = fmt::format("{}: ", prompt_name);
    prompt[0] = static_cast<char>(std::toupper(prompt[0]));
    return read_hidden_line(prompt);
  }

  FIELDMESH_TRY_ASSIGN(std::string passphrase,
                       read_hidden_line(fmt::format("New {}: ", prompt_name)));
  FIELDMESH_TRY_ASSIGN(const std::string repeated, read_hidden_line("Repeat the passphrase: "));
  if (passphrase != repeated) return make_input_error("the two passphrases differ");
  return passphrase;
}

Result<Authority> AuthorityOptions::unlock_state(AuthorityState& state) const {
  FIELDMESH_TRY_ASSIGN(const std::string passphrase,
                       passphrase_source.read_passphrase(PassphraseUse::kUnlock));
  if (state.unverified && !state.unverified->mac) {
    std::cerr << fmt::format(
        "Note: an authority file of version 1 is not authenticated. Check that its revoked ids are "
        "yours: [{}]. `fieldmesh authority withdraw` removes one.\n",
        fmt::join(state.ledger.get_revoked_ids(), ", "));
  }
  Result<Authority> authority = unlock_authority(state, passphrase);
  if (!authority && has_byte_order_mark(passphrase)) {
    authority.error().message += fmt::format(". The passphrase {}", kEncodingAdvice);
  } else if (!authority && !normalize_passphrase(passphrase)) {
    authority.error().message += ". The passphrase is not valid UTF-8";
  }
  return authority;
}

}  // namespace fieldmesh

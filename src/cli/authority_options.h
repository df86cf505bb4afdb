// The options that locate and unlock the authority.
#pragma once

#include "authority/authority_store.h"
#include "authority/device_selector.h"
#include "cli/command.h"

namespace fieldmesh {

enum class PassphraseUse { kUnlock, kCreate };

/// Where a command looks for a passphrase, in this order, before it prompts.
struct PassphraseSource {
  const char* option_name = "--passphrase-file";
  const char* variable_name = "FIELDMESH_PASSPHRASE";
  const char* prompt_name = "passphrase";
  std::string path;

  void add_option(CLI::App& command);
  [[nodiscard]] Result<std::string> read_passphrase(PassphraseUse use) const;
};

inline PassphraseSource make_duty_passphrase_source() {
  return {"--duty-passphrase-file", "FIELDMESH_DUTY_PASSPHRASE", "passphrase of the duty key"};
}

inline constexpr std::string_view kRecoveryAdvice =
    "run `fieldmesh authority recover --sites FILE --orders FILE` with the newest sites.json of a "
    "pump and the output of `fieldmesh orders`";

/// Fails if `state` comes from a backup and may lack later changes.
[[nodiscard]] Result<> check_state_current(const AuthorityState& state);

/// As resolve_selector(), but refuses a site name if another device may have taken over that site
/// without the knowledge of `state`. An id keeps its meaning.
[[nodiscard]] Result<NodeId> resolve_current_device(const AuthorityState& state,
                                                    const SiteRegistry& registry,
                                                    const DeviceSelector& selector,
                                                    bool allow_unknown_id = false);

/// Marks `state` as restored if the site list at `site_list_path` is newer.
void detect_outdated_state(const std::filesystem::path& site_list_path, AuthorityState& state);

struct AuthorityOptions {
  std::string directory = "authority";
  PassphraseSource passphrase_source;

  void add_directory_option(CLI::App& command);
  /// Adds --authority and --passphrase-file.
  void add_options(CLI::App& command);
  /// Where the authority of `state` has last written its site list.
  std::filesystem::path get_site_list_path(const AuthorityState& state) const;

  [[nodiscard]] Result<AuthorityStore> open_store() const;
  /// As open_store(), for a command that depends on the farm's present devices and moves.
  [[nodiscard]] Result<AuthorityStore> open_current_store() const;
  [[nodiscard]] Result<Authority> unlock_state(AuthorityState& state) const;
};

}  // namespace fieldmesh

// The options that locate and unlock the authority.
#pragma once

#include "authority/authority_store.h"
#include "cli/command.h"

namespace fieldmesh {

enum class PassphraseUse { kUnlock, kCreate };

struct AuthorityOptions {
  std::string directory = "authority";
  std::string passphrase_file;

  void add_directory_option(CLI::App& command);
  /// Adds --authority and --passphrase-file.
  void add_options(CLI::App& command);

  [[nodiscard]] Result<AuthorityStore> open_store() const;
  /// Uses the first of --passphrase-file, FIELDMESH_PASSPHRASE and the terminal.
  [[nodiscard]] Result<std::string> read_passphrase(PassphraseUse use) const;
  [[nodiscard]] Result<Authority> unlock_state(AuthorityState& state) const;
};

}  // namespace fieldmesh

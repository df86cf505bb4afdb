#include "authority_commands/command_runner.h"

#include <sodium.h>

#include <iostream>
#include <sstream>

#include "cli/commands.h"

/// Replaces libsodium's Argon2id, which would take most of each command's time.
// NOLINTBEGIN(google-runtime-int,readability-inconsistent-declaration-parameter-name)
extern "C" int crypto_pwhash(unsigned char* const key, unsigned long long key_size,
                             const char* const passphrase, unsigned long long passphrase_size,
                             const unsigned char* const salt, unsigned long long /*pass_count*/,
                             size_t /*memory_bytes*/, int /*algorithm*/) {
  return crypto_generichash(key, key_size, reinterpret_cast<const unsigned char*>(passphrase),
                            passphrase_size, salt, crypto_pwhash_SALTBYTES);
}
// NOLINTEND(google-runtime-int,readability-inconsistent-declaration-parameter-name)

namespace fieldmesh::test {
namespace {

void add_commands(CLI::App& app) {
  add_authority_commands(app);
  add_provisioning_commands(app);
  add_order_commands(app);
}

}  // namespace

CommandResult run_authority_command(const std::string& command) {
  for (const char* name : {"FIELDMESH_PASSPHRASE", "FIELDMESH_DUTY_PASSPHRASE"})
    ::setenv(name, "test passphrase", /*replace=*/1);  // NOLINT(concurrency-mt-unsafe)
  std::istringstream text("fieldmesh " + command + " --json");
  std::vector<std::string> words{std::istream_iterator<std::string>(text), {}};
  std::vector<char*> arguments;
  arguments.reserve(words.size());
  for (std::string& word : words) arguments.push_back(word.data());

  const std::ostringstream output;
  const std::ostringstream errors;
  std::streambuf* const standard_output = std::cout.rdbuf(output.rdbuf());
  std::streambuf* const standard_error = std::cerr.rdbuf(errors.rdbuf());
  const int exit_code = run_command_line("fieldmesh", "", add_commands,
                                         static_cast<int>(arguments.size()), arguments.data());
  std::cout.rdbuf(standard_output);
  std::cerr.rdbuf(standard_error);
  if (output.str().empty()) return {exit_code, {{"error", errors.str()}}, errors.str()};
  return {exit_code, nlohmann::ordered_json::parse(output.str()), errors.str()};
}

}  // namespace fieldmesh::test

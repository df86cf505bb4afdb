// The file of a duty key: its secret under a passphrase, its delegation, and what it has signed.
#pragma once

#include "authority/duty_key.h"
#include "authority/sealed_secret.h"
#include "host/file.h"

namespace fieldmesh {

struct DutyKeyFile {
  RootPublicKey root_key{};
  SealedSecret sealed_secret{};
  DutyRecord record;
  /// The orders that have added an id.
  std::size_t order_count = 0;
};

[[nodiscard]] Result<SealedSecret> seal_duty_secret(const DutySecret& secret,
                                                    std::string_view passphrase, Entropy& entropy);
[[nodiscard]] Result<DutyKey> unlock_duty_key(const DutyKeyFile& file, std::string_view passphrase);

/// Adds an order for `ids` to `file`. Changes nothing if nodes would refuse that order.
[[nodiscard]] Result<> record_duty_revocation(DutyKeyFile& file, const NodeIdSet& ids);

/// Errors name `path`, from which `text` was read.
[[nodiscard]] Result<DutyKeyFile> parse_duty_key_file(std::string text,
                                                      const std::filesystem::path& path);
/// Fails while another process has the lock. Take it before loading a file that will be saved.
[[nodiscard]] Result<FileDescriptor> lock_duty_key_file(const std::filesystem::path& path);
[[nodiscard]] Result<DutyKeyFile> load_duty_key_file(const std::filesystem::path& path);
[[nodiscard]] Result<> save_duty_key_file(const std::filesystem::path& path,
                                          const DutyKeyFile& file, bool may_overwrite);

}  // namespace fieldmesh

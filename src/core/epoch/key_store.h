// The durable copy of the current epoch key, in kKeyRegion.
#pragma once

#include <optional>

#include "core/base/types.h"
#include "core/platform/flash.h"

namespace fieldmesh {

struct StoredKey {
  Epoch epoch{};
  StateDigest state_digest{};
  SymmetricKey key;
};

class KeyStore {
 public:
  explicit KeyStore(Flash& flash);

  /// Returns the key that was saved last, and never an earlier one.
  std::optional<StoredKey> load_key() const;
  /// Makes `key` durable, then overwrites its predecessor. Returns false on an I/O error.
  [[nodiscard]] bool save_key(const StoredKey& key);
  /// As RevocationLog::step_maintenance().
  bool step_maintenance();
};

}  // namespace fieldmesh

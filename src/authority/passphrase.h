// Makes a passphrase the same bytes, whether it is typed or comes from a file or the environment.
#pragma once

#include <optional>
#include <string>

#include "host/result.h"

namespace fieldmesh {

/// Returns `passphrase` in Unicode's form NFKC, or nullopt if it is not valid UTF-8.
[[nodiscard]] std::optional<std::string> normalize_passphrase(std::string_view passphrase);

/// As normalize_passphrase(), but refuses one that is short or that no keyboard would reproduce.
[[nodiscard]] Result<std::string> normalize_new_passphrase(std::string_view passphrase);

}  // namespace fieldmesh

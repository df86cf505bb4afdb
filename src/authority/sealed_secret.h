// Passphrase protection of the root secret: Argon2id and XSalsa20-Poly1305.
#pragma once

#include "authority/authority.h"

namespace fieldmesh {

/// Salt 16, nonce 24, tag 16, ciphertext 32.
using SealedSecret = Bytes<88>;

[[nodiscard]] Result<SealedSecret> seal_secret(const RootSecret& secret,
                                               std::string_view passphrase, Entropy& entropy);
[[nodiscard]] Result<RootSecret> open_secret(const SealedSecret& sealed,
                                             std::string_view passphrase);

}  // namespace fieldmesh

// Nodes revoke ids, not keys, so a key that is certified under two ids outlives its revocation.
#pragma once

#include "authority/authority_store.h"

namespace fieldmesh {

/// Returns an error if an unrevoked device has the key of any other past or present device.
[[nodiscard]] Result<> check_key_reuse(const Authority& authority, const AuthorityState& state);

/// Adds to `state.retired_keys` the keys in the enrollment files of replaced devices in
/// `identity_directory`. An authority file of version 1 did not keep them.
void recover_retired_keys(const std::filesystem::path& identity_directory, AuthorityState& state);

}  // namespace fieldmesh

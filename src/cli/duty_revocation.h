// The part of `fieldmesh revoke --duty-key` that differs from a revocation with the root key.
#pragma once

#include "authority/duty_key_file.h"
#include "cli/authority_options.h"

namespace fieldmesh {

struct DutyRevocation {
  std::string key_file;
  PassphraseSource passphrase_source;
  std::string order_file;
  bool is_dry_run = false;
  bool is_confirmed = false;
  /// Empty without a site list.
  std::string site_list_file;
  /// Those that the site list has as revoked.
  NodeIdSet revoked_ids;
};

/// Previews, confirms, signs and prints the duty order for `ids`. `registry` may be empty.
[[nodiscard]] Result<> issue_duty_order(const DutyRevocation& options, DutyKeyFile file,
                                        const SiteRegistry& registry, const NodeIdSet& ids,
                                        Output& output);

}  // namespace fieldmesh

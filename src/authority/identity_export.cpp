#include "authority/identity_export.h"

#include "authority/site_records.h"
#include "host/credential.h"
#include "host/file.h"
#include "host/identity_file.h"

namespace fieldmesh {
namespace {

namespace fs = std::filesystem;

Result<bool> is_write_needed(const fs::path& path, const Identity& identity) {
  if (std::error_code error; !fs::exists(path, error)) return true;
  FIELDMESH_TRY_ASSIGN(const std::string text, read_file(path, kMaxCredentialFileBytes));
  if (text == format_identity(identity)) return false;
  // Power loss before the final sync can leave a file empty or zero-filled.
  if (text.find_first_not_of('\0') == text.npos) return true;

  const Result<Identity> existing = parse_credential(text).and_then(
      [](const Credential& credential) { return parse_identity(credential.payload); });
  if (existing && existing->certificate == identity.certificate) return true;
  return make_input_error(
      "{} exists and is not this network's identity of id {}; choose another --output",
      path.native(), identity.get_id());
}

}  // namespace

std::string get_identity_file_name(const Identity& identity) {
  return fmt::format("{}.{}", identity.get_id(),
                     has_private_key(identity) ? "identity" : "enrollment");
}

Result<std::vector<Identity>> prepare_identities(const fs::path& directory,
                                                 const Authority& authority,
                                                 const SiteRegistry& registry,
                                                 std::span<const NodeId> ids,
                                                 const ProgressCallback& report_progress) {
  std::vector<Identity> identities;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    Identity identity = authority.derive_identity(*registry.find_site(ids[index]));
    if (const Site* const pump = registry.find_site(identity.pump_id))
      identity.standbys = to_standbys(pump->standby_ids);
    const fs::path path = directory / get_identity_file_name(identity);
    FIELDMESH_TRY_ASSIGN(const bool is_needed, is_write_needed(path, identity));
    if (is_needed) identities.push_back(identity);
    report_progress(index + 1, ids.size());
  }
  return identities;
}

Result<> export_identities(const fs::path& directory, std::span<const Identity> identities,
                           const AuthorityState& state, const ProgressCallback& report_progress) {
  for (std::size_t index = 0; index < identities.size(); ++index) {
    const Identity& identity = identities[index];
    FIELDMESH_TRY(write_file_atomically(directory / get_identity_file_name(identity),
                                        format_identity(identity),
                                        {.mode = kSecretFileMode, .sync = false}));
    report_progress(index + 1, identities.size());
  }
  // Even without a write: an interrupted run may have left files that are not durable.
  FIELDMESH_TRY(sync_file_system(directory));
  return save_site_records(directory / kSiteListFileName, state);
}

}  // namespace fieldmesh

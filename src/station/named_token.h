// Tokens that name their holder, and may be limited to blocks. See docs/station-api.md.
#pragma once

#include <filesystem>

#include "pump/pump_store.h"
#include "station/command_parser.h"
#include "station/site_index.h"

namespace fieldmesh::station {

/// A named token is derived from a salt and the station's own token, so no file holds it, and
/// replacing the station's token revokes it. `base_path` is that token's file.
class NamedTokens {
 public:
  explicit NamedTokens(std::filesystem::path base_path) : base_path_(std::move(base_path)) {}

  /// Returns the token. Throws if the name is invalid or in use.
  std::string create_token(const TokenHolder& holder, std::string_view base_token) const;
  /// Throws `not_found`.
  void revoke_token(const std::string& name) const;
  /// Omits those of an earlier `base_token`.
  std::vector<TokenHolder> list_holders(std::string_view base_token) const;
  std::optional<TokenHolder> find_holder(std::string_view candidate,
                                         std::string_view base_token) const;

 private:
  /// Returns null unless `name` has a valid token.
  Json load_record(const std::string& name, std::string_view base_token) const;
  std::filesystem::path get_record_path(const std::string& name) const;

  std::filesystem::path base_path_;
};

/// Throws `forbidden` unless the command's holder may send it.
void check_token_scope(const StationCommand& command, const SiteIndex& sites);
/// Names the holder as the requester, and in the request id, so that each holder has its own ids.
void add_holder_name(const TokenHolder& holder, Json& request);
/// Returns "token NAME", "program NAME" or "operator" for a valve command.
std::string describe_requester(const Command& command);

}  // namespace fieldmesh::station

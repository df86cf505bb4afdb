#include "station/named_token.h"

#include <sodium.h>

#include "crypto/host_crypto.h"
#include "host/file.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kMaxTokenNameLength = 32;
/// With the name, it fits the 119 bytes of a group's request id.
constexpr std::size_t kMaxHolderRequestIdBytes = 80;
/// The ASCII record separator. The unit separator follows it in a group's request ids.
constexpr char kHolderSeparator = '\x1e';

bool is_valid_token_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxTokenNameLength &&
         name.find_first_not_of(
             "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-") ==
             std::string_view::npos;
}

std::string generate_random_text() {
  return encode_hex(SystemEntropy().generate_array<Bytes<16>>());
}

std::string derive_token_text(std::string_view label, std::string_view base_token,
                              std::string_view salt) {
  const std::string input = fmt::format("fieldmesh/1/{}/{}/{}", label, salt, base_token);
  Bytes<16> digest{};
  crypto_generichash(digest.data(), digest.size(), to_bytes(input).data(), input.size(), nullptr,
                     0);
  return encode_hex(digest);
}

std::string format_named_token(const std::string& name, std::string_view base_token,
                               std::string_view salt) {
  return fmt::format("{}.{}", name, derive_token_text("named-token", base_token, salt));
}

/// Ties a record to the base token. From version 2 on it also covers the blocks, so damage cannot
/// change a token's scope.
std::string compute_record_check(const Json& record, std::string_view base_token) {
  std::string input = record.at("salt");
  if (record.at("version") != 1) input += serialize_json(record.at("blocks"));
  return derive_token_text("token-check", base_token, input);
}

}  // namespace

std::string NamedTokens::create_token(const TokenHolder& holder,
                                      std::string_view base_token) const {
  if (!is_valid_token_name(holder.name))
    throw ServiceError(kBadRequest, "a token's name must have 1 to {} letters, digits, - or _",
                       kMaxTokenNameLength);
  if (!load_record(holder.name, base_token).is_null())
    throw ServiceError(kBadRequest, "the token {} exists; revoke it first", holder.name);
  const std::string salt = generate_random_text();
  Json record{{"version", 2}, {"salt", salt}, {"blocks", holder.blocks}};
  record["check"] = compute_record_check(record, base_token);
  unwrap_result(write_file_atomically(get_record_path(holder.name), serialize_json(record),
                                      {.mode = kSecretFileMode}));
  adopt_directory_owner(get_record_path(holder.name));
  return format_named_token(holder.name, base_token, salt);
}

void NamedTokens::revoke_token(const std::string& name) const {
  if (!is_valid_token_name(name) || !std::filesystem::remove(get_record_path(name)))
    throw ServiceError("not_found", "there is no token {:?}", name);
  unwrap_result(sync_directory(base_path_.parent_path()));
}

std::vector<TokenHolder> NamedTokens::list_holders(std::string_view base_token) const {
  const std::string prefix = get_record_path("").filename();
  std::vector<TokenHolder> holders;
  for (const auto& entry : std::filesystem::directory_iterator(base_path_.parent_path())) {
    const std::string file_name = entry.path().filename();
    if (!file_name.starts_with(prefix)) continue;
    const std::string name = file_name.substr(prefix.size());
    if (const Json record = load_record(name, base_token); !record.is_null())
      holders.push_back({name, record.at("blocks")});
  }
  std::ranges::sort(holders, {}, &TokenHolder::name);
  return holders;
}

std::optional<TokenHolder> NamedTokens::find_holder(std::string_view candidate,
                                                    std::string_view base_token) const {
  const std::string name(candidate.substr(0, candidate.find('.')));
  const Json record = load_record(name, base_token);
  if (record.is_null()) return std::nullopt;
  const std::string token =
      format_named_token(name, base_token, record.at("salt").get<std::string>());
  if (!is_equal_constant_time(to_bytes(candidate), to_bytes(token))) return std::nullopt;
  return TokenHolder{name, record.at("blocks")};
}

Json NamedTokens::load_record(const std::string& name, std::string_view base_token) const {
  if (!is_valid_token_name(name)) return nullptr;
  Json record = Json::parse(read_file(get_record_path(name)).value_or(""), nullptr,
                            /*allow_exceptions=*/false);
  if (!record.is_object() || !record["version"].is_number_integer()) return nullptr;
  const std::int64_t version = record["version"];
  const bool is_valid = (version == 1 || version == 2) && record["salt"].is_string() &&
                        record["blocks"].is_array() &&
                        record["check"] == compute_record_check(record, base_token);
  return is_valid ? record : Json();
}

std::filesystem::path NamedTokens::get_record_path(const std::string& name) const {
  return fmt::format("{}-{}", base_path_.native(), name);
}

void check_token_scope(const StationCommand& command, const SiteIndex& sites) {
  const std::vector<std::string>& blocks = command.holder.blocks;
  if (blocks.empty()) return;
  const auto is_in_scope = [&blocks](const Site* site) {
    return site != nullptr && !site->block.empty() &&
           std::ranges::count(blocks, fold_block_name(site->block),
                              [](const std::string& block) { return fold_block_name(block); }) > 0;
  };
  bool is_allowed = false;
  if (command.controller) {
    is_allowed =
        command.request.at("method") != "send" && is_in_scope(sites.find_site(*command.controller));
  } else if (command.block) {
    const auto members = client::select_group_sites(command.block, sites.get_sites());
    is_allowed = members && std::ranges::all_of(*members, is_in_scope);
  }
  if (is_allowed) return;
  throw ServiceError("forbidden", "the token {} can only operate the valves of {}",
                     command.holder.name, fmt::join(blocks, ", "));
}

void add_holder_name(const TokenHolder& holder, Json& request) {
  if (holder.name.empty() || request.at("method") == "valve_status") return;
  const std::string id = request.value("request_id", generate_random_text());
  if (id.empty() || id.size() > kMaxHolderRequestIdBytes)
    throw ServiceError(kBadRequest, "with a named token, id must have 1 to {} bytes",
                       kMaxHolderRequestIdBytes);
  request["request_id"] = id + kHolderSeparator + holder.name;
  if (request.at("method") != "send") request["requester"] = "token " + holder.name;
}

std::string describe_requester(const Command& command) {
  if (!command.requester.empty()) return command.requester;
  // Version 0.4.0 has stored the requester only as a part of the request id.
  std::string_view request_id = command.request_id;
  if (const std::size_t index = request_id.rfind(kHolderSeparator);
      index != std::string_view::npos) {
    const std::string_view rest = request_id.substr(index + 1);
    return fmt::format("token {}", rest.substr(0, rest.find('\x1f')));
  }
  constexpr std::string_view kProgramPrefix = "program/";
  if (!request_id.starts_with(kProgramPrefix)) return "operator";
  request_id.remove_prefix(kProgramPrefix.size());
  return fmt::format("program {}", request_id.substr(0, request_id.find('/')));
}

}  // namespace fieldmesh::station

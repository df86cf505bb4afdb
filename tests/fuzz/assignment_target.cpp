// An assignment table of arbitrary words in a correctly signed order, as a faulty authority could
// issue it.
#include <sodium.h>

#include <nlohmann/json.hpp>

#include "core/epoch/revocation_log.h"
#include "core/epoch/standbys.h"
#include "core/wire/codec.h"
#include "crypto/host_crypto.h"
#include "flash/memory_flash.h"
#include "fuzz/fuzz_target.h"
#include "host/standby_map.h"

namespace fieldmesh::fuzz {
namespace {

struct FixedSigner final : RootSigner {
  FixedSigner() {
    crypto_sign_seed_keypair(root_key.data(), signing_key.data(), Bytes<32>{}.data());
  }
  Signature sign_message(ByteView message) const override {
    Signature signature;
    crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(),
                         signing_key.data());
    return signature;
  }

  RootPublicKey root_key;
  Secret<64> signing_key;
};

/// Calls `check` with the words of `input`, and a log that has restarted with them as its table.
void load_fuzzed_table(ByteView input, auto check) {
  std::vector<std::uint32_t> words;
  for (Reader reader(input);
       reader.get_remaining_size() >= kRevokedIdBytes && words.size() < OrderLayout::kMaxWordCount;)
    words.push_back(reader.read_u24());
  HostCrypto crypto;
  const FixedSigner signer;
  const OrderContents contents{.table_version = 1, .table_words = words};
  ByteVector order(contents.get_layout().get_total_size());
  encode_order(crypto, signer, contents, order);

  MemoryFlash flash;
  struct : Observer {
  } observer;
  check_property(
      RevocationLog(flash, crypto, signer.root_key, observer).add_order(order).has_value(),
      "a signed order is refused");
  check(words, RevocationLog(flash, crypto, signer.root_key, observer));
}

void check_assignments(const std::vector<std::uint32_t>& words, const RevocationLog& log) {
  const AssignmentMap table = read_assignments(log.find_assignment_order().value());
  const bool is_canonical = encode_table_words(table) == words;
  for (const auto& [id, pump_id] : table) {
    check_property(
        log.resolve_pump(id, kNoNode) == resolve_pump(table, id, kNoNode) || !is_canonical,
        "a controller and a host resolve different pumps");
  }
}

void check_standbys(const std::vector<std::uint32_t>& /*words*/, const RevocationLog& log) {
  const StandbyMap table = read_standbys(log.find_assignment_order().value());
  for (const NodeId pump_id : {NodeId{1}, NodeId{2}, NodeId{3}}) {
    Identity identity{.certificate = {.id = NodeId{100}}, .pump_id = pump_id};
    identity.standbys.push_back(NodeId{3});
    const Standbys standbys = resolve_standbys(log, identity);
    for (const NodeId id : standbys) {
      check_property(id != log.resolve_pump(identity.get_id(), pump_id) &&
                         std::ranges::count(standbys, id) == 1,
                     "a standby is the owner, or is listed twice");
    }
  }
  for (const auto& [pump_id, ids] : table)
    check_property(ids.size() <= kMaxStandbyCount, "a pump has too many standbys");
}

void run_assignment_input(ByteView input) { load_fuzzed_table(input, check_assignments); }

/// The input is a table, or else the JSON of an authority file.
void run_standby_input(ByteView input) {
  using Json = nlohmann::ordered_json;
  if (!Json::accept(to_string_view(input))) return load_fuzzed_table(input, check_standbys);
  try {
    const StandbyMap standbys = parse_standbys(Json::parse(to_string_view(input)));
    check_property(parse_standbys(encode_standbys(standbys)) == standbys,
                   "standbys do not survive a round trip");
  } catch (const Json::exception&) {
    return;  // The reader of the authority file reports it.
  }
}

ByteVector encode_fuzzed_table(const AssignmentMap& table, const StandbyMap& standbys) {
  ByteVector bytes;
  for (const std::uint32_t word : encode_table_words(table, standbys))
    std::ranges::copy(encode_integer<kRevokedIdBytes>(word), std::back_inserter(bytes));
  return bytes;
}

Seeds generate_standby_seeds() {
  const StandbyMap standbys{{NodeId{1}, {NodeId{2}, NodeId{3}}}, {NodeId{2}, {}}};
  Seeds seeds;
  seeds.add_bytes(encode_fuzzed_table({{NodeId{2}, NodeId{3}}}, standbys));
  seeds.add_text(encode_standbys(standbys).dump());
  return seeds;
}

/// Tables of one chunk and of several, in which pump 2 is itself moved to pump 3.
Seeds generate_assignment_seeds() {
  Seeds seeds;
  AssignmentMap table{{NodeId{2}, NodeId{3}}};
  for (const std::uint32_t controller_count : {2, 120}) {
    for (std::uint32_t index = 0; index < controller_count; ++index)
      table[NodeId{100 + index}] = NodeId{1 + index % 2};
    seeds.add_bytes(encode_fuzzed_table(table, {}));
  }
  return seeds;
}

}  // namespace

const FuzzTarget kAssignmentTarget{"assignment", run_assignment_input, generate_assignment_seeds};
const FuzzTarget kStandbyTarget{"standby", run_standby_input, generate_standby_seeds};

}  // namespace fieldmesh::fuzz

// The files that an operator supplies.
#include "authority/authority.h"
#include "authority/device_selector.h"
#include "fuzz/fuzz_target.h"
#include "harness/scenario.h"
#include "host/credential.h"
#include "host/file.h"
#include "host/identity_file.h"
#include "host/roster.h"

namespace fieldmesh::fuzz {
namespace {

void run_roster_input(ByteView input) {
  const std::string_view text = to_string_view(input);
  std::ignore = parse_selectors(text, SiteRegistry({}, {}));
  for (const bool require_positions : {false, true}) {
    const Roster roster =
        parse_roster(text, {.require_positions = require_positions}).value_or(Roster{});
    for (const RosterEntry& entry : roster) {
      check_property(std::ranges::count(roster, entry.id, &RosterEntry::id) == 1,
                     "an id is not unique");
      const auto pump = std::ranges::find(roster, entry.pump_id, &RosterEntry::id);
      check_property(
          entry.role == Role::kPump || (pump != roster.end() && pump->role == Role::kPump),
          "a controller has no pump");
      check_property(entry.position || !require_positions, "a required position is missing");
    }
  }
}

Seeds generate_roster_seeds() {
  Seeds seeds;
  const std::string_view plain = "id,role,x_m,y_m,pump_id\n1,pump,0,0,\n2,controller,10.5,-3,1\n";
  seeds.add_text(plain);
  seeds.add_text(
      "\xEF\xBB\xBFTitle\r\nID;Role;Site;Latitude;Longitude;Pump\r\n1;Pump;\"A;\"\"b\"\"\";52,1;-2,"
      "2;\r\n"
      "1.002;Controller;North;52,11;-2,21;\r\n");
  ByteVector& utf16 = seeds.emplace_back(ByteVector{0xFF, 0xFE});
  for (const std::uint8_t byte : to_bytes(plain)) utf16.insert(utf16.end(), {byte, 0});
  return seeds;
}

void run_scenario_input(ByteView input) {
  // The key "roster" names a file to open, and the input must not choose one.
  const std::string_view text = to_string_view(input);
  if (text.find("roster") != text.npos || text.find('\\') != text.npos) return;
  std::ignore = harness::parse_scenario(text);
}

Seeds generate_scenario_seeds() {
  Seeds seeds;
  for (const char* name : {"split_and_heal", "relay_killed", "pump_outage", "synchronized"}) {
    seeds.add_text(
        read_file(fmt::format("{}/scenarios/{}.toml", FIELDMESH_SOURCE_DIR, name)).value());
  }
  return seeds;
}

void run_credential_input(ByteView input) {
  std::ignore = parse_identity(input);
  std::ignore = parse_public_key(to_string_view(input));
  if (const auto credential = parse_credential(to_string_view(input))) {
    const std::string text = format_credential(credential->kind, credential->payload);
    check_property(parse_credential(credential->kind, text) == credential->payload,
                   "a credential does not survive a round trip");
  }
}

Seeds generate_credential_seeds() {
  const Identity identity = Authority({}, {}).derive_identity(
      {.id = NodeId{2}, .role = Role::kController, .pump_id = NodeId{1}});
  Seeds seeds;
  seeds.add_text(format_identity(identity));
  seeds.add_bytes(parse_credential(format_identity(identity)).value().payload);
  seeds.add_text(format_credential(CredentialKind::kPublicKey, identity.certificate.public_key));
  return seeds;
}

}  // namespace

const FuzzTarget kRosterTarget{"roster", run_roster_input, generate_roster_seeds};
const FuzzTarget kScenarioTarget{"scenario", run_scenario_input, generate_scenario_seeds};
const FuzzTarget kCredentialTarget{"credential", run_credential_input, generate_credential_seeds};

}  // namespace fieldmesh::fuzz

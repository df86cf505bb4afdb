// What a stolen pump can send to another: link messages, summaries, tables and statuses.
#include "core/transport/state_confirmation.h"
#include "fuzz/fuzz_target.h"
#include "pump/pump_status.h"
#include "pump/summary_messages.h"

namespace fieldmesh::fuzz {
namespace {

std::size_t count_confirming_ids(ByteView batch) {
  std::size_t count = 0;
  for (ConfirmationReader reader(batch); const auto group = reader.read_group();)
    count += group->ids.size();
  return count;
}

ConfirmationTable make_seed_table() {
  return {{NodeId{3}}, {NodeId{4}}, {NodeId{9}, 1'800'000'000}, {NodeId{70'000}}};
}

void check_table_changes(ByteView changes) {
  const ConfirmationTable base = make_seed_table();
  const auto table = apply_table_changes(base, changes);
  if (!table) return;
  check_property(
      std::ranges::adjacent_find(*table, std::greater_equal{}, &TableEntry::id) == table->end(),
      "the ids of a table do not ascend");
  check_property(table->empty() || table->back().id <= NodeId{kMaxNodeId},
                 "an id exceeds kMaxNodeId");
  check_property(apply_table_changes(base, encode_table_changes(base, *table)) == table,
                 "encode_table_changes() loses a change");
}

void run_summary_input(ByteView input) {
  static const DeviceSigner signer{PrivateKey{}};
  check_table_changes(input);
  if (const auto status = parse_pump_status(input)) {
    check_property(parse_pump_status(encode_pump_status(*status)) == status,
                   "encode_pump_status() loses a field");
  }
  if (const auto summary = parse_summary(NodeId{1}, 1, input)) {
    const auto copy = parse_summary(NodeId{1}, 1, sign_summary(signer, summary->summary).bytes);
    check_property(copy && copy->summary == summary->summary, "sign_summary() loses a field");
  }
  if (input.size() + kTagBytes > kMaxSegmentBytes) return;
  check_round_trip(input, parse_introduction, encode_introduction);
  check_round_trip(input, parse_link_message, encode_link_message);
  Segment source(input);
  Segment target(input);
  const std::size_t id_count = count_confirming_ids(input);
  std::ignore = move_confirmations(source, target);
  check_property(count_confirming_ids(source) + count_confirming_ids(target) == 2 * id_count,
                 "move_confirmations() changes the number of ids");
}

Seeds generate_summary_seeds() {
  const ByteVector changes = encode_table_changes({{NodeId{7}}}, make_seed_table());
  const Summary summary{.evidence = OrderEvidence{.silent_pumps = {{NodeId{2}, 70}}},
                        .table_changes = changes,
                        .confirmed_subset = ConfirmedSubset{.changes = changes},
                        .missing_devices = {{NodeId{5}}},
                        .challenges = {.ids = {NodeId{2}}},
                        .echoes = {{NodeId{2}, 7, -5ms}},
                        .group_echo = GroupEcho{.members = {{NodeId{3}, 0, 2s}}}};
  Seeds seeds;
  seeds.add_bytes(changes);
  seeds.add_bytes(sign_summary(DeviceSigner(PrivateKey{}), summary).bytes);
  PumpStatus status;
  status.host.alarms.emplace().emplace_back("disk_low");
  status.open_valves = make_seed_table();
  status.firmware = {.serial = 7, .counts = {0, 0, 300}};
  seeds.add_bytes(encode_pump_status(status));
  seeds.add_bytes(encode_introduction({.certificate = {.id = NodeId{1}, .role = Role::kPump}}));
  seeds.add_bytes(start_confirmation_batch({}));
  for (const LinkMessage::Body& body : std::vector<LinkMessage::Body>{
           FragmentList{{}, {{NodeId{1}, RecordKind::kStatement}}},
           VersionList{.entries = {{{NodeId{1}}, 2}}}, AttachmentRequest{}, AttachmentChunk{}}) {
    seeds.add_bytes(encode_link_message({1, body}));
  }
  return seeds;
}

}  // namespace

const FuzzTarget kSummaryTarget{"summary", run_summary_input, generate_summary_seeds};

}  // namespace fieldmesh::fuzz

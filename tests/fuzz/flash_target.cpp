// Boots a controller from a flash image whose records have valid checksums and any contents. No
// fault produces such an image, so it may cost messages, but it must not crash or hang the node.
//
// An input is a list of records: page 1, type 1, size 1, payload. Type 0 writes the bare payload.
#include "core/storage/crc32.h"
#include "fuzz/fuzz_target.h"
#include "support/mesh/node_device.h"

namespace fieldmesh::fuzz {
namespace {

constexpr NodeId kControllerId{2};

/// Writes the format of docs/storage.md.
void write_records(ByteView input, MemoryFlash& flash) {
  std::array<std::size_t, kFlashPageCount> page_sizes{};
  for (Reader reader(input); reader.get_remaining_size() > 0;) {
    const std::size_t page_index = reader.read_u8() % kFlashPageCount;
    const std::size_t address = page_index * kFlashPageBytes + page_sizes[page_index];
    const auto header = reader.read_array<Bytes<kRecordHeaderBytes>>();
    const bool is_bare = header[0] == 0;
    ByteBuffer<get_record_bytes(UINT8_MAX)> record;
    if (!is_bare) record.assign(header);
    Writer(record).write_bytes(reader.read_view(header[1]));
    const std::uint32_t checksum = compute_crc32(record, compute_crc32(encode_integer<4>(address)));
    while (record.size() % kFlashWordBytes != 0) record.push_back(0xFF);
    if (!is_bare) Writer(record).write_u32(checksum);
    page_sizes[page_index] += record.size();
    if (record.empty() || page_sizes[page_index] > kFlashPageBytes) continue;
    check_property(flash.write_bytes(address, record) && flash.sync_writes(),
                   "cannot write the image");
  }
}

ByteVector read_records(MemoryFlash& flash) {
  ByteVector records;
  for (std::uint8_t page_index = 0; page_index < kFlashPageCount; ++page_index) {
    Bytes<kFlashPageBytes> page;
    flash.read_bytes(page_index * kFlashPageBytes, page);
    for (ByteView rest = page; !rest.empty() && rest[0] != 0xFF;) {
      const bool is_wiped = rest[0] == 0;
      const Bytes<kRecordHeaderBytes + kFlashWordBytes> wiped_word{0, kFlashWordBytes};
      records.push_back(page_index);
      std::ranges::copy(is_wiped ? wiped_word : rest.first(kRecordHeaderBytes + rest[1]),
                        std::back_inserter(records));
      rest = rest.subspan(is_wiped ? kFlashWordBytes : get_record_bytes(rest[1]));
    }
  }
  return records;
}

/// Makes the controller read and append every type of record, and returns its flash.
MemoryFlash run_controller(ByteView records, NodeId revoked_id) {
  test::TestMesh mesh;
  auto& pump = mesh.add_device<test::NodeDevice>(test::kMeshPumpId);
  auto& controller = mesh.add_device<test::NodeDevice>(kControllerId, {pump.id});
  controller.flash = {};
  write_records(records, controller.flash);
  controller.restart_node();

  Node& node = controller.get_node();
  for (InboxCursor cursor{}; const auto message = node.read_inbox(cursor);) {
    check_property(message->cursor > cursor, "the inbox cursor does not advance");
    cursor = message->cursor;
  }
  if (const auto id = node.send_message(pump.id, to_bytes("reading"))) {
    node.get_message_state(pump.id, *id);
  }
  if (node.submit_order(mesh.sign_revocation(revoked_id))) {
    check_property(controller.get_revocation_log().is_revoked(revoked_id),
                   "an accepted order has no effect");
  }
  std::vector<NodeId> ids;
  while (ids.size() < 40) ids.push_back(static_cast<NodeId>(100 + ids.size()));
  std::ignore = node.submit_order(mesh.authority.sign_revocation(ids).value().bytes);
  pump.get_pump().stage_valve_command(kControllerId, {ValveAction::kOpen, 1s, 60s}).value();
  mesh.run_for(8s);
  return controller.flash;
}

void run_flash_input(ByteView input) { run_controller(input, NodeId{9}); }

Seeds generate_flash_seeds() {
  MemoryFlash flash = run_controller({}, NodeId{8});
  return {{read_records(flash)}};
}

}  // namespace

const FuzzTarget kFlashTarget{"flash", run_flash_input, generate_flash_seeds};

}  // namespace fieldmesh::fuzz

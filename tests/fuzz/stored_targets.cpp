// Files and records that an earlier run or release has written, and that may be corrupt.
#include <sys/mman.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "authority/authority.h"
#include "authority/duty_key_file.h"
#include "fuzz/fuzz_target.h"
#include "host/signed_update.h"
#include "pump_store/legacy_record.h"

namespace fieldmesh::fuzz {
namespace {

/// Returns the path of a file in memory with `contents`. It is valid until the next call.
std::filesystem::path write_memory_file(ByteView contents) {
  static const FileDescriptor kFile(memfd_create("fuzz_input", MFD_CLOEXEC));
  check_property(
      ftruncate(kFile.get(), 0) == 0 &&
          pwrite(kFile.get(), contents.data(), contents.size(), 0) == std::ssize(contents),
      "cannot write the input to a file");
  return fmt::format("/proc/self/fd/{}", kFile.get());
}

void run_signed_file_input(ByteView input) {
  const std::filesystem::path path = write_memory_file(input);
  if (const auto update = read_update_file(path)) {
    check_property(encode_update_file(*update) == to_string_view(input),
                   "an update has two encodings");
  }
  if (auto file = load_duty_key_file(path)) {
    std::ignore = record_duty_revocation(*file, {NodeId{2}, NodeId{3}});
    const auto json = encode_duty_record(file->record);
    check_property(encode_duty_record(parse_duty_record(json)) == json,
                   "a duty record does not survive a round trip");
  }
}

Seeds generate_signed_file_seeds() {
  Seeds seeds;
  seeds.add_text(encode_update_file(Authority({}, {}).sign_update(
      {.kind = UpdateKind::kImage, .serial = 1}, ByteVector(300, 7))));
  DutyKeyFile file;
  file.record.state.add_delegation(1, {.id_limit = 3, .last_id = NodeId{9}});
  file.record.add_ids({NodeId{5}});
  seeds.add_text(nlohmann::ordered_json{
      {"format", "fieldmesh-duty-key"},
      {"version", 1},
      {"root_key", encode_hex(file.root_key)},
      {"sealed_secret", encode_hex(file.sealed_secret)},
      {"delegation", encode_duty_record(file.record)},
      {"order_count",
       1}}.dump());
  check_property(load_duty_key_file(write_memory_file(seeds.back())).has_value(),
                 "the seed is no duty key file");
  return seeds;
}

void run_record_input(ByteView input) {
  const auto parse_record = [](ByteView bytes) -> std::optional<ControllerRecord> {
    ControllerRow row = encode_controller_row(NodeId{2}, {});
    row.bytes.assign(bytes.begin(), bytes.end());
    try {
      return parse_controller_row(row);
    } catch (const std::runtime_error&) {
      return std::nullopt;
    }
  };
  const auto encode_record = [](const ControllerRecord& record) {
    return encode_controller_row(NodeId{2}, record).bytes;
  };
  check_round_trip(input, parse_record, encode_record);
  if (const auto legacy = parse_legacy_record(input)) {
    check_property(parse_record(encode_record(legacy->record)).has_value(),
                   "a migrated record does not parse");
  }
}

/// The present record, and for each earlier version the shortest valid one.
Seeds generate_record_seeds() {
  constexpr std::size_t kMaxEmptyRecordBytes = 512;
  Seeds seeds;
  seeds.add_bytes(encode_controller_row(NodeId{2}, {}).bytes);
  for (std::uint8_t version = 1; version <= 7; ++version) {
    ByteVector& seed = seeds.emplace_back(ByteVector{version});
    while (!parse_legacy_record(seed)) {
      check_property(seed.size() < kMaxEmptyRecordBytes, "a version has no record of zeros");
      seed.push_back(0);
    }
  }
  return seeds;
}

}  // namespace

const FuzzTarget kSignedFileTarget{"signed_file", run_signed_file_input,
                                   generate_signed_file_seeds};
const FuzzTarget kRecordTarget{"record", run_record_input, generate_record_seeds};

}  // namespace fieldmesh::fuzz

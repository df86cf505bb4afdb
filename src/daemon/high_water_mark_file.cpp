#include "daemon/high_water_mark_file.h"

#include <spdlog/spdlog.h>

#include "core/storage/crc32.h"
#include "core/wire/codec.h"
#include "host/file.h"
#include "host/text.h"

namespace fieldmesh::daemon {
namespace {

std::string encode_high_water_mark(const HighWaterMark& mark) {
  ByteBuffer<20> bytes;
  Writer writer(bytes);
  writer.write_u32(to_underlying(mark.outbox_end))
      .write_u64(to_underlying(mark.last_inbox_cursor))
      .write_u32(mark.ledger_checksum);
  writer.write_u32(compute_crc32(bytes));
  return {bytes.begin(), bytes.end()};
}

}  // namespace

HighWaterMarkFile::HighWaterMarkFile(std::filesystem::path path) : path_(std::move(path)) {
  const Result<std::string> contents = read_file(path_);
  if (!contents) return;
  const ByteVector bytes(contents->begin(), contents->end());
  Reader reader(bytes);
  const HighWaterMark mark{SequenceNumber{reader.read_u32()}, InboxCursor{reader.read_u64()},
                           reader.read_u32()};
  if (*contents == encode_high_water_mark(mark)) {
    mark_ = mark;
  } else {
    spdlog::warn("ignoring {}: its size or checksum does not match", path_.native());
  }
}

void HighWaterMarkFile::save_mark(const HighWaterMark& mark) {
  if (std::exchange(mark_, mark) == mark) return;
  const std::string contents = encode_high_water_mark(mark);
  Result<> result = overwrite_file(path_, contents);
  if (!result) result = write_file_atomically(path_, contents);
  if (!std::exchange(has_failed_, !result) && !result) spdlog::warn("{}", result.error().message);
}

}  // namespace fieldmesh::daemon

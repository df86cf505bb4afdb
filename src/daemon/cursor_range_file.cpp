#include "daemon/cursor_range_file.h"

#include <spdlog/spdlog.h>

#include "core/storage/crc32.h"
#include "host/json_document.h"
#include "host/text.h"
#include "pump_store/reading_cursor.h"
#include "pump_store/system_wall_clock.h"

namespace fieldmesh::daemon {
namespace {

constexpr DocumentFormat kCursorRangeFormat{"fieldmesh-cursor-ranges", 2};
/// Fits in one line of the local socket.
constexpr std::size_t kRangePageSize = 2048;
/// The file can grow by about 100 ranges on a full disk.
constexpr std::size_t kSpareRangeBytes = 4096;

std::uint32_t compute_range_checksum(const client::CursorRanges& ranges) {
  return compute_crc32(to_bytes(client::encode_cursor_ranges(ranges).dump()));
}

client::CursorRanges parse_cursor_ranges(nlohmann::ordered_json& document) {
  client::CursorRanges ranges = client::decode_cursor_ranges(document);
  if (document.at("version") != 1 && document.at("checksum") != compute_range_checksum(ranges))
    throw std::runtime_error("the checksum of the ranges is wrong");
  return ranges;
}

}  // namespace

Json list_cursor_ranges(const client::CursorRanges& ranges, Request& request) {
  const std::size_t begin = std::min<std::size_t>(
      request.take_optional<std::uint64_t>("first").value_or(0), ranges.size());
  request.reject_unknown_fields();
  const auto page =
      std::span(ranges).subspan(begin, std::min(kRangePageSize, ranges.size() - begin));
  Json result = client::encode_cursor_ranges({page.begin(), page.end()});
  if (begin + page.size() < ranges.size()) result["next"] = begin + page.size();
  return result;
}

CursorRangeFile::CursorRangeFile(std::filesystem::path path, InboxCursor initial_cursor)
    : path_(std::move(path)) {
  if (std::error_code error; std::filesystem::exists(path_, error) || error) {
    if (auto ranges = load_document(path_, kCursorRangeFormat, parse_cursor_ranges)) {
      ranges_ = *std::move(ranges);
    } else {
      spdlog::warn("{}", ranges.error().message);
      initial_cursor = {};
    }
  }
  append_cursor_range(ranges_, choose_cursor_range(ranges_, initial_cursor, get_system_time()));
  save_ranges();
}

void CursorRangeFile::retry_save(Instant now) {
  if (!is_save_due_ || now < next_save_at_) return;
  next_save_at_ = now + 1s;
  save_ranges();
}

void CursorRangeFile::save_ranges() {
  client::Json document = create_document(kCursorRangeFormat);
  document.update(client::encode_cursor_ranges(ranges_));
  document["checksum"] = compute_range_checksum(ranges_);
  const std::string text = document.dump() + '\n';
  const Result<> result = write_file_with_spare(path_, text, text.size() + kSpareRangeBytes);
  if (!result && !is_save_due_) spdlog::warn("{}", result.error().message);
  is_save_due_ = !result;
}

}  // namespace fieldmesh::daemon

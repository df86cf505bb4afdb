#include "daemon/cursor_range_file.h"

#include <spdlog/spdlog.h>

#include "host/json_document.h"
#include "station/reading_cursor.h"
#include "station/system_wall_clock.h"

namespace fieldmesh::daemon {
namespace {

constexpr DocumentFormat kCursorRangeFormat{"fieldmesh-cursor-ranges", 1};

client::CursorRanges parse_cursor_ranges(nlohmann::ordered_json& document) {
  return client::decode_cursor_ranges(document);
}

}  // namespace

CursorRangeFile::CursorRangeFile(std::filesystem::path path) : path_(std::move(path)) {
  if (std::error_code error; !std::filesystem::exists(path_, error) && !error) return;
  if (auto ranges = load_document(path_, kCursorRangeFormat, parse_cursor_ranges)) {
    ranges_ = *std::move(ranges);
  } else {
    spdlog::warn("{}", ranges.error().message);
    insert_range(InboxCursor{});
  }
}

void CursorRangeFile::insert_range(InboxCursor last_shared) {
  const std::uint64_t offset = station::choose_cursor_offset(
      ranges_.empty() ? 0 : ranges_.back().offset, last_shared, station::get_system_time());
  std::erase_if(ranges_, [=](const auto& range) { return range.after >= last_shared; });
  ranges_.push_back({last_shared, offset});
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
  const Result<> result = write_file_atomically(path_, document.dump() + '\n');
  if (!result && !is_save_due_) spdlog::warn("{}", result.error().message);
  is_save_due_ = !result;
}

}  // namespace fieldmesh::daemon

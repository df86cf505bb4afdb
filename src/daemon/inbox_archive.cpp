#include "daemon/inbox_archive.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "client/protocol_json.h"
#include "core/storage/crc32.h"
#include "host/file.h"
#include "host/text.h"

namespace fieldmesh::daemon {
namespace {

constexpr std::size_t kSegmentMessageCount = 16;
constexpr std::size_t kMaxSegmentCount = 512;
constexpr int kSegmentVersion = 1;
constexpr Duration kSegmentRetryInterval = 1s;

std::uint32_t compute_json_checksum(const client::Json& json) {
  const std::string text = json.dump();
  return compute_crc32(ByteVector(text.begin(), text.end()));
}

std::string encode_segment(const std::vector<InboxMessage>& messages) {
  client::Json items = client::Json::array();
  for (const InboxMessage& message : messages) items.push_back(client::InboxItem{message});
  return client::Json{
      {"version", kSegmentVersion}, {"crc32", compute_json_checksum(items)}, {"items", items}}
      .dump();
}

Result<std::vector<InboxMessage>> decode_segment(const std::string& text) try {
  const client::Json json = client::Json::parse(text);
  if (json.at("version") != kSegmentVersion ||
      json.at("crc32") != compute_json_checksum(json.at("items"))) {
    return make_failure("its version or checksum does not match");
  }
  std::vector<InboxMessage> messages;
  for (const client::Json& item : json.at("items"))
    messages.push_back(item.get<client::InboxItem>().message);
  return messages;
} catch (const std::exception& exception) {
  return make_failure("{}", exception.what());
}

/// Returns 0 unless `text` starts with a number.
InboxCursor parse_cursor_prefix(std::string_view text) {
  std::uint64_t cursor = 0;
  std::from_chars(text.data(), text.data() + text.size(), cursor);
  return InboxCursor{cursor};
}

std::optional<InboxMessage> find_next_message(const std::vector<InboxMessage>& messages,
                                              InboxCursor after) {
  const auto next = std::ranges::upper_bound(messages, after, {}, &InboxMessage::cursor);
  return next == messages.end() ? std::nullopt : std::optional(*next);
}

}  // namespace

InboxArchive::InboxArchive(std::filesystem::path directory, Node& node)
    : directory_(std::move(directory)), node_(node) {
  const InboxCursor inbox_end = node_.get_status().last_inbox_cursor;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, ignored)) {
    const InboxCursor last = parse_cursor_prefix(entry.path().filename().native());
    if (entry.path() != get_segment_path(last)) continue;
    if (last <= inbox_end) {
      segment_ends_.insert(last);
    } else if (std::filesystem::remove(entry.path(), ignored)) {
      std::ignore = sync_directory(directory_);
    }
  }
  load_partial_segment(inbox_end);
  saved_read_cursor_ = parse_cursor_prefix(read_file(get_read_cursor_path()).value_or(""));
  release_messages(std::min(saved_read_cursor_, inbox_end));
}

void InboxArchive::archive_messages(Instant now) {
  while (const auto message = node_.read_inbox(get_copied_cursor())) {
    if (open_segment_.size() == kMaxSegmentCount * kSegmentMessageCount)
      open_segment_.erase(open_segment_.begin());
    open_segment_.push_back(*message);
    if (message->kind == MessageKind::kValve) valve_cursor_ = message->cursor;
  }
  while (open_segment_.size() >= kSegmentMessageCount && now >= next_save_at_) {
    if (const Result<> result = save_open_segment(); result) {
      error_.reset();
    } else {
      error_ = result.error().message;
      next_save_at_ = now + kSegmentRetryInterval;
    }
  }
  if (error_) return release_messages(read_cursor_);
  save_partial_segment(now);
}

std::optional<InboxMessage> InboxArchive::read_message(InboxCursor after) {
  const auto stored = node_.read_inbox(after);
  if (stored && to_underlying(stored->cursor) == to_underlying(after) + 1) return stored;
  const auto archived = find_archived_message(after);
  return archived && (!stored || archived->cursor < stored->cursor) ? archived : stored;
}

void InboxArchive::release_messages(InboxCursor cursor) {
  read_cursor_ = std::max(read_cursor_, cursor);
  node_.release_inbox(std::min(read_cursor_, error_ ? get_copied_cursor() : get_saved_cursor()));
  if (read_cursor_ != saved_read_cursor_) save_read_cursor();
}

// If this write fails or is lost, messages that were read count as unread until the next read.
void InboxArchive::save_read_cursor() {
  saved_read_cursor_ = read_cursor_;
  std::ignore =
      write_file_atomically(get_read_cursor_path(), std::to_string(to_underlying(read_cursor_)),
                            {.mode = kSecretFileMode, .sync = false});
}

std::filesystem::path InboxArchive::get_segment_path(InboxCursor last) const {
  return directory_ / fmt::format("{}.json", to_underlying(last));
}

InboxCursor InboxArchive::get_saved_cursor() const {
  return segment_ends_.empty() ? InboxCursor{} : *segment_ends_.rbegin();
}

InboxCursor InboxArchive::get_copied_cursor() const {
  return open_segment_.empty() ? get_saved_cursor() : open_segment_.back().cursor;
}

Result<> InboxArchive::save_open_segment() {
  const Segment segment(open_segment_.begin(), open_segment_.begin() + kSegmentMessageCount);
  const InboxCursor last = segment.back().cursor;
  FIELDMESH_TRY(write_segment(get_segment_path(last), segment));
  segment_ends_.insert(last);
  open_segment_.erase(open_segment_.begin(), open_segment_.begin() + kSegmentMessageCount);
  release_messages(read_cursor_);
  save_read_cursor();  // The directory did not exist before the first segment.
  for (std::error_code ignored; segment_ends_.size() > kMaxSegmentCount;) {
    std::filesystem::remove(get_segment_path(*segment_ends_.begin()), ignored);
    segment_ends_.erase(segment_ends_.begin());
  }
  return {};
}

Result<> InboxArchive::write_segment(const std::filesystem::path& path, const Segment& segment) {
  FIELDMESH_TRY(ensure_directory(directory_, kSecretDirectoryMode));
  return write_file_atomically(path, encode_segment(segment), {.mode = kSecretFileMode});
}

void InboxArchive::load_partial_segment(InboxCursor inbox_end) {
  // Without the file, the messages come from the flash, and a reader learns of each missing one.
  const Segment segment =
      read_file(get_partial_path()).and_then(decode_segment).value_or(Segment{});
  if (segment.empty()) return;
  if (std::error_code ignored; segment.back().cursor > inbox_end) {
    if (std::filesystem::remove(get_partial_path(), ignored))
      std::ignore = sync_directory(directory_);
    return;
  }
  partial_cursor_ = segment.back().cursor;
  open_segment_.assign(
      std::ranges::upper_bound(segment, get_saved_cursor(), {}, &InboxMessage::cursor),
      segment.end());
}

void InboxArchive::save_partial_segment(Instant now) {
  if (valve_cursor_ <= std::max(partial_cursor_, get_saved_cursor())) return partial_error_.reset();
  if (now < next_partial_save_at_) return;
  if (const Result<> result = write_segment(get_partial_path(), open_segment_); result) {
    partial_cursor_ = get_copied_cursor();
    partial_error_.reset();
  } else {
    partial_error_ = result.error().message;
    next_partial_save_at_ = now + kSegmentRetryInterval;
  }
}

const InboxArchive::Segment& InboxArchive::load_segment(InboxCursor last) {
  if (!loaded_segment_.empty() && loaded_segment_.back().cursor == last) return loaded_segment_;
  const std::filesystem::path path = get_segment_path(last);
  const auto messages = read_file(path).and_then(decode_segment);
  if (!messages) spdlog::warn("cannot use {}: {}", path.native(), messages.error().message);
  loaded_segment_ = messages.value_or(Segment{});
  return loaded_segment_;
}

std::optional<InboxMessage> InboxArchive::find_archived_message(InboxCursor after) {
  for (auto last = segment_ends_.upper_bound(after); last != segment_ends_.end(); ++last) {
    if (const auto message = find_next_message(load_segment(*last), after)) return message;
  }
  return find_next_message(open_segment_, after);
}

}  // namespace fieldmesh::daemon

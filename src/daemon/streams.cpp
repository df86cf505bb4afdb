#include "daemon/streams.h"

namespace fieldmesh::daemon {
namespace {

class InboxStream final : public Stream {
 public:
  /// If `is_resumed`, the stream fails instead of skipping a message.
  /// `is_verified` if `after` is known to be a cursor of the present inbox.
  InboxStream(NodeRole& role, InboxCursor after, bool is_resumed, std::uint64_t limit, bool follow,
              bool peek, bool is_verified)
      : role_(role),
        cursor_(after),
        is_resumed_(is_resumed),
        remaining_count_(limit),
        follow_(follow),
        peek_(peek),
        is_verified_(is_verified) {}

  std::optional<Json> read_item() override {
    if (!peek_) role_.release_inbox(cursor_);
    skipped_count_ = 0;
    if (remaining_count_ == 0) return std::nullopt;
    const auto message = read_message();
    const std::uint64_t last_skipped =
        message ? to_underlying(message->cursor) - 1 : find_last_lost_cursor();
    skipped_count_ = last_skipped - to_underlying(cursor_);
    if (skipped_count_ > 0 && is_resumed_) {
      throw RequestFailure("messages_missing",
                           fmt::format("the inbox no longer has cursors {} to {}; to continue "
                                       "without them, repeat the request without boot",
                                       to_underlying(cursor_) + 1, last_skipped));
    }
    if (!message) return std::nullopt;
    cursor_ = message->cursor;
    --remaining_count_;
    return Json(client::InboxItem{*message, get_timestamp(), skipped_count_});
  }

  std::optional<Json> get_result() const override {
    if (follow_ && remaining_count_ > 0) return std::nullopt;
    return Json(
        client::InboxResult{InboxCursor{to_underlying(cursor_) + skipped_count_}, skipped_count_});
  }

  InboxCursor get_read_cursor() const override { return is_verified_ ? cursor_ : InboxCursor{}; }

 private:
  /// Requires that no message follows `cursor_`. A controller's last messages may be corrupt.
  std::uint64_t find_last_lost_cursor() const {
    return to_underlying(role_.get_pump_id() ? role_.get_node().get_status().last_inbox_cursor
                                             : cursor_);
  }

  /// A damaged page of old messages fails this request, while the node continues.
  std::optional<InboxMessage> read_message() const {
    try {
      return role_.read_inbox(cursor_);
    } catch (const std::runtime_error& error) {
      throw RequestFailure(kStorageFailure, error.what());
    }
  }

  NodeRole& role_;
  InboxCursor cursor_;
  bool is_resumed_;
  std::uint64_t remaining_count_;
  /// The cursors after `cursor_` that the last read_item() has found missing.
  std::uint64_t skipped_count_ = 0;
  bool follow_;
  bool peek_;
  bool is_verified_;
};

class EventStream final : public Stream {
 public:
  EventStream(const EventLog& log, client::EventPosition after) : reader_(log, after) {}

  std::optional<Json> read_item() override {
    const auto event = reader_.read_event(get_timestamp());
    if (!event) return std::nullopt;
    return Json(*event);
  }

  std::optional<Json> get_result() const override { return std::nullopt; }

 private:
  EventReader reader_;
};

}  // namespace

std::unique_ptr<Stream> open_inbox_stream(NodeHost& host, Request& request) {
  InboxCursor after{request.take_optional<std::uint64_t>("after").value_or(0)};
  const auto boot = request.take_optional<client::BootId>("boot");
  const std::uint64_t limit = request.take_optional<std::uint64_t>("limit").value_or(UINT64_MAX);
  const bool follow = request.take_optional<bool>("follow").value_or(false);
  const bool peek = request.take_optional<bool>("peek").value_or(false);
  request.reject_unknown_fields();

  // Cursor 0 asks for the oldest message that the inbox still has.
  const bool is_resumed = boot && after > InboxCursor{};
  if (boot) after = find_shared_cursor(host.get_boots(), *boot, after);
  if (const InboxCursor last = host.get_node().get_status().last_inbox_cursor; after > last) {
    throw RequestFailure("cursor_ahead",
                         fmt::format("cursor {} is past the inbox's last cursor {}; if the data "
                                     "directory was replaced or restored, read from cursor 0",
                                     to_underlying(after), to_underlying(last)));
  }
  return std::make_unique<InboxStream>(host.get_role(), after, is_resumed, limit, follow, peek,
                                       boot || after <= request.get_read_cursor());
}

std::unique_ptr<Stream> open_event_stream(NodeHost& host, Request& request) {
  const client::EventPosition after{request.take_optional<client::BootId>("boot"),
                                    request.take_optional<std::uint64_t>("after").value_or(0)};
  request.reject_unknown_fields();
  if (after.sequence > 0 && !after.boot) throw RequestFailure(kBadRequest, "after requires boot");
  return std::make_unique<EventStream>(host.get_event_log(), after);
}

}  // namespace fieldmesh::daemon

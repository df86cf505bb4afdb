// A controller's flash holds few messages, and a message that the daemon has written to a socket
// may never have been processed. So the daemon copies each message to a file before the flash may
// evict it, and a client can resume from a cursor that is thousands of messages old.
#pragma once

#include <filesystem>
#include <set>

#include "core/node.h"
#include "host/result.h"

namespace fieldmesh::daemon {

/// Each file is one immutable segment of consecutive messages, named by the last cursor. The
/// incomplete one is saved too if it has a valve command, which the flash may evict at any time.
class InboxArchive {
 public:
  /// Removes the segments past the end of `node`'s inbox, whose cursors an older flash will reuse.
  InboxArchive(std::filesystem::path directory, Node& node);

  /// Copies the node's new messages. After a failed write, it waits a second before the next.
  void archive_messages(Instant now);
  /// As Node::read_inbox(), including the archived messages.
  std::optional<InboxMessage> read_message(InboxCursor after);
  /// As Node::release_inbox(), but the flash keeps each message until its segment is durable.
  /// While none can be written, a copy in memory suffices, because a full inbox would stop opens.
  /// A restart keeps `cursor`.
  void release_messages(InboxCursor cursor);
  const std::optional<std::string>& get_error() const { return error_ ? error_ : partial_error_; }

 private:
  using Segment = std::vector<InboxMessage>;

  std::filesystem::path get_segment_path(InboxCursor last) const;
  std::filesystem::path get_read_cursor_path() const { return directory_ / "read_cursor"; }
  std::filesystem::path get_partial_path() const { return directory_ / "partial.json"; }
  void save_read_cursor();
  InboxCursor get_saved_cursor() const;
  InboxCursor get_copied_cursor() const;
  /// Saves one segment from the start of `open_segment_`.
  Result<> save_open_segment();
  Result<> write_segment(const std::filesystem::path& path, const Segment& segment);
  void load_partial_segment(InboxCursor inbox_end);
  void save_partial_segment(Instant now);
  /// A segment that is unreadable or damaged is empty.
  const Segment& load_segment(InboxCursor last);
  std::optional<InboxMessage> find_archived_message(InboxCursor after);

  std::filesystem::path directory_;
  Node& node_;
  std::set<InboxCursor> segment_ends_;
  Segment open_segment_;
  Segment loaded_segment_;
  InboxCursor read_cursor_{};
  InboxCursor saved_read_cursor_{};
  std::optional<std::string> error_;
  Instant next_save_at_{};
  /// The cursors of the last copied valve command, and of the last message in the partial segment.
  InboxCursor valve_cursor_{};
  InboxCursor partial_cursor_{};
  std::optional<std::string> partial_error_;
  Instant next_partial_save_at_{};
};

}  // namespace fieldmesh::daemon

// A restored or new disk reuses inbox cursors. A controller's ranges keep the cursors of
// `fieldmesh inbox` unique, as the database's do on a pump.
#pragma once

#include "client/cursor_ranges.h"
#include "daemon/node_role.h"

namespace fieldmesh::daemon {

/// The local socket's `cursor_ranges`: one page of `ranges`.
Json list_cursor_ranges(const client::CursorRanges& ranges, Request& request);

class CursorRangeFile {
 public:
  /// Gives a new offset to the messages after `initial_cursor`, or to all if the file is damaged.
  CursorRangeFile(std::filesystem::path path, InboxCursor initial_cursor);

  const client::CursorRanges& get_ranges() const { return ranges_; }
  /// Repeats a failed write, at most once a second.
  void retry_save(Instant now);

 private:
  void save_ranges();

  std::filesystem::path path_;
  client::CursorRanges ranges_;
  bool is_save_due_ = false;
  Instant next_save_at_{};
};

}  // namespace fieldmesh::daemon

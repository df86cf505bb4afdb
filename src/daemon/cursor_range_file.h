// A controller's restored or new disk reuses inbox cursors. Its ranges keep the cursors of
// `fieldmesh inbox` unique, as the database's do on a pump.
#pragma once

#include "client/cursor_ranges.h"
#include "daemon/data_directory.h"

namespace fieldmesh::daemon {

class CursorRangeFile {
 public:
  /// If the file is damaged, every message gets a new cursor.
  explicit CursorRangeFile(std::filesystem::path path);

  const client::CursorRanges& get_ranges() const { return ranges_; }
  /// Gives a new offset to the messages after `last_shared`.
  void insert_range(InboxCursor last_shared);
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

#pragma once

#include <deque>

#include "pump_store/command_pruning.h"
#include "pump_store/reading_cursor.h"
#include "station/prune_selection.h"
#include "station/pump_client.h"

namespace fieldmesh::station {

struct PruneOverrides {
  /// Also selects messages after the saved position of the MQTT bridge.
  bool includes_unpublished = false;
  /// Also selects what follows find_first_doubtful_cursor() and find_first_doubtful_command().
  bool trusts_clock = false;
};

/// Deletes the oldest messages and commands through the node, which is the database's only writer.
class Pruning {
 public:
  /// Selects the messages up to find_last_prunable_cursor() that are certainly that old and, if
  /// the pump has ever had an MQTT bridge, published. Selects the commands that are certainly older
  /// than the cutoff, and than the first message or valve change that is kept despite its date.
  Pruning(const PumpDirectory& directory, const PruneCutoff& cutoff, PruneOverrides overrides = {});

  std::uint64_t get_selected_count() const { return selected_count_; }
  /// Messages that are old enough, but are kept for the MQTT bridge.
  std::uint64_t get_unpublished_count() const { return unpublished_count_; }
  /// Messages that are dated before the cutoff, but may be newer.
  std::uint64_t get_doubtful_count() const { return doubtful_count_; }
  std::uint64_t get_deleted_count() const { return deleted_count_; }
  std::uint64_t get_selected_command_count() const { return selected_command_count_; }
  std::uint64_t get_doubtful_command_count() const { return doubtful_command_count_; }
  std::uint64_t get_deleted_command_count() const { return deleted_command_count_; }
  bool is_complete() const { return deleted_count_ >= selected_count_ && command_pages_.empty(); }

  /// Then sleeps, so that the node is left at least half of its time.
  void delete_next_batch();

 private:
  /// `published_cursor` is empty unless the MQTT bridge holds messages back.
  void select_commands(const PruneCutoff& cutoff, std::optional<InboxCursor> published_cursor,
                       bool trusts_clock, WallTime now);

  PumpClient pump_;
  Database database_;
  std::uint64_t last_cursor_ = 0;
  /// `last_cursor_` in the form that no restore reuses.
  ReadingCursor through_{};
  std::uint64_t selected_count_ = 0;
  std::uint64_t unpublished_count_ = 0;
  std::uint64_t doubtful_count_ = 0;
  std::uint64_t deleted_count_ = 0;
  std::deque<CommandPage> command_pages_;
  std::uint64_t selected_command_count_ = 0;
  std::uint64_t doubtful_command_count_ = 0;
  std::uint64_t deleted_command_count_ = 0;
};

}  // namespace fieldmesh::station

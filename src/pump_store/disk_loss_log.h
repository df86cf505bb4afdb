// The last loss of this pump's disk, and what the controllers have restored of it.
#pragma once

#include "pump/pump_store.h"
#include "pump_store/database.h"

namespace fieldmesh {

/// Long enough for an operator to look for a later backup.
inline constexpr std::chrono::days kLossAlarmDuration{7};

/// The pump has started with an empty database, or with an older one than it has had.
struct DiskLoss {
  /// When the pump started with that database.
  WallTime started_at;
  /// When a controller last showed or refilled a message that the database lacked.
  WallTime updated_at;
  /// The last message that survived, or 0.
  InboxCursor last_kept_cursor{};
  /// Its receive time.
  std::optional<WallTime> last_kept_at;
  /// Nothing survived.
  bool is_empty = false;
  /// An empty database may have run before `started_at`, until a restart, without a controller.
  std::optional<WallTime> first_started_at;

  WallTime get_first_start_time() const { return first_started_at.value_or(started_at); }
};

std::optional<DiskLoss> load_disk_loss(const Database& database);
/// True unless kLossAlarmDuration has provably passed since DiskLoss::updated_at.
bool is_recent_loss(const Database& database, const DiskLoss& loss, WallTime now);

/// Writes the tables `disk_loss` and `refills` for one run of the daemon. They only inform the
/// operator.
class DiskLossLog {
 public:
  /// `last_cursor` is the last one of the inbox.
  DiskLossLog(WallTime now, InboxCursor last_cursor)
      : started_at_(now), initial_cursor_(last_cursor) {}

  /// The host knows that the database was restored or replaced. The next commit records that.
  void report_replacement() { is_replaced_ = true; }
  /// The pump has queued a close for the valve of `controller` because of that.
  void report_closed_valve(NodeId controller) { closed_valve_ids_.insert(controller); }

  /// True from report_replacement() until the next commit.
  bool has_unstored_replacement() const { return is_replaced_; }
  /// True if a loss has been recorded or reported.
  bool has_known_loss(const Database& database) const {
    return is_replaced_ || load_disk_loss(database).has_value();
  }

  /// Call it before the transaction of `batch`, in which reading a damaged page would fail all
  /// writes. Throws StoreError if `clock_spans` is damaged; write_batch() works without it.
  void read_clock_spans(const Database& database, const PumpBatch& batch, WallTime now);
  /// Call it in the transaction of `batch`, before its ranges are written.
  void write_batch(Database& database, const PumpBatch& batch, WallTime now) const;
  /// Call it after each successful commit.
  void handle_commit();

 private:
  bool is_new_loss(const Database& database, const std::optional<DiskLoss>& last, NodeId source,
                   WallTime now) const;
  void insert_loss(Database& database, WallTime now) const;

  WallTime started_at_;
  InboxCursor initial_cursor_;
  bool is_replaced_ = false;
  // From read_clock_spans().
  bool is_loss_expired_ = false;
  std::optional<WallTime> first_started_at_;
  std::set<NodeId> closed_valve_ids_;
};

}  // namespace fieldmesh

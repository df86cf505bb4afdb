// The station database's schema, as one script for each version. A new database runs all of them,
// so a released script must never change.
#pragma once

#include <array>

namespace fieldmesh {

inline constexpr const char* kMigrationToVersion1 = R"sql(
CREATE TABLE inbox (
  cursor         INTEGER PRIMARY KEY,
  source         INTEGER NOT NULL,
  stream         INTEGER NOT NULL,
  sequence       INTEGER NOT NULL,
  kind           INTEGER NOT NULL,
  received_at_ms INTEGER NOT NULL,
  payload        BLOB NOT NULL
) STRICT;
CREATE INDEX inbox_by_source ON inbox (source);

-- A sparse time index: one row for each run of messages received in the same minute.
CREATE TABLE inbox_minutes (
  first_cursor INTEGER PRIMARY KEY,
  minute_ms    INTEGER NOT NULL
) STRICT;
CREATE INDEX inbox_minutes_by_time ON inbox_minutes (minute_ms);

-- One row. Cursors continue from here if every message has been pruned.
CREATE TABLE inbox_pruning (last_pruned_cursor INTEGER NOT NULL) STRICT;
INSERT INTO inbox_pruning VALUES (0);

-- These two tables hold the duplicate marks, which therefore outlive pruned messages.
CREATE TABLE controllers (id INTEGER PRIMARY KEY, state BLOB NOT NULL) STRICT;
CREATE TABLE closed_streams (
  source         INTEGER NOT NULL,
  stream         INTEGER NOT NULL,
  begin_sequence INTEGER NOT NULL,
  ordered_end    INTEGER NOT NULL,
  end_sequence   INTEGER NOT NULL,
  PRIMARY KEY (source, stream)
) STRICT, WITHOUT ROWID;

CREATE TABLE commands (
  position      INTEGER PRIMARY KEY,
  destination   INTEGER NOT NULL,
  stream        INTEGER NOT NULL,
  sequence      INTEGER NOT NULL,
  kind          INTEGER NOT NULL,
  payload       BLOB NOT NULL,
  created_at_ms INTEGER NOT NULL,
  state         INTEGER NOT NULL,
  valve_outcome INTEGER NOT NULL,
  updated_at_ms INTEGER NOT NULL,
  request_id    BLOB,
  UNIQUE (destination, stream, sequence)
) STRICT;
CREATE INDEX commands_by_state ON commands (state);
CREATE INDEX commands_by_kind ON commands (destination, kind);
CREATE INDEX commands_by_request ON commands (request_id) WHERE request_id IS NOT NULL;
)sql";

/// Rewrites no inbox row, so that its duration does not depend on the size of the database.
inline constexpr const char* kMigrationToVersion2 = R"sql(
-- NULL if the send time is unknown.
ALTER TABLE inbox ADD COLUMN sent_at_ms INTEGER;
CREATE INDEX interrupted_commands ON commands (updated_at_ms) WHERE valve_outcome = 5;

-- `message_count` messages before (stream, sequence) are missing and cannot be refilled.
CREATE TABLE gaps (
  source         INTEGER NOT NULL,
  stream         INTEGER NOT NULL,
  sequence       INTEGER NOT NULL,
  message_count  INTEGER NOT NULL,
  detected_at_ms INTEGER NOT NULL
) STRICT;

-- The controllers and pumps that the last assignment table assigned to this pump.
CREATE TABLE borrowed_ids (id INTEGER PRIMARY KEY) STRICT;
)sql";

inline constexpr const char* kMigrationToVersion3 = R"sql(
-- A message's reading cursor is its cursor plus the offset of the last range that starts before it.
CREATE TABLE cursor_ranges (
  after_cursor           INTEGER PRIMARY KEY,
  cursor_offset          INTEGER NOT NULL,
  last_renumbered_cursor INTEGER NOT NULL
) STRICT;

-- The messages that have arrived after a gap had counted them.
CREATE TABLE recovered_messages (source INTEGER PRIMARY KEY, message_count INTEGER NOT NULL) STRICT;

-- One row for each run of messages received in one boot of the host, with no step of its clock.
CREATE TABLE clock_runs (
  first_cursor         INTEGER PRIMARY KEY,
  first_received_at_ms INTEGER NOT NULL,
  host_boot            INTEGER NOT NULL,
  host_started_at_ms   INTEGER NOT NULL
) STRICT;

-- One row for each outcome of a valve command that no message in the inbox reports.
CREATE TABLE valve_changes (
  serial       INTEGER PRIMARY KEY,
  after_cursor INTEGER NOT NULL,
  destination  INTEGER NOT NULL,
  stream       INTEGER NOT NULL,
  sequence     INTEGER NOT NULL
) STRICT;
CREATE INDEX valve_changes_by_cursor ON valve_changes (after_cursor);

-- Until this version, a valve command that had failed without an outcome was final as `unknown`.
UPDATE commands SET valve_outcome = 9 WHERE state = 3 AND kind = 1 AND valve_outcome = 0;
CREATE INDEX unreported_commands ON commands (destination)
  WHERE kind = 1 AND valve_outcome IN (0, 10);

CREATE TABLE cancel_requests (
  request_id  BLOB PRIMARY KEY,
  destination INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

-- The devices that other pumps have reported. `reporter` is `id` for a pump, and 0 if unknown.
CREATE TABLE heard_devices (id INTEGER PRIMARY KEY, reporter INTEGER NOT NULL) STRICT;

-- The last pruned reading of each source. Source 0 stands for those that earlier versions pruned.
CREATE TABLE pruned_sources (source INTEGER PRIMARY KEY, last_cursor INTEGER NOT NULL) STRICT;
INSERT INTO pruned_sources SELECT 0, last_pruned_cursor FROM inbox_pruning;

-- Until this version, a slash joined a group's request id to the controller's id.
CREATE TABLE request_aliases (alias BLOB PRIMARY KEY, request_id BLOB NOT NULL) STRICT, WITHOUT ROWID;
INSERT OR IGNORE INTO request_aliases
  SELECT CAST(substr(request_id, 1, length(request_id) - length(destination) - 1)
              || char(31) || destination AS BLOB), request_id
  FROM commands
  WHERE kind = 1 AND substr(request_id, -length(destination) - 1) = CAST('/' || destination AS BLOB);
)sql";

/// From this version on, a controller's row can have version 4, and a gap the count 0.
inline constexpr const char* kMigrationToVersion4 = R"sql(
-- The version of the assignment table in force. It has one row once a message has been queued.
CREATE TABLE assignment_table (version INTEGER NOT NULL) STRICT;
)sql";

inline constexpr const char* kMigrationToVersion5 = R"sql(
-- The ids, of 3 bytes each, that the assignment tables up to `table_version` may have moved.
-- It has one row once the pump has had a table.
CREATE TABLE move_history (table_version INTEGER NOT NULL, moved_ids BLOB NOT NULL) STRICT;
)sql";

/// The statements of make_range_migration() follow it.
inline constexpr const char* kMigrationToVersion6 = R"sql(
-- One row for each ReadingRange. A time of 0 is unknown. `gaps` remains as history.
CREATE TABLE ranges (
  source         INTEGER NOT NULL,
  stream         INTEGER NOT NULL,
  first_sequence INTEGER NOT NULL,
  end_sequence   INTEGER NOT NULL,
  state          INTEGER NOT NULL,
  holder         INTEGER NOT NULL,
  first_sent_ms  INTEGER NOT NULL,
  last_sent_ms   INTEGER NOT NULL,
  detected_at_ms INTEGER NOT NULL,
  PRIMARY KEY (source, stream, first_sequence)
) STRICT, WITHOUT ROWID;
CREATE INDEX ranges_by_end ON ranges (source, end_sequence);
CREATE INDEX ranges_by_time ON ranges (detected_at_ms);
CREATE INDEX pending_ranges ON ranges (source) WHERE state = 2;
CREATE INDEX gaps_by_time ON gaps (detected_at_ms);

-- Pruning may have deleted the messages of a stream series before `end_sequence`.
CREATE TABLE pruned_series (
  source       INTEGER NOT NULL,
  series       INTEGER NOT NULL,
  end_sequence INTEGER NOT NULL,
  last_sent_ms INTEGER NOT NULL,
  PRIMARY KEY (source, series)
) STRICT, WITHOUT ROWID;

-- One row, for metrics: the messages that were ever lost, and those that no longer are.
CREATE TABLE loss_totals (lost_count INTEGER NOT NULL, recovered_count INTEGER NOT NULL) STRICT;
INSERT INTO loss_totals
  SELECT (SELECT total(message_count) FROM gaps) + total(message_count), total(message_count)
  FROM recovered_messages;

-- The error bound of a message's send time, if it is known.
CREATE TABLE send_time_errors (cursor INTEGER PRIMARY KEY, error_ms INTEGER NOT NULL) STRICT;

-- At most one row: the last DiskLoss.
CREATE TABLE disk_loss (
  started_at_ms    INTEGER NOT NULL,
  updated_at_ms    INTEGER NOT NULL,
  last_kept_cursor INTEGER NOT NULL,
  last_kept_at_ms  INTEGER,
  is_empty         INTEGER NOT NULL
) STRICT;

-- One row for each controller that it has affected. The times are those of the recovered messages.
CREATE TABLE refills (
  source            INTEGER PRIMARY KEY,
  has_lost_messages INTEGER NOT NULL DEFAULT 0,
  recovered_count   INTEGER NOT NULL DEFAULT 0,
  first_sent_ms     INTEGER NOT NULL DEFAULT 0,
  last_sent_ms      INTEGER NOT NULL DEFAULT 0,
  is_valve_closed   INTEGER NOT NULL DEFAULT 0
) STRICT;

-- The failed commands that are pruned. A pruned command's request id moves to cancel_requests, with
-- the destination 0.
ALTER TABLE inbox_pruning ADD COLUMN pruned_failure_count INTEGER NOT NULL DEFAULT 0;

-- A status now usually gives a valve command its outcome before the report does.
CREATE INDEX valve_changes_by_command ON valve_changes (destination, stream, sequence);

-- One SettingsRow for each controller that has had a setting. The time is NULL without a report.
CREATE TABLE settings (
  controller     INTEGER PRIMARY KEY,
  desired        BLOB NOT NULL,
  reported       BLOB NOT NULL,
  reported_at_ms INTEGER,
  has_dropped_values INTEGER NOT NULL
) STRICT;

-- An interruption can also be the late outcome of an unknown open.
DROP INDEX interrupted_commands;
CREATE INDEX interrupted_commands ON commands (updated_at_ms) WHERE valve_outcome IN (5, 17);
)sql";

inline constexpr int kFirstChecksumVersion = 7;

/// The statement of make_trailer_migration() follows it. A checksum is the `row_checksum()` of its
/// row's other columns, or NULL. Adding them reads no row, so a damaged page cannot prevent it.
inline constexpr const char* kMigrationToVersion7 = R"sql(
-- One row for each message. Its checksum also covers the row of `inbox`. The previous message of
-- the same source is `previous_distance` cursors earlier. An unknown bound or distance is 0 or NULL.
ALTER TABLE send_time_errors RENAME TO inbox_details;
ALTER TABLE inbox_details ADD COLUMN previous_distance INTEGER;
ALTER TABLE inbox_details ADD COLUMN checksum INTEGER;
CREATE VIEW send_time_errors AS SELECT cursor, error_ms FROM inbox_details WHERE error_ms != 0;

-- The same for each command. `requester` is Command::requester.
CREATE TABLE command_details (position INTEGER PRIMARY KEY, requester BLOB, checksum INTEGER) STRICT;
ALTER TABLE cursor_ranges ADD COLUMN checksum INTEGER;
ALTER TABLE ranges ADD COLUMN first_origin_ms INTEGER;
ALTER TABLE ranges ADD COLUMN last_origin_ms INTEGER;
ALTER TABLE ranges ADD COLUMN checksum INTEGER;
ALTER TABLE settings ADD COLUMN checksum INTEGER;
-- These three also cover the rowid.
ALTER TABLE heard_devices ADD COLUMN checksum INTEGER;
ALTER TABLE borrowed_ids ADD COLUMN checksum INTEGER;
ALTER TABLE assignment_table ADD COLUMN checksum INTEGER;

-- One row for each run of commits in one boot of the host, with no step of its clock.
CREATE TABLE clock_spans (
  position     INTEGER PRIMARY KEY,
  host_boot_id INTEGER NOT NULL,
  booted_at_ms INTEGER NOT NULL,
  first_ms     INTEGER NOT NULL,
  last_ms      INTEGER NOT NULL
) STRICT;
ALTER TABLE disk_loss ADD COLUMN first_started_at_ms INTEGER;

-- A change through SQL is no damage, so it removes the checksum.
CREATE TRIGGER inbox_updated AFTER UPDATE ON inbox BEGIN
  UPDATE inbox_details SET checksum = NULL WHERE cursor = OLD.cursor;
END;
CREATE TRIGGER inbox_deleted AFTER DELETE ON inbox BEGIN
  DELETE FROM inbox_details WHERE cursor = OLD.cursor;
END;
CREATE TRIGGER command_updated AFTER UPDATE ON commands BEGIN
  UPDATE command_details SET checksum = NULL WHERE position = OLD.position;
END;
CREATE TRIGGER command_deleted AFTER DELETE ON commands BEGIN
  DELETE FROM command_details WHERE position = OLD.position;
END;
CREATE TRIGGER cursor_range_updated AFTER UPDATE ON cursor_ranges
WHEN NEW.checksum = OLD.checksum BEGIN
  UPDATE cursor_ranges SET checksum = NULL WHERE after_cursor = NEW.after_cursor;
END;
CREATE TRIGGER range_updated AFTER UPDATE ON ranges WHEN NEW.checksum = OLD.checksum BEGIN
  UPDATE ranges SET checksum = NULL
  WHERE source = NEW.source AND stream = NEW.stream AND first_sequence = NEW.first_sequence;
END;
CREATE TRIGGER settings_updated AFTER UPDATE ON settings WHEN NEW.checksum = OLD.checksum BEGIN
  UPDATE settings SET checksum = NULL WHERE controller = NEW.controller;
END;

-- The latest ValveEvent of each controller and kind.
CREATE TABLE valve_events (
  controller INTEGER NOT NULL,
  kind       INTEGER NOT NULL,
  boot_id    INTEGER NOT NULL,
  uptime_ms  INTEGER NOT NULL,
  time_ms    INTEGER NOT NULL,
  checksum   INTEGER,
  PRIMARY KEY (controller, kind)
) STRICT, WITHOUT ROWID;
)sql";

/// The script at index N migrates version N to version N + 1.
inline constexpr std::array kMigrations{
    kMigrationToVersion1, kMigrationToVersion2, kMigrationToVersion3, kMigrationToVersion4,
    kMigrationToVersion5, kMigrationToVersion6, kMigrationToVersion7};

}  // namespace fieldmesh

// Copies a station database that the node is writing.
//
// A reader keeps the node from reusing its write-ahead log, so the copy never holds a transaction
// for long. The inbox only grows at one end and shrinks at the other, so it is copied in steps. The
// last step copies the other tables too, which makes the copy a snapshot of that instant.
#pragma once

#include <filesystem>
#include <functional>

#include "station/pump_directory.h"

namespace fieldmesh::station {

/// May throw to cancel the copy.
using CopyProgress = std::function<void(std::size_t copied_count, std::size_t message_count)>;

/// Creates `target` as a durable copy of `source`, which may have any schema version.
void copy_station_database(const std::filesystem::path& source, const std::filesystem::path& target,
                           const CopyProgress& report_progress);

/// As PumpDirectory::open_database(), for any released schema. An older one stays unchanged: the
/// daemon's migration runs on a temporary copy of every table but the inbox.
Database open_migrated_database(const PumpDirectory& directory);

/// Reads all of `path` from its storage medium. Throws CorruptDatabaseError if it is damaged or
/// lacks a message, and DatabaseError as soon as `is_cancelled` returns true.
void verify_station_database(const std::filesystem::path& path, std::function<bool()> is_cancelled);

}  // namespace fieldmesh::station

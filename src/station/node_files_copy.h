#pragma once

#include "station/pump_directory.h"

namespace fieldmesh::station {

/// Copies the manifest, the orders in the flash image and the site list of a running pump to a
/// backup. Call it after copying the database, so that the orders cover every state in that.
void copy_node_files(const PumpDirectory& source, const PumpDirectory& target);

/// Replaces the orders of `target` with those of `source` if that has reached a higher epoch, so
/// that a restore forgets no revocation. Does nothing if the files of `source` are unreadable.
void copy_newer_orders(const PumpDirectory& source, const PumpDirectory& target);

/// Returns the site list of a backup on which no pump has started, and otherwise `sites.json`.
std::filesystem::path find_site_list_for_export(const PumpDirectory& directory);

}  // namespace fieldmesh::station

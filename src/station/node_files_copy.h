#pragma once

#include "station/pump_directory.h"

namespace fieldmesh::station {

/// Copies the manifest and the orders in the flash image of a running pump to a backup. Call it
/// after copying the database, so that the orders cover every state in that.
void copy_node_files(const PumpDirectory& source, const PumpDirectory& target);
/// A list that is missing or unreadable does not prevent a backup of the readings.
void copy_site_list(const std::filesystem::path& path, const PumpDirectory& target);

struct RestoredOrders {
  /// The backup lacked some of them.
  bool has_added_orders = false;
  Epoch epoch{};
  std::uint32_t revoked_count = 0;
  /// The highest that any node.json has recorded. It exceeds `epoch` if orders are destroyed.
  Epoch highest_epoch{};
};

/// Adds every intact order of `sources` to `target`, a copy of a backup, so that a restore forgets
/// no revocation. It needs no file of a source but its flash image.
RestoredOrders merge_orders(std::span<const PumpDirectory> sources, const PumpDirectory& target);

/// Returns find_site_list_path(), or if that does not exist, the list of a backup on which no pump
/// has started.
std::filesystem::path find_site_list_for_export(const PumpDirectory& directory);

}  // namespace fieldmesh::station

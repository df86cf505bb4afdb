// The entries of a data directory that a restore takes over unchanged, such as the site list, an
// identity or a directory of certificates.
#pragma once

#include <filesystem>

namespace fieldmesh::station {

/// True for a file of the daemon or the station that belongs to one history of the pump.
bool is_store_file(const std::filesystem::path& path);

/// Gives the directory `to`, and the files that it has so far, the owner of `from`. Then copies the
/// other files, links and directories of `from` into it, with their owners, modes and modification
/// times. Throws if one of them is a mount point.
void copy_operator_files(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace fieldmesh::station

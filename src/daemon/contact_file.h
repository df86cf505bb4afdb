// The file contacts.json, which keeps a pump's ContactSnapshot through a restart.
#pragma once

#include <filesystem>

#include "host/result.h"
#include "pump/contact_snapshot.h"

namespace fieldmesh::daemon {

/// A file of version 1 gives its contacts, but is no evidence that the pump was listening.
[[nodiscard]] Result<ContactSnapshot> load_contact_file(const std::filesystem::path& path);
[[nodiscard]] Result<> save_contact_file(const std::filesystem::path& path,
                                         const ContactSnapshot& snapshot);

}  // namespace fieldmesh::daemon

#include "harness/cluster/mesh_directory.h"

#include "host/identity_file.h"

namespace fieldmesh::cluster {
namespace {

namespace fs = std::filesystem;

Result<> remove_directory(const fs::path& directory) {
  std::error_code error;
  fs::remove_all(directory, error);
  if (error) return make_failure("cannot remove {}: {}", directory.native(), error.message());
  return {};
}

/// Replaces `target` with the regular files of `source`. A missing `source` counts as empty.
Result<> copy_data_directory(const fs::path& source, const fs::path& target) {
  FIELDMESH_TRY(remove_directory(target));
  if (!fs::exists(source)) return {};
  FIELDMESH_TRY(ensure_directory(target, 0700));
  for (const fs::directory_entry& entry : fs::directory_iterator(source)) {
    if (!entry.is_regular_file()) continue;
    const fs::path copy_path = target / entry.path().filename();
    std::error_code error;
    fs::copy_file(entry, copy_path, error);
    if (error) return make_failure("cannot copy {}: {}", entry.path().native(), error.message());
    FIELDMESH_TRY(sync_file(copy_path));
  }
  return sync_directory(target);
}

}  // namespace

bool MeshDirectory::has_node_data() const {
  return fs::exists(root_ / "nodes") && !fs::is_empty(root_ / "nodes");
}

Result<> MeshDirectory::create_directories() const {
  FIELDMESH_TRY(ensure_directory(get_identity_directory(), 0700));
  FIELDMESH_TRY(ensure_directory(root_ / "nodes"));
  return ensure_directory(root_ / "logs");
}

Result<> MeshDirectory::write_identity(const Identity& identity) const {
  return write_file_atomically(get_identity_path(identity.get_id()), format_identity(identity),
                               {.mode = kSecretFileMode, .sync = false});
}

Result<> MeshDirectory::write_flash(NodeId id, MemoryFlash flash) const {
  ByteVector image(kFlashPageCount * kFlashPageBytes);
  flash.read_bytes(0, image);
  return write_file_atomically(get_data_directory(id) / "flash.bin",
                               std::string(image.begin(), image.end()),
                               {.mode = kSecretFileMode, .sync = false});
}

Result<> MeshDirectory::save_snapshot(NodeId id) const {
  return copy_data_directory(get_data_directory(id), get_snapshot_directory(id));
}

Result<> MeshDirectory::restore_snapshot(NodeId id) const {
  return copy_data_directory(get_snapshot_directory(id), get_data_directory(id));
}

Result<> MeshDirectory::erase_data(NodeId id) const {
  return remove_directory(get_data_directory(id));
}

Result<TemporaryDirectory> TemporaryDirectory::create(const fs::path& parent,
                                                      const std::string& prefix) {
  std::string path = (parent.empty() ? fs::temp_directory_path() : parent) / (prefix + "XXXXXX");
  if (mkdtemp(path.data()) == nullptr) {
    return make_input_error("cannot create {}: {}", path, describe_errno());
  }
  return TemporaryDirectory(path);
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored_error;
  if (!path_.empty()) fs::remove_all(path_, ignored_error);
}

}  // namespace fieldmesh::cluster

#include "daemon/withheld_update_marker.h"

#include "host/file.h"

namespace fieldmesh::daemon {
namespace {

Revision get_image_revision(const Updater& updater) {
  return updater.get_store().get_progress()[UpdateKind::kImage].revision;
}

}  // namespace

WithheldUpdateMarker::WithheldUpdateMarker(std::filesystem::path path, PumpNode& node)
    : path_(std::move(path)), node_(node) {
  std::error_code error;
  has_file_ = std::filesystem::exists(path_, error) || error;
  if (Updater* updater = node_.find_updater()) {
    initial_revision_ = get_image_revision(*updater);
    if (has_file_) updater->set_parts_predate_revocations(false);
  }
}

void WithheldUpdateMarker::update_file() {
  if (node_.get_quarantine().is_active()) {
    if (!has_file_ && has_new_revision()) has_file_ = write_file_atomically(path_, "").has_value();
  } else if (has_file_) {
    std::error_code error;
    // A file that returns after a power loss only makes the next start wait before it serves.
    if (std::filesystem::remove(path_, error)) std::ignore = sync_directory(path_.parent_path());
    has_file_ = static_cast<bool>(error);
  }
}

bool WithheldUpdateMarker::has_new_revision() const {
  const Updater* updater = node_.find_updater();
  return updater != nullptr && get_image_revision(*updater) > initial_revision_;
}

}  // namespace fieldmesh::daemon

#include "daemon/restore_handler.h"

namespace fieldmesh::daemon {
namespace {

constexpr std::string_view kUnservedMarkerText = "unserved\n";

}  // namespace

RestoreHandler::RestoreHandler(DataDirectory& directory, SqlitePumpStore& store, PumpNode& node,
                               CommandMethods& commands, bool is_replaced, FarmRecords records)
    : directory_(directory),
      store_(store),
      node_(node),
      commands_(commands),
      command_mark_(directory) {
  node_.set_listed_pumps(records.provisioned_pumps);
  if (const Result<> result = detect_outdated_stores(); !result)
    throw std::runtime_error(result.error().message);
  is_replacement_pending_ = is_replaced || directory_.is_new_copy() || lacks_marked_command();
  has_detected_restore_ = is_replacement_pending_ || directory_.is_restored();
  if (is_replacement_pending_) store_.get_disk_loss_log().report_replacement();
  store_.start_cursor_range();
  const bool was_empty = has_unserved_marker();
  node_.get_quarantine().start_quarantine(directory_.is_restored(), std::move(records), was_empty);
  is_marker_due_ = !was_empty && node_.get_quarantine().has_started_empty();
  update_unconfirmed_marker();
  if (!is_replacement_pending_) return;
  node_.handle_restore();
  commands_.close_valves_in_doubt();
}

Result<> RestoreHandler::detect_outdated_stores() {
  const RevocationLog& revocations = node_.get_revocation_log();
  const bool is_flash_outdated =
      revocations.is_flash_outdated() || revocations.get_floor().epoch < directory_.get_epoch();
  if (is_flash_outdated && !directory_.is_restored()) return directory_.record_outdated_flash();
  WallTime last_contact_at{};
  for (const ControllerStatus& controller : node_.list_controllers())
    last_contact_at = std::max(last_contact_at, controller.last_seen_at - controller.clock_step);
  return directory_.detect_unanchored_restore(last_contact_at);
}

bool RestoreHandler::lacks_marked_command() const {
  bool is_lacking = false;
  try_store_access([&] { is_lacking = !store_.contains_command_mark(command_mark_.get_mark()); });
  return is_lacking;
}

bool RestoreHandler::is_replacement_committed() const {
  return !commands_.has_unstored_close() && store_.has_cursor_range() &&
         !node_.has_storage_failure() &&
         (store_.has_written_controllers() || node_.list_controllers().empty());
}

std::filesystem::path RestoreHandler::get_unconfirmed_marker_path() const {
  return directory_.get_database_path().replace_extension("unconfirmed");
}

/// Version 0.4.0 has left an empty marker if the pump served controllers without witnesses.
bool RestoreHandler::has_unserved_marker() const {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(get_unconfirmed_marker_path(), error);
  return error ? error != std::errc::no_such_file_or_directory : size != 0;
}

void RestoreHandler::update_unconfirmed_marker() {
  if (node_.get_quarantine().is_active()) {
    if (is_marker_due_)
      is_marker_due_ = !write_file_atomically(get_unconfirmed_marker_path(), kUnservedMarkerText);
  } else if (may_have_marker_) {
    const std::filesystem::path path = get_unconfirmed_marker_path();
    std::error_code error;
    // A marker that returns after a power loss only makes the pump wait for other witnesses.
    if (std::filesystem::remove(path, error)) std::ignore = sync_directory(path.parent_path());
    may_have_marker_ = static_cast<bool>(error);
  }
}

void RestoreHandler::run_timers() {
  update_unconfirmed_marker();
  if (is_replacement_pending_ && is_replacement_committed()) {
    // After a failure, the next start handles the restore again.
    if (directory_.is_new_copy()) std::ignore = directory_.mark_restore_handled();
    clear_database_replacement(directory_);
    is_replacement_pending_ = false;
  }
  save_command_mark();
}

void RestoreHandler::save_command_mark() {
  if (!is_replacement_pending_ && store_.take_command_change())
    try_store_access([this] { command_mark_.save_mark(store_.query_command_mark()); });
}

Json RestoreHandler::confirm_restore(const Request& request) {
  request.reject_unknown_fields();
  const RevocationLog& revocations = node_.get_revocation_log();
  if (revocations.has_lost_orders())
    throw RequestFailure("orders_missing", client::kMissingOrdersNotice);
  // An ordinary start has nothing to record, so a full disk does not prevent its confirmation.
  if (directory_.is_restored()) {
    if (const Result<> result = directory_.mark_current(); !result)
      throw RequestFailure(kStorageFailure, result.error().message);
  }
  node_.get_quarantine().end_quarantine();
  update_unconfirmed_marker();
  return {{"epoch", revocations.get_state().epoch}};
}

}  // namespace fieldmesh::daemon

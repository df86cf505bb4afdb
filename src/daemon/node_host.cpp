#include "daemon/node_host.h"

#include <spdlog/spdlog.h>

#include <set>

#include "core/storage/page_map.h"
#include "core/wire/codec.h"
#include "host/order_ids.h"

namespace fieldmesh::daemon {
namespace {

constexpr auto kPollInterval = 20ms;
constexpr auto kFlashRetryInterval = 10s;

std::vector<NodeId> read_order_ids(const RevocationLog& log, std::size_t order_index) {
  ByteVector order;
  for (std::size_t index = 0; const auto chunk = log.read_chunk(order_index, index); ++index) {
    order.insert(order.end(), chunk->begin(), chunk->end());
  }
  return list_order_ids({parse_order(order).value(), order});
}

}  // namespace

NodeHost::NodeHost(asio::io_context& io_context, const Identity& identity, DataDirectory& directory,
                   FileFlash& flash, const RadioFactory& create_radio)
    : identity_(identity),
      directory_(directory),
      flash_(flash),
      update_file_(directory.get_update_path()),
      boot_id_{Reader(entropy_.generate_array<Bytes<8>>()).read_u64()},
      recorder_(boot_id_, identity.pump_id),
      radio_(create_radio(identity.get_id(), clock_,
                          {[this](const ReceivedFrame& frame) {
                             get_node().handle_frame(frame);
                             run_timers();
                           },
                           [this](const TransmitResult& result) {
                             get_node().handle_transmit_result(result);
                             run_timers();
                           }})),
      timer_(io_context),
      poll_timer_(io_context),
      retry_timer_(io_context),
      installer_(io_context, directory.get_image_path(), [this] { run_timers(); }) {}

void NodeHost::set_installer(const std::filesystem::path& program, const UpdateName& board,
                             std::chrono::seconds timeout) {
  board_ = board;
  installer_.set_program(program, timeout);
}

Result<> NodeHost::start_node(const MeshSettings& settings, const RoleFactory& create_role) {
  restate_revocations();
  const UpdatePlatform update{
      .flash = &update_file_, .board = board_, .is_outdated_image = is_older_than_daemon};
  const Platform platform{clock_, entropy_, crypto_, flash_, *radio_, update, &state_search_};
  FIELDMESH_TRY_ASSIGN(role_, create_role({platform, identity_, settings, recorder_, directory_}));
  if (Updater* updater = get_node().find_updater()) updater->verify_slots();
  // A failing disk must not keep the node out of a key rotation, so run_timers() retries it.
  if (auto result = directory_.record_boot({boot_id_, get_node().get_status().last_inbox_cursor});
      !result) {
    spdlog::warn("{}", result.error().message);
  }
  run_timers();
  return {};
}

// Uses a log of its own, because the revocations must precede the key that the node reports during
// its construction.
void NodeHost::restate_revocations() {
  PageMap pages(flash_);
  const RevocationLog log(pages, crypto_, identity_.root_key, recorder_);
  // A backup has orders but no key, so its node falls back to a key that it has long retired.
  if (directory_.is_restored() && log.get_state().epoch != Epoch{0})
    recorder_.hide_provisioned_key();
  std::set<NodeId> restated_ids;
  for (std::size_t order_index = 0; order_index < log.get_order_count(); ++order_index) {
    for (const NodeId id : read_order_ids(log, order_index)) {
      if (restated_ids.insert(id).second) recorder_.on_revocation(id);
    }
  }
}

void NodeHost::run_timers() {
  schedule_timer(get_node().run_timers());
  if (Updater* updater = get_node().find_updater())
    installer_.run_step(*updater, role_->is_installation_due());
  role_->archive_inbox();
  retry_flash_sync();
  update_storage_error();
  if (const RevocationLog* revocations = get_node().find_revocation_log())
    directory_.maintain_files(clock_.get_time(), revocations->get_state().epoch);
  update_quarantine();
  const std::optional<Changes> changes = recorder_.take_changes();
  if (changes && change_handler_) change_handler_(*changes);
}

void NodeHost::schedule_poll() {
  if (std::exchange(is_poll_scheduled_, true)) return;
  poll_timer_.expires_after(kPollInterval);
  poll_timer_.async_wait([this](std::error_code error) {
    if (error) return;
    is_poll_scheduled_ = false;
    if (change_handler_) change_handler_({});
    run_timers();
  });
}

void NodeHost::retry_order(const ByteVector& order) {
  if (refused_orders_.empty()) schedule_order_retry();
  refused_orders_.insert(order);
}

void NodeHost::schedule_order_retry() {
  retry_timer_.expires_after(kOrderRetryInterval);
  retry_timer_.async_wait([this](std::error_code error) {
    if (error) return;
    while (!refused_orders_.empty() && get_node().submit_order(*refused_orders_.begin()) !=
                                           tl::unexpected(OrderError::kStorageFailure)) {
      refused_orders_.erase(refused_orders_.begin());
    }
    if (!refused_orders_.empty()) schedule_order_retry();
    run_timers();
  });
}

// A deadline in the past also goes through the timer, which lets waiting frames and requests run.
void NodeHost::schedule_timer(Instant deadline) {
  if (std::exchange(timer_deadline_, deadline) == deadline) return;
  timer_.expires_at(clock_.to_host_time(deadline));
  timer_.async_wait([this](std::error_code error) {
    if (error) return;
    timer_deadline_ = kNever;
    run_timers();
  });
}

void NodeHost::update_quarantine() {
  const bool is_active = role_->get_quarantine_status().is_active;
  if (is_active && get_uptime() >= client::kQuarantineAlarmDelay &&
      !std::exchange(has_logged_quarantine_, true)) {
    spdlog::warn("{}", client::kQuarantineNotice);
  }
  if (std::exchange(is_quarantined_, is_active) == is_active || is_active) return;
  spdlog::info("the revocation state is confirmed");
  if (!directory_.is_restored()) return;
  // After a failure, the next start asks for a confirmation again.
  if (auto result = directory_.mark_current(); !result) spdlog::warn("{}", result.error().message);
}

// Only a sync shows that the disk has recovered, and the node may have nothing more to write.
void NodeHost::retry_flash_sync() {
  const Instant now = clock_.get_time();
  if ((flash_.get_error() || update_file_.has_failed_write()) && now < flash_retry_at_) return;
  if (flash_.get_error()) std::ignore = flash_.sync_writes();
  update_file_.retry_failed_write();
  flash_retry_at_ = now + kFlashRetryInterval;
}

void NodeHost::update_storage_error() {
  auto error = flash_.get_error() ? flash_.get_error() : role_->get_storage_error();
  if (!error) error = installer_.get_storage_error();
  if (const Updater* updater = get_node().find_updater();
      !error && (update_file_.has_failed_write() ||
                 (updater != nullptr && updater->get_store().has_failed_write())))
    error = update_file_.get_error();
  if (error == storage_error_) return;
  storage_error_ = std::move(error);
  if (storage_error_) {
    spdlog::error("storage failure: {}", *storage_error_);
  } else {
    spdlog::info("storage has recovered");
  }
}

}  // namespace fieldmesh::daemon

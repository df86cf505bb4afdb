#pragma once

#include <asio/steady_timer.hpp>
#include <set>

#include "crypto/host_crypto.h"
#include "daemon/event_recorder.h"
#include "daemon/file_flash.h"
#include "daemon/host_clock.h"
#include "daemon/installer.h"
#include "daemon/node_role.h"
#include "daemon/radio_factory.h"
#include "daemon/update_file.h"
#include "migration/first_release_state.h"

namespace fieldmesh::daemon {

/// Supplies one node's platform, and drives the node from an Asio loop.
class NodeHost {
 public:
  using ChangeHandler = std::function<void(const Changes&)>;

  NodeHost(asio::io_context& io_context, const Identity& identity, DataDirectory& directory,
           FileFlash& flash, const RadioFactory& create_radio);

  /// Precedes start_node(). Without it, the node only relays images.
  void set_installer(const std::filesystem::path& program, const UpdateName& board,
                     std::chrono::seconds timeout);
  /// Must succeed before any other method is used.
  [[nodiscard]] Result<> start_node(const MeshSettings& settings, const RoleFactory& create_role);
  /// Required after every non-const call of the node.
  void run_timers();
  /// `handler` runs outside the node, so it may read from it.
  void set_change_handler(ChangeHandler handler) { change_handler_ = std::move(handler); }
  /// Calls the change handler shortly, for a client that waits for something other than an event.
  void schedule_poll();

  /// Submits a verified `order` again until the flash takes it. The node itself has RAM only for
  /// small orders, and holds no key meanwhile.
  void retry_order(const ByteVector& order);

  NodeRole& get_role() { return *role_; }
  Node& get_node() { return role_->get_node(); }
  Updater& get_updater() { return *get_node().find_updater(); }
  const UpdateFile& get_update_file() const { return update_file_; }
  /// When this process stored the last part of an image.
  std::optional<client::Timestamp> get_image_stored_time() const {
    return recorder_.get_image_stored_time();
  }
  const Identity& get_identity() const { return identity_; }
  client::BootId get_boot_id() const { return boot_id_; }
  const BootHistory& get_boots() const { return directory_.get_boots(); }
  const EventLog& get_event_log() const { return recorder_.get_log(); }
  Duration get_uptime() { return clock_.get_time().time_since_epoch(); }
  const std::optional<std::string>& get_storage_error() const { return storage_error_; }

 private:
  void restate_revocations();
  void schedule_timer(Instant deadline);
  void schedule_order_retry();
  void retry_flash_sync();
  void update_storage_error();
  void update_quarantine();

  const Identity& identity_;
  DataDirectory& directory_;
  FileFlash& flash_;
  UpdateFile update_file_;
  UpdateName board_{};
  HostClock clock_;
  HostCrypto crypto_;
  FirstReleaseStateSearch state_search_{crypto_};
  SystemEntropy entropy_;
  client::BootId boot_id_;
  EventRecorder recorder_;
  std::unique_ptr<radio::HostRadio> radio_;
  std::unique_ptr<NodeRole> role_;
  asio::steady_timer timer_;
  Instant timer_deadline_ = kNever;
  asio::steady_timer poll_timer_;
  bool is_poll_scheduled_ = false;
  std::set<ByteVector> refused_orders_;
  asio::steady_timer retry_timer_;
  Installer installer_;
  ChangeHandler change_handler_;
  std::optional<std::string> storage_error_;
  Instant flash_retry_at_{};
  bool is_quarantined_ = false;
  bool has_logged_quarantine_ = false;
};

}  // namespace fieldmesh::daemon

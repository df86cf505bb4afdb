#include "harness/cluster/thief_host.h"

#include "core/controller_node.h"
#include "daemon/local_server.h"
#include "flash/memory_flash.h"
#include "harness/adversary/thief.h"
#include "pump/pump_node.h"
#include "pump_store/schema.h"
#include "pump_store/sqlite_pump_store.h"
#include "radio/udp/endpoint.h"

namespace fieldmesh::cluster {
namespace {

constexpr Duration kPollInterval = 1ms;

/// The stolen firmware, with the Thief between it and the radio.
class StolenRole final : public daemon::NodeRole, private Node, private WallClock {
 public:
  StolenRole(const daemon::RoleContext& context, harness::Adversary& adversary,
             harness::NodeIndex node)
      : thief_(adversary, node,
               {context.platform.clock, context.platform.radio,
                std::bind_front(&radio::HostRadio::set_promiscuous,
                                static_cast<radio::HostRadio*>(&context.platform.radio))}) {}

  Result<> boot_firmware(const daemon::RoleContext& context) {
    const Platform& host = context.platform;
    const Platform platform{host.clock, host.entropy, host.crypto, host.flash, thief_};
    if (!context.identity.is_pump()) {
      firmware_ =
          &controller_.emplace(platform, context.identity, context.settings, context.observer);
      return {};
    }
    WallClock& wall_clock = *this;
    FIELDMESH_TRY_ASSIGN(Database database,
                         open_station_database(context.directory.get_database_path()));
    pump_store_.emplace(std::move(database), wall_clock);
    firmware_ = &pump_.emplace(platform, context.identity, context.settings, *pump_store_,
                               wall_clock, context.observer);
    pump_->get_quarantine().end_quarantine();  // A thief waits for no witness.
    return {};
  }

  using daemon::NodeRole::read_inbox;
  Node& get_node() override { return *this; }
  std::optional<daemon::Json> execute_method(const std::string& /*method*/,
                                             daemon::Request& /*request*/) override {
    return std::nullopt;
  }

 private:
  void handle_frame(const ReceivedFrame& frame) override { thief_.handle_frame(*firmware_, frame); }
  void handle_transmit_result(const TransmitResult& result) override {
    thief_.handle_transmit_result(*firmware_, result);
  }
  Instant run_timers() override { return thief_.run_timers(*firmware_); }

  tl::expected<MessageId, SendError> send_message(NodeId destination, ByteView payload) override {
    return firmware_->send_message(destination, payload);
  }
  MessageState get_message_state(NodeId destination, MessageId id) const override {
    return firmware_->get_message_state(destination, id);
  }
  std::optional<InboxMessage> read_inbox(InboxCursor cursor) const override {
    return firmware_->read_inbox(cursor);
  }
  void release_inbox(InboxCursor cursor) override { firmware_->release_inbox(cursor); }
  RevocationLog::Result submit_order(ByteView order) override {
    return firmware_->submit_order(order);
  }
  NodeStatus get_status() const override { return firmware_->get_status(); }
  const RevocationLog* find_revocation_log() const override {
    return firmware_->find_revocation_log();
  }

  WallTime get_wall_time() override {
    return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
  }

  harness::Thief thief_;
  std::optional<ControllerNode> controller_;
  std::optional<SqlitePumpStore> pump_store_;
  std::optional<PumpNode> pump_;
  Node* firmware_ = nullptr;
};

/// The node has an io_context of its own, which the harness's polls. So a pause stops all of its
/// handlers, and destruction discards them.
class PolledThiefHost final : public ThiefHost {
 public:
  PolledThiefHost(asio::io_context& harness_context, Identity identity)
      : identity_(std::move(identity)), poll_timer_(harness_context) {}

  Result<> start_node(const MeshSettings& settings, const MeshDirectory& mesh_directory,
                      const std::string& medium_address, const daemon::RoleFactory& create_role) {
    const NodeId id = identity_.get_id();
    FIELDMESH_TRY_ASSIGN(const auto medium, radio::resolve_endpoint(medium_address));
    FIELDMESH_TRY_ASSIGN(directory_, daemon::DataDirectory::open_directory(
                                         mesh_directory.get_data_directory(id), identity_));
    FIELDMESH_TRY_ASSIGN(flash_, daemon::FileFlash::open_image(directory_->get_flash_path()));
    host_.emplace(io_context_, identity_, *directory_, *flash_,
                  daemon::make_udp_radio_factory(io_context_, medium));
    FIELDMESH_TRY(host_->start_node(settings, create_role));
    schedule_poll();
    return server_.emplace(io_context_, *host_).start_listening(mesh_directory.get_socket_path(id));
  }

  void set_paused(bool is_paused) override { is_paused_ = is_paused; }

 private:
  void schedule_poll() {
    poll_timer_.expires_after(kPollInterval);
    poll_timer_.async_wait([this, lifetime = std::weak_ptr(lifetime_)](std::error_code) {
      if (lifetime.expired()) return;
      // Bounded in time, because a node that floods always has a handler ready.
      const auto deadline = std::chrono::steady_clock::now() + kPollInterval;
      while (!is_paused_ && io_context_.poll_one() > 0) {
        if (std::chrono::steady_clock::now() > deadline) break;
      }
      schedule_poll();
    });
  }

  Identity identity_;
  asio::io_context io_context_{1};
  std::optional<daemon::DataDirectory> directory_;
  std::optional<daemon::FileFlash> flash_;
  std::optional<daemon::NodeHost> host_;
  std::optional<daemon::LocalServer> server_;
  asio::steady_timer poll_timer_;
  std::shared_ptr<std::monostate> lifetime_ = std::make_shared<std::monostate>();
  bool is_paused_ = false;
};

}  // namespace

Result<std::unique_ptr<ThiefHost>> ThiefHost::start(
    asio::io_context& io_context, const harness::ScenarioRun& run, harness::Adversary& adversary,
    harness::NodeIndex node, const MeshDirectory& directory, const std::string& medium_address) {
  const auto create_role =
      [&](const daemon::RoleContext& context) -> Result<std::unique_ptr<daemon::NodeRole>> {
    auto role = std::make_unique<StolenRole>(context, adversary, node);
    FIELDMESH_TRY(role->boot_firmware(context));
    return role;
  };
  auto host = std::make_unique<PolledThiefHost>(io_context, run.issue_identity(node));
  FIELDMESH_TRY(host->start_node(run.get_scenario().mesh, directory, medium_address, create_role));
  return host;
}

void disclose_flash(harness::Adversary& adversary, harness::NodeIndex node,
                    const std::filesystem::path& data_directory) {
  const Result<std::string> image = read_file(data_directory / "flash.bin");
  if (!image) return;
  MemoryFlash flash;
  const ByteView bytes = to_bytes(*image);
  for (std::size_t address = 0; address + kFlashPageBytes <= bytes.size();
       address += kFlashPageBytes) {
    flash.write_bytes(address, bytes.subspan(address, kFlashPageBytes));
  }
  adversary.read_flash(node, flash);
}

}  // namespace fieldmesh::cluster

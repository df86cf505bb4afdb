// An authority on disk, and real order logs that get what its commands sign. Each submission checks
// that the authority knows what the nodes do.
#pragma once

#include "authority/authority.h"
#include "authority_commands/command_runner.h"
#include "core/epoch/revocation_log.h"
#include "flash/memory_flash.h"
#include "support/temporary_directory.h"

namespace fieldmesh::test {

using Json = nlohmann::ordered_json;

/// A violated expectation throws std::runtime_error. The working directory is a temporary one while
/// the object exists.
class OperatedFarm : Observer {
 public:
  struct Device {
    Role role = Role::kController;
    bool is_spare = false;
    /// The first that it was issued, which stays installed.
    Identity identity;
  };

  OperatedFarm();
  OperatedFarm(const OperatedFarm&) = delete;
  OperatedFarm& operator=(const OperatedFarm&) = delete;
  ~OperatedFarm();

  static void require(bool condition, const std::string& message);
  /// Returns nullopt if the command refuses its input.
  std::optional<Json> try_command(const std::string& command);
  Json run_command(const std::string& command);
  /// Runs `command` with --yes, and submits its orders.
  Json submit_command(const std::string& command);
  /// Submits the orders in the `result` of a command.
  void submit_orders(const Json& result);
  /// As submit_orders(), without the comparison with the authority.
  void store_orders(const Json& result);
  /// As store_orders(), but returns false if the daemon's checks refuse a delegation.
  bool try_store_orders(const Json& result);
  void submit_duty_order(const Json& result);

  /// Provisions a roster of the installed pumps and `rows`, which have id, role, x_m, spare and
  /// y_m.
  void provision_rows(const std::string& rows);
  /// Adds a provisioned device to those that the checks cover.
  void install_device(NodeId id, Role role, bool is_spare = false);
  /// Writes ids.txt and returns the option that names it.
  static std::string write_id_file(const NodeIdSet& ids);
  /// Writes orders.json and returns the option that names it.
  std::string write_order_list();

  /// A node that gets only the orders that change the state, as others are not flooded.
  const RevocationLog& get_log() const { return *remote_log_; }
  /// Of the devices that are not revoked.
  std::vector<NodeId> list_ids(Role role, bool is_spare = false) const;
  const std::string& get_transcript() const { return transcript_; }
  void check_catch_up();

  std::map<NodeId, Device> devices;
  /// The authority lacks an order of the duty key.
  bool has_unknown_duty_order = false;

 private:
  void store_order(ByteView order);
  void check_state();
  void check_final_key();
  void check_standbys();

  TemporaryDirectory directory_;
  std::filesystem::path previous_directory_ = std::filesystem::current_path();
  std::string transcript_;
  HostCrypto crypto_;
  RootPublicKey root_key_{};
  MemoryFlash local_flash_;
  MemoryFlash remote_flash_;
  std::unique_ptr<RevocationLog> local_log_;
  std::unique_ptr<RevocationLog> remote_log_;
};

}  // namespace fieldmesh::test

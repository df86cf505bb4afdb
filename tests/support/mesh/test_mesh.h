// A few devices on an ideal radio in virtual time, with real cryptography.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "authority/authority.h"
#include "core/mesh_status.h"
#include "flash/memory_flash.h"
#include "harness/seeded_entropy.h"
#include "migration/first_release_state.h"
#include "support/auditing_crypto.h"

namespace fieldmesh::test {

/// Every device but these two is a controller of the first.
inline constexpr NodeId kMeshPumpId{1};
inline constexpr NodeId kSecondMeshPumpId{900'000};
inline constexpr std::int8_t kTestSnrDb = 20;

class TestMesh;

/// The platform of one device.
class TestDevice : public Clock, public Radio {
 public:
  TestDevice(TestMesh& test_mesh, NodeId node_id);
  TestDevice(const TestDevice&) = delete;
  TestDevice& operator=(const TestDevice&) = delete;
  virtual ~TestDevice() = default;

  /// Delivers `bytes` at once, whoever built them.
  void receive_frame(ByteView bytes, std::int8_t snr_db = kTestSnrDb);
  Instant get_time() final;
  const TransmitRequest& get_last_request() const { return request_; }

  TestMesh& mesh;
  const NodeId id;
  const Identity identity;
  MemoryFlash flash;
  /// Takes effect at the next start of the node.
  UpdatePlatform update_platform;
  /// Recorded, but without effect on the radio.
  ListenSettings listen_settings;
  /// Called for each request that is transmitted.
  std::function<void(const TransmitRequest&)> on_transmit;
  /// Its radio answers busy for every flow but kControlFlow.
  bool is_refusing_flows = false;

 protected:
  Platform get_platform();
  /// Restarts the clock and discards the outstanding request.
  void reset_platform();

 private:
  friend class TestMesh;

  virtual void handle_frame(const ReceivedFrame& frame) = 0;
  virtual void handle_transmit_result(const TransmitResult& result) = 0;
  virtual Instant run_timers() = 0;

  void configure_listening(const ListenSettings& settings) final { listen_settings = settings; }
  void start_transmit(const TransmitRequest& request) final;
  /// A broadcast is never withdrawn: on a real radio it ends before the signature check does.
  void cancel_transmit() final { is_cancelled_ = request_.destination != kNoNode; }

  FirstReleaseStateSearch state_search_;
  Duration boot_time_{};
  // On the mesh's clock.
  Instant timer_at_{};
  Instant transmit_at_ = kNever;
  TransmitRequest request_;
  bool is_cancelled_ = false;
  std::map<NodeId, std::int8_t> neighbor_snrs_db_;
};

/// Every request takes 1 ms, and nothing collides or sleeps.
class TestMesh {
 public:
  /// The new device is in range of `neighbor_ids`, which exist already.
  template <typename Device>
  Device& add_device(NodeId id, std::initializer_list<NodeId> neighbor_ids = {}) {
    auto& device = static_cast<Device&>(*(devices_[id] = std::make_unique<Device>(*this, id)));
    for (const NodeId neighbor_id : neighbor_ids) connect_devices(id, neighbor_id);
    return device;
  }
  void connect_devices(NodeId first, NodeId second, std::int8_t snr_db = kTestSnrDb);
  void disconnect_devices(NodeId first, NodeId second);

  Instant get_time() const { return now_; }
  /// Throws std::logic_error if a device's timers keep time from advancing.
  void run_for(Duration duration);

  ByteVector sign_revocation(NodeId id);
  std::vector<FrameBuffer> find_sent_frames(FrameType type, NodeId source) const;

  MeshSettings settings{.power_mode = PowerMode::kAlwaysOn};
  harness::SeededEntropy entropy{radio::Random(1)};
  AuditingCrypto crypto;
  Authority authority = create_authority();
  /// A frame for which this returns true is acknowledged, but not delivered.
  std::function<bool(const FrameHeader&)> should_drop;
  /// Reported with each transmit result, without delaying the frames.
  bool is_channel_busy = false;
  /// Only the first frame of each unicast is acknowledged.
  bool truncates_bursts = false;
  std::vector<FrameBuffer> sent_frames;

 private:
  Authority create_authority();
  void complete_transmit(TestDevice& sender);

  Instant now_{};
  std::map<NodeId, std::unique_ptr<TestDevice>> devices_;
};

}  // namespace fieldmesh::test

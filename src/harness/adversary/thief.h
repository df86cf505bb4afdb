// One boot of a stolen node. The unmodified firmware keeps running on the stolen identity and
// stores, with the Thief as its Radio. The Thief rewrites or discards its frames and adds others;
// with no attacks it changes nothing.
#pragma once

#include <functional>

#include "core/node.h"
#include "harness/adversary/adversary.h"

namespace fieldmesh::harness {

class AttackContext;

struct ThiefHardware {
  Clock& clock;
  Radio& radio;
  /// See Medium::set_promiscuous().
  std::function<void(bool)> set_promiscuous;
  /// The firmware was already running and awaits the result of a request.
  bool has_outstanding_request = false;
};

class Thief final : public Radio {
 public:
  /// `adversary` has handled the step that stole `node`.
  Thief(Adversary& adversary, NodeIndex node, ThiefHardware hardware);
  ~Thief();

  // The host calls these instead of the methods of `firmware` that have the same names.
  void handle_frame(Node& firmware, const ReceivedFrame& frame);
  void handle_transmit_result(Node& firmware, const TransmitResult& result);
  [[nodiscard]] Instant run_timers(Node& firmware);

  void configure_listening(const ListenSettings& settings) override;
  void start_transmit(const TransmitRequest& request) override;
  void cancel_transmit() override;

 private:
  enum class RadioUser : std::uint8_t { kNone, kFirmware, kAttack };

  bool has_attack(Attack attack) const;
  bool is_suppressed_by_sinkhole(FrameType type) const;
  void learn_own_beacon(const Frame& frame);
  void observe_orders(Instant now);
  Attack select_attack(Instant now);
  void start_attack(Instant now);
  void start_firmware_request();
  /// Returns when the mode changes next.
  Instant update_promiscuous_mode(Instant now);

  Adversary& adversary_;
  const std::vector<Attack>& attacks_;
  ThiefHardware hardware_;
  std::unique_ptr<AttackContext> context_;
  RadioUser radio_user_;
  /// Waits for the radio.
  std::optional<TransmitRequest> firmware_request_;
  /// Answers a request that never reached the radio.
  std::optional<TransmitResult> synthetic_result_;
  Instant last_attack_at_{};
  Instant next_attack_at_{};
  /// The orders that the thief has reacted to, and until when it does.
  std::size_t signed_order_count_;
  std::size_t overheard_order_count_ = 0;
  Instant racing_until_{};
  Instant forging_until_{};
  bool is_promiscuous_ = false;
  /// The strobes that reach a listening receiver, and any receiver.
  Duration awake_strobe_duration_{};
  /// Strobes with gaps would then miss most sleeping receivers.
  bool has_energy_samples_ = false;
  Duration full_strobe_duration_{};
};

}  // namespace fieldmesh::harness

// One boot of a stolen node. The unmodified firmware keeps running on the stolen identity and
// stores, with the Thief as its Radio. The Thief rewrites or discards its frames and adds others;
// with no attacks it changes nothing.
#pragma once

#include <functional>

#include "core/node.h"
#include "harness/adversary/adversary.h"

namespace fieldmesh::harness {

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
};

}  // namespace fieldmesh::harness

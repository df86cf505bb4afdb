// What the thieves of one run share: the recording of the air, stolen secrets and public orders.
//
// A back end passes it every transmission from the cold start and every step, runs one Thief for
// each boot of a stolen node, and ends with add_results(). Not thread-safe.
#pragma once

#include <map>
#include <memory>

#include "harness/measurements.h"
#include "harness/scenario_run.h"

namespace fieldmesh::harness {

struct Knowledge;

class Adversary {
 public:
  explicit Adversary(ScenarioRun& run);
  ~Adversary();

  /// Returns a copy for thieves that run on another thread, though never during a call of this
  /// object. It follows the transmissions and steps of this object, and adds to its results.
  Adversary& create_replica();
  /// Gives this object and all replicas the keys that their thieves have generated.
  void synchronize_replicas();

  /// The medium's tap.
  void record_transmission(const radio::Transmission& transmission);
  /// A kSteal takes the identities of the step's nodes and sets their attacks. Any step with an
  /// order discloses it before any node has it. Other steps change nothing.
  void handle_step(const Step& step);
  /// Takes the epoch key from the flash of a stolen node.
  void read_flash(NodeIndex node, Flash& flash);

  bool is_stolen(NodeIndex node) const { return attacks_.contains(node); }
  /// If no thief of the run attacks, a running Thief reads only what steps change.
  bool has_attacks() const;
  /// Returns the epoch of the stolen key that opens a unicast traffic frame, if any does.
  std::optional<Epoch> find_key_epoch(const Frame& frame);

  /// Runs the secrecy check, and adds its violations, its "secrecy" report and the attempt counts.
  void add_results(Measurements& measurements);

 private:
  friend class Thief;

  Adversary(const Adversary& source, radio::Random random);
  void steal_nodes(const Step& step);

  ScenarioRun& run_;
  bool is_recording_;
  std::unique_ptr<Knowledge> knowledge_;
  std::map<NodeIndex, std::vector<Attack>> attacks_;
  std::array<std::uint64_t, kAttackNames.size()> attempt_counts_{};
  std::vector<std::unique_ptr<Adversary>> replicas_;
};

}  // namespace fieldmesh::harness

// The physical layer: who locks on to a frame, interference, carrier sense and delivery.
#pragma once

#include <span>
#include <vector>

#include "radio/bursty_loss.h"
#include "radio/receiver.h"
#include "radio/signal_log.h"
#include "radio/topology.h"

namespace fieldmesh::radio {

enum class DecodeOutcome : std::uint8_t { kDelivered, kLost, kCollided };

/// Makes the media of different selections of one table draw different numbers from one seed.
inline Random derive_local_stream(Random random, const LinkTable& links) {
  const NodeIndex first_node = links.get_node_count() == 0 ? 0 : links.get_original_index(0);
  return first_node == 0 ? random : random.derive_stream(first_node);
}

class Channel {
 public:
  Channel(LinkTable links, const RadioProfile& profile, double loss, Random random);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  Topology& get_topology() { return topology_; }
  BurstyLoss& get_bursty_loss() { return bursty_loss_; }
  InterferenceSet& get_interference() { return interference_; }
  Receiver& get_receiver(NodeIndex node) { return receivers_[node]; }

  /// Loads what an event of `node` reads first into the cache.
  void prefetch_node(NodeIndex node) const;
  /// Loads what start_signal() will read into the cache.
  void prefetch_links(NodeIndex sender) const;
  void prefetch_receivers(NodeIndex sender) const;
  /// What start_signal() returned last for `sender`.
  std::span<const PowerLink> get_decoding_links(NodeIndex sender) const {
    return decoding_links_[sender];
  }

  /// Locks every receiver in range that listens on the signal's channel and is not locked. Returns
  /// the links to those whose filter passes the frame, which are valid until end_signal().
  std::span<const PowerLink> start_signal(const Signal& signal);
  /// The radios for which that signal is a reason for Mac::handle_carrier().
  std::span<const NodeIndex> get_carrier_receivers() const { return carrier_receivers_; }
  /// Returns those of the same links whose receivers stayed locked.
  std::span<const PowerLink> end_signal(const Signal& signal);
  /// Replaces start_signal() and end_signal(), before the start, if the sender has no links.
  bool try_add_interferer(const Signal& signal, MediumTime now);
  /// Ends any signal of `sender` at `now`. Its receivers stay locked and decode nothing.
  void truncate_signal(NodeIndex sender, MediumTime now) { signals_.truncate_signal(sender, now); }

  /// Draws the outcome for one of the links that end_signal() has just returned.
  DecodeOutcome decode_signal(const Signal& signal, const PowerLink& link);
  bool is_carrier_busy(NodeIndex node, MediumTime now);

  /// Extends a sample of `node` that senses a burst of interference now, and returns true if so.
  bool sense_interference(NodeIndex node, MediumTime now);
  /// Returns when to call that next, or kMaxTime if no interference reaches the control channel.
  MediumTime find_next_sensing_time(NodeIndex node, MediumTime now);

 private:
  bool lock_receiver(const Signal& signal, const PowerLink& link);

  Topology topology_;
  InterferenceSet interference_;
  SignalLog signals_;
  BurstyLoss bursty_loss_;
  Random random_;
  Duration energy_time_;
  float busy_power_ = to_power(kUsableSnrDb);
  std::vector<ReceiverState> states_;
  std::vector<Receiver> receivers_;
  std::vector<PowerLink> affected_links_;  // Reused by every start_signal().
  std::vector<NodeIndex> carrier_receivers_;
  /// By sender, for its signal in the air.
  std::vector<std::vector<PowerLink>> decoding_links_;
};

}  // namespace fieldmesh::radio

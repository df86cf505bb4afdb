// Asks one peer at a time for what the node lacks, at a pace that leaves the air to the readings.
//
// A source keeps its turn only while it delivers half of what it is asked for. Then every other
// candidate gets a turn before its next one, so a peer that only poses as a source gains nothing.
#pragma once

#include "core/update/update_peers.h"
#include "core/update/update_store.h"

namespace fieldmesh {

class UpdateFetcher {
 public:
  UpdateFetcher(Environment& environment, UpdatePeers& peers, UpdateStore& store)
      : environment_(environment), peers_(peers), store_(store) {}

  /// The peers that have claimed something that the node lacks.
  PeerSet get_candidates() const { return candidates_; }
  /// True unless a source has delivered recently.
  bool needs_source() const;
  /// True if the node has asked all around for the rest of an update.
  bool is_stalled() const;

  void add_candidate(PeerIndex peer);
  void handle_status(PeerIndex peer, const UpdateStatus& status);
  /// These two return true if the store has taken the part.
  bool handle_manifest(PeerIndex peer, const UpdateManifest& manifest);
  bool handle_chunk(PeerIndex peer, const ChunkMessage& message);
  /// Starts to ask if the store is incomplete.
  void resume_fetch();

  /// True while the next request waits for erased flash.
  bool needs_erase() const { return needs_erase_; }
  void step_erase();

  Instant get_transmit_deadline() const { return needs_erase_ ? kNever : request_at_; }
  void transmit_next(Instant now);
  void handle_transmit_result(const TransmitResult& result);

 private:
  UpdateSlot* find_unerased_slot();
  void choose_source();
  /// The source has sent a part that the store cannot take.
  void drop_source();
  void record_delivery(PeerIndex peer, int credit);
  bool has_waited(int interval_count) const;
  /// Asks again after this share of an interval, unless the fetch has stalled.
  void hasten_request(PeerIndex peer, int interval_divisor);

  Environment& environment_;
  UpdatePeers& peers_;
  UpdateStore& store_;
  PeerSet candidates_;
  /// The peers that have had their turn in this round.
  PeerSet tried_;
  Instant request_at_ = kNever;
  std::optional<PeerIndex> source_;
  bool needs_erase_ = false;
  bool has_erase_failed_ = false;
  bool is_manifest_expected_ = false;
  /// Each chunk adds one, and each request takes half a burst. The source's turn ends below zero.
  int credit_ = 0;
  /// The first request since the last delivery.
  Instant waiting_since_ = kNever;
};

}  // namespace fieldmesh

// Answers requests with a manifest, a burst of chunks or a status, and offers news to the peers.
#pragma once

#include "core/update/update_peers.h"
#include "core/update/update_store.h"

namespace fieldmesh {

class UpdateServer {
 public:
  UpdateServer(Environment& environment, UpdatePeers& peers, UpdateStore& store)
      : environment_(environment), peers_(peers), store_(store) {}

  void handle_request(PeerIndex peer, const UpdateStatus& request);
  /// Schedules a status to each of `peers`.
  void offer_status(PeerSet peers);
  void withdraw_offer(PeerIndex peer) { offers_.reset(peer); }

  Instant get_transmit_deadline() const;
  void transmit_next(Instant now);
  void handle_transmit_result(const TransmitResult& result);

 private:
  struct Answer {
    UpdateProgress peer_progress;
    Instant due_at{};
    PeerIndex peer = 0;
    bool is_urgent = false;
    std::uint8_t attempt_count = 0;
    /// The chunks that earlier attempts have delivered.
    std::uint8_t sent_chunk_count = 0;
  };

  struct Client {
    NodeId id{};
    Instant expires_at{};
    /// For a client beyond kMaxUpdateClientCount: when it must look for another source again.
    Instant turn_ends_at{};
  };

  void transmit_answer(Answer answer);
  void transmit_offer(Instant now);
  /// Returns false if too many others are fetching the image.
  bool admit_client(const Answer& answer);
  /// Stops at a corrupt part, which is then fetched again.
  void add_missing_parts(const Answer& answer, UpdateKind kind, Burst& frames);
  void queue_answer(const Answer& answer);

  Environment& environment_;
  UpdatePeers& peers_;
  UpdateStore& store_;
  StaticVector<Answer, kMaxUrgentClientCount> answers_;
  std::array<Client, kMaxUrgentClientCount> clients_{};
  PeerSet offers_;
  /// They are repeated after the others, until the link itself fails.
  PeerSet failed_offers_;
  Instant offer_at_{};
  PeerIndex offered_peer_ = 0;
  std::uint8_t offer_failure_count_ = 0;
  /// What the radio is sending, if that is not an offer.
  std::optional<Answer> sent_answer_;
};

}  // namespace fieldmesh

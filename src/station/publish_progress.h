#pragma once

#include <deque>

#include "station/service_state.h"

namespace fieldmesh::station {

/// What the broker has acknowledged, as numbered during `boot`. The broker retains the last one,
/// and a state that has it also has those messages and valve changes.
struct PublishCheckpoint {
  client::BootId boot{};
  InboxCursor cursor{};
  std::uint64_t change_serial = 0;

  bool operator==(const PublishCheckpoint&) const = default;
};

/// Tracks which messages the broker has, across connections. Mosquitto acknowledges a message
/// before writing it, and writes its whole state at once. It does not store wills, so a retained
/// will shows that the broker still has everything that it acknowledged on that connection.
class PublishProgress {
 public:
  using Clock = std::chrono::steady_clock;

  /// Twice the autosave_interval in packaging/config/mosquitto.conf.
  static constexpr std::chrono::seconds kBrokerWriteDelay{3600};

  explicit PublishProgress(const PublishPosition& position);

  const PublishPosition& get_position() const { return position_; }
  PublishCheckpoint get_checkpoint() const {
    return {position_.boot, position_.acknowledged_cursor, position_.acknowledged_change_serial};
  }

  /// `will_id` names the connection whose will the broker retains. Unless that is the previous
  /// connection, the broker may have crashed. The messages that it may not have written, and that
  /// follow its retained `checkpoint`, then count as unacknowledged again.
  void start_connection(ConnectionId id, std::optional<ConnectionId> will_id,
                        const PublishCheckpoint& checkpoint = {});
  /// `last_shared` is the acknowledged cursor, translated to `boot`.
  void change_boot(client::BootId boot, InboxCursor last_shared);
  void record_acknowledgement(InboxCursor cursor, std::uint64_t change_serial = 0);
  /// By `now`, the broker has answered a request that was sent at `confirmed_time` on the current
  /// connection. Only time during which it keeps answering counts towards kBrokerWriteDelay.
  void record_confirmation(Clock::time_point confirmed_time, Clock::time_point now);

 private:
  struct Acknowledgement {
    /// The value of `broker_uptime_` from which `cursor` is durable.
    std::chrono::seconds durable_uptime;
    InboxCursor cursor;
  };

  /// Puts the oldest acknowledgement that is not durable into `position_`, for the next station.
  void update_pending_cursor();
  void rewind_to(InboxCursor cursor, std::uint64_t change_serial);

  PublishPosition position_;
  Clock::duration broker_uptime_{};
  /// The arguments of the last record_confirmation() that counted.
  std::optional<std::pair<Clock::time_point, Clock::time_point>> last_confirmation_;
  /// Oldest first.
  std::deque<Acknowledgement> acknowledgements_;
};

}  // namespace fieldmesh::station

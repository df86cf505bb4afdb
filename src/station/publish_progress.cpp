#include "station/publish_progress.h"

namespace fieldmesh::station {
namespace {

/// A longer interval between two answers may be a pause of the broker.
constexpr std::chrono::seconds kMaxAnswerInterval{3};
/// The unit of PublishPosition::pending_delay, each change of which costs a write.
using PendingDelay = std::chrono::duration<std::int64_t, std::ratio<5>>;

}  // namespace

PublishProgress::PublishProgress(const PublishPosition& position) : position_(position) {
  if (position.pending_cursor > position.cursor)
    acknowledgements_.push_back({position.pending_delay, position.pending_cursor});
  record_acknowledgement(position.acknowledged_cursor, position.acknowledged_change_serial);
}

void PublishProgress::start_connection(ConnectionId id, std::optional<ConnectionId> will_id,
                                       const PublishCheckpoint& checkpoint) {
  if (will_id != position_.connection) {
    const PublishCheckpoint held =
        checkpoint.boot == position_.boot ? checkpoint : PublishCheckpoint{};
    rewind_to(std::max(position_.cursor, held.cursor), held.change_serial);
  }
  position_.connection = id;
  last_confirmation_.reset();
}

void PublishProgress::change_boot(client::BootId boot, InboxCursor last_shared) {
  // A restored database reuses serials, even if it has every message.
  const bool is_same_history =
      boot == position_.boot && last_shared == position_.acknowledged_cursor;
  position_.boot = boot;
  rewind_to(last_shared, is_same_history ? position_.acknowledged_change_serial : 0);
}

void PublishProgress::record_acknowledgement(InboxCursor cursor, std::uint64_t change_serial) {
  position_.acknowledged_cursor = cursor;
  position_.acknowledged_change_serial = change_serial;
  const auto uptime = std::chrono::ceil<std::chrono::seconds>(broker_uptime_) + kBrokerWriteDelay;
  if (!acknowledgements_.empty() && acknowledgements_.back().durable_uptime == uptime) {
    acknowledgements_.pop_back();
  }
  acknowledgements_.push_back({uptime, cursor});
  update_pending_cursor();
}

void PublishProgress::record_confirmation(Clock::time_point confirmed_time, Clock::time_point now) {
  if (last_confirmation_) {
    const auto [last_confirmed_time, last_now] = *last_confirmation_;
    if (confirmed_time <= last_confirmed_time) return;
    // A broker that resumes answers old requests in a burst, which the second term discounts.
    broker_uptime_ += std::min<Clock::duration>(
        {confirmed_time - last_confirmed_time, now - last_now, kMaxAnswerInterval});
  }
  last_confirmation_ = {confirmed_time, now};
  while (!acknowledgements_.empty() && acknowledgements_.front().durable_uptime <= broker_uptime_) {
    position_.cursor = acknowledgements_.front().cursor;
    acknowledgements_.pop_front();
  }
  update_pending_cursor();
}

void PublishProgress::update_pending_cursor() {
  const auto next = std::ranges::find_if(acknowledgements_, [this](const Acknowledgement& entry) {
    return entry.cursor > position_.cursor;
  });
  const bool is_pending = next != acknowledgements_.end();
  position_.pending_cursor = is_pending ? next->cursor : InboxCursor{};
  position_.pending_delay =
      is_pending ? std::chrono::ceil<PendingDelay>(next->durable_uptime - broker_uptime_) : 0s;
}

void PublishProgress::rewind_to(InboxCursor cursor, std::uint64_t change_serial) {
  position_.cursor = std::min(position_.cursor, cursor);
  position_.acknowledged_cursor = std::min(position_.acknowledged_cursor, cursor);
  position_.acknowledged_change_serial =
      std::min(position_.acknowledged_change_serial, change_serial);
  for (Acknowledgement& entry : acknowledgements_) entry.cursor = std::min(entry.cursor, cursor);
  update_pending_cursor();
}

}  // namespace fieldmesh::station

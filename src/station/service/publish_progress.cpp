#include "station/service/publish_progress.h"

namespace fieldmesh::station {

PublishProgress::PublishProgress(const PublishPosition& position) : position_(position) {
  record_acknowledgement(position.acknowledged_cursor);
}

void PublishProgress::start_connection(ConnectionId id, std::optional<ConnectionId> will_id) {
  if (will_id != position_.connection) rewind_to(position_.cursor);
  position_.connection = id;
}

void PublishProgress::change_boot(client::BootId boot, InboxCursor last_shared) {
  position_.boot = boot;
  rewind_to(last_shared);
}

void PublishProgress::record_acknowledgement(InboxCursor cursor) {
  position_.acknowledged_cursor = cursor;
  const auto uptime = std::chrono::ceil<std::chrono::seconds>(broker_uptime_) + kBrokerWriteDelay;
  if (!acknowledgements_.empty() && acknowledgements_.back().durable_uptime == uptime) {
    acknowledgements_.pop_back();
  }
  acknowledgements_.push_back({uptime, cursor});
}

void PublishProgress::add_broker_uptime(Duration duration) {
  broker_uptime_ += duration;
  while (!acknowledgements_.empty() && acknowledgements_.front().durable_uptime <= broker_uptime_) {
    position_.cursor = acknowledgements_.front().cursor;
    acknowledgements_.pop_front();
  }
}

void PublishProgress::rewind_to(InboxCursor cursor) {
  position_.cursor = std::min(position_.cursor, cursor);
  position_.acknowledged_cursor = std::min(position_.acknowledged_cursor, cursor);
  for (Acknowledgement& entry : acknowledgements_) entry.cursor = std::min(entry.cursor, cursor);
}

}  // namespace fieldmesh::station

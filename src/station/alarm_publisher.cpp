#include "station/alarm_publisher.h"

#include <utility>

namespace fieldmesh::station {
namespace {

constexpr std::chrono::seconds kAlarmRetryInterval{3};

}  // namespace

void AlarmPublisher::publish_alarms() {
  if (packet_) {
    if (!client_.is_acknowledged(*packet_)) return;
    const auto refusal = client_.find_refusal(*packet_);
    packet_.reset();
    if (refusal) {
      handle_refusal(*refusal);
    } else {
      refusal_.reset();
      queue_.mark_published(list_);
    }
  }
  if (!is_send_due_ && std::chrono::steady_clock::now() >= retry_time_) {
    Json list = queue_.get_oldest_list();
    is_send_due_ = refusal_ || list != list_;
    if (!is_send_due_ && !list.is_null()) queue_.mark_published(list);
    list_ = std::move(list);
    is_truncated_ = false;
  }
  while (is_send_due_ && client_.has_send_quota()) send_list();
}

void AlarmPublisher::send_list() {
  is_send_due_ = false;
  Json payload = list_;
  if (is_truncated_) {
    for (Json& alarm : payload.at("alarms")) alarm.erase("message");
    payload["truncated"] = true;
  }
  const MqttMessage message{topic_, serialize_json(payload), /*is_retained=*/true};
  if (!client_.fits_packet_limit(message))
    return handle_refusal(client_.describe_excess_size(message));
  packet_ = client_.publish_message(message, /*is_optional=*/true);
}

void AlarmPublisher::handle_refusal(const std::string& reason) {
  // A broker need not state its limit on payloads.
  is_send_due_ = !std::exchange(is_truncated_, true);
  if (is_send_due_) return;
  refusal_ = reason + "; that topic is stale, but readings and commands run";
  retry_time_ = std::chrono::steady_clock::now() + kAlarmRetryInterval;
  // A later list may be shorter.
  queue_.mark_published(list_);
}

}  // namespace fieldmesh::station

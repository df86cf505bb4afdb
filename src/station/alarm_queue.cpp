#include "station/alarm_queue.h"

#include <utility>

namespace fieldmesh::station {

void AlarmQueue::push_snapshot(const AlarmSnapshot& snapshot) {
  Json list = encode_alarm_snapshot(snapshot);
  std::vector<std::string> codes;
  for (const auto& [code, alarm] : snapshot.alarms) codes.push_back(code);
  const std::scoped_lock lock(mutex_);
  if (!lists_.empty()) {
    if (lists_.back() == list) return;
    if (std::exchange(is_latest_published_, false) || codes == latest_codes_) lists_.pop_back();
  }
  if (lists_.size() == kMaxListCount) lists_.pop_front();
  lists_.push_back(std::move(list));
  latest_codes_ = std::move(codes);
}

Json AlarmQueue::get_oldest_list() const {
  const std::scoped_lock lock(mutex_);
  return lists_.empty() ? Json() : lists_.front();
}

void AlarmQueue::mark_published(const Json& list) {
  const std::scoped_lock lock(mutex_);
  if (lists_.empty() || lists_.front() != list) return;
  is_latest_published_ = lists_.size() == 1;
  if (!is_latest_published_) lists_.pop_front();
}

}  // namespace fieldmesh::station

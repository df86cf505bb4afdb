#include "station/alarm_queue.h"

#include <utility>

namespace fieldmesh::station {

void AlarmQueue::push_list(Json list) {
  std::vector<std::string> codes;
  for (const Json& alarm : list.at("alarms")) codes.push_back(alarm.at("code"));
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

Json AlarmQueue::get_unpublished_lists() const {
  const std::scoped_lock lock(mutex_);
  return is_latest_published_ ? Json::array() : Json(lists_);
}

void AlarmQueue::mark_published(const Json& list) {
  const std::scoped_lock lock(mutex_);
  if (lists_.empty() || lists_.front() != list) return;
  is_latest_published_ = lists_.size() == 1;
  if (!is_latest_published_) lists_.pop_front();
}

}  // namespace fieldmesh::station

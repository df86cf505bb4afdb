#pragma once

#include <deque>
#include <mutex>

#include "station/alarm_snapshot.h"

namespace fieldmesh::station {

/// The lists of alarms that the broker has yet to get, so that it also gets an alarm that has come
/// and gone meanwhile. The latest list always remains. Thread-safe.
class AlarmQueue {
 public:
  /// Beyond this, the oldest list is dropped.
  static constexpr std::size_t kMaxListCount = 256;

  /// `list` is a result of encode_alarm_snapshot(); throws Json::exception for any other. Replaces
  /// the latest list if that has been published, or has the same active codes.
  void push_list(Json list);
  /// Returns null before the first push_list().
  Json get_oldest_list() const;
  /// Returns an array, oldest first.
  Json get_unpublished_lists() const;
  /// Advances past `list`, if that is still the oldest.
  void mark_published(const Json& list);

 private:
  mutable std::mutex mutex_;
  std::deque<Json> lists_;
  std::vector<std::string> latest_codes_;
  bool is_latest_published_ = false;
};

}  // namespace fieldmesh::station

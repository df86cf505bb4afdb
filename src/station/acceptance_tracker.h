// Predicts which events a broker may refuse. It states neither its limit on payloads nor its access
// list, and the events that are sent behind a refused one would overtake it.
#pragma once

#include <algorithm>
#include <chrono>
#include <set>
#include <string>

namespace fieldmesh::station {

class AcceptanceTracker {
 public:
  using Clock = std::chrono::steady_clock;

  struct Publication {
    std::string topic;
    std::size_t payload_size = 0;
  };

  /// Each device's first event waits for a round trip, while these waits add up to less than this.
  /// Beyond it only the last level of a topic counts, so that a slow link carries a full pump's
  /// readings.
  static constexpr std::chrono::seconds kTopicProbeBudget{10};
  /// The budget regains one second in this many, for the devices that appear later.
  static constexpr int kProbeRecoveryDivisor = 10;

  /// True unless the broker has accepted a publication of this size, and one on this topic.
  bool may_be_refused(const Publication& publication, Clock::time_point now) const {
    const auto& [topic, payload_size] = publication;
    return payload_size > max_payload_size_ || topic.size() + payload_size > max_total_size_ ||
           !(recovered_at_ < now + kTopicProbeBudget * kProbeRecoveryDivisor
                 ? topics_.contains(topic)
                 : last_levels_.contains(get_last_level(topic)));
  }

  /// `wait_time` is how long later events have waited for the answer.
  void record_acceptance(const Publication& publication, Clock::duration wait_time,
                         Clock::time_point now) {
    const auto& [topic, payload_size] = publication;
    max_payload_size_ = std::max(max_payload_size_, payload_size);
    max_total_size_ = std::max(max_total_size_, topic.size() + payload_size);
    topics_.insert(topic);
    last_levels_.insert(get_last_level(topic));
    recovered_at_ = std::max(recovered_at_, now) + wait_time * kProbeRecoveryDivisor;
  }

 private:
  static std::string get_last_level(const std::string& topic) {
    return topic.substr(topic.rfind('/') + 1);
  }

  std::size_t max_payload_size_ = 0;
  std::size_t max_total_size_ = 0;
  std::set<std::string> topics_;
  std::set<std::string> last_levels_;
  /// When the whole budget is available again.
  Clock::time_point recovered_at_;
};

}  // namespace fieldmesh::station

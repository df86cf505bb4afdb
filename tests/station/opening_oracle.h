// Checks the irrigation record against what a simulated valve has done.
#pragma once

#include <gtest/gtest.h>

#include "station/irrigation_log.h"

namespace fieldmesh::test {

class OpeningOracle {
 public:
  /// `end_reason` is as in station::Watering.
  void record_end(Instant now, std::string_view end_reason) {
    if (!current_) return;
    Opening& opening = openings_.at(*std::exchange(current_, std::nullopt));
    opening.end = now;
    opening.end_reason = end_reason;
  }
  void record_open(MessageId id, Instant now, WallTime wall_time) {
    record_end(now, "replaced");
    openings_[id] = {now, wall_time};
    current_ = id;
  }
  /// The pump's disk may have lost the opens until now.
  void record_data_loss(Instant now) { lost_until_ = now; }

  /// The controller's disk may lack the ends since `begin`. Its next boot then reports a restart.
  void record_controller_loss(Instant begin, Instant end) {
    controller_losses_.emplace(begin, end);
  }

  /// Requires a closed valve.
  void check_waterings(const std::vector<station::Watering>& waterings, bool has_clock_step) const {
    for (const auto& [id, opening] : openings_) {
      const auto count = std::ranges::count(waterings, id, &station::Watering::message_id);
      EXPECT_TRUE(count == 1 || (count == 0 && opening.begin <= lost_until_)) << "row count";
    }
    for (const station::Watering& watering : waterings) {
      SCOPED_TRACE(station::format_watering_row(watering, station::SiteIndex()));
      const auto entry = openings_.find(watering.message_id);
      if (entry == openings_.end()) {
        EXPECT_TRUE(!watering.is_exact && watering.end_reason == "unknown") << "never opened";
        continue;
      }
      const Opening& opening = entry->second;
      const Duration excess =
          watering.closed_at - watering.opened_at - (opening.end - opening.begin);
      SCOPED_TRACE(fmt::format("{} after {:.1f} s", opening.end_reason,
                               std::chrono::duration<double>(opening.end - opening.begin).count()));
      EXPECT_GT(excess, -kTolerance) << "minutes is no upper bound";
      EXPECT_TRUE(watering.end_reason == opening.end_reason || watering.end_reason == "unknown" ||
                  (watering.end_reason == "restart" && is_lost_at_controller(opening.end)));
      if (!watering.is_exact) continue;
      EXPECT_LT(excess, kTolerance) << "minutes is not exact";
      EXPECT_TRUE(has_clock_step ||
                  std::chrono::abs(watering.opened_at - opening.wall_time) < kTolerance);
    }
  }

 private:
  static constexpr Duration kTolerance = 3s;

  struct Opening {
    Instant begin;
    WallTime wall_time;
    Instant end = kNever;
    std::string_view end_reason;
  };

  bool is_lost_at_controller(Instant time) const {
    return std::ranges::any_of(controller_losses_, [time](const auto& period) {
      return period.first <= time && time <= period.second + kTolerance;
    });
  }

  std::map<MessageId, Opening> openings_;
  std::multimap<Instant, Instant> controller_losses_;
  std::optional<MessageId> current_;
  Instant lost_until_{};
};

}  // namespace fieldmesh::test

// Checks the irrigation record against what a simulated valve has done.
#pragma once

#include <gtest/gtest.h>

#include "pump/valve_status.h"
#include "station/irrigation_log.h"

namespace fieldmesh::test {

class OpeningOracle {
 public:
  /// `end_reason` is as in station::Watering. `command_id` is that of a close or a later open.
  void record_end(Instant now, std::string_view end_reason, MessageId command_id = {}) {
    if (!current_) return;
    Opening& opening = openings_.at(*std::exchange(current_, std::nullopt));
    opening.end = now;
    opening.end_reason = end_reason;
    opening.end_command_id = command_id;
  }
  void record_open(MessageId id, Instant now, WallTime wall_time) {
    record_end(now, "replaced", id);
    openings_[id] = {now, wall_time};
    current_ = id;
  }
  /// The pump's disk may have lost the opens of this period.
  void record_data_loss(Instant begin, Instant end) { pump_loss_ = {begin, end}; }

  /// The controller's disk may lack the ends since `begin`. Its next boot then reports a restart.
  void record_controller_loss(Instant begin, Instant end) {
    controller_losses_.emplace(begin, end);
  }

  /// Requires a closed valve. `stores` are those of the exported directories.
  void check_waterings(const std::vector<station::Watering>& waterings,
                       std::span<const PumpStore* const> stores, NodeId controller) const {
    for (const auto& [id, opening] : openings_) {
      const auto count = std::ranges::count(waterings, id, &station::Watering::message_id);
      const bool may_be_lost =
          pump_loss_.first <= opening.begin && opening.begin <= pump_loss_.second;
      EXPECT_TRUE(count == 1 || (count == 0 && may_be_lost)) << "row count";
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
      if (!watering.is_exact) {
        const auto has_applied_end = [&](const PumpStore* store) {
          const auto command = store->find_command(controller, opening.end_command_id);
          return command && has_been_applied(*command);
        };
        const bool is_end_unknown =
            is_end_lost_at_controller(opening) && std::ranges::none_of(stores, has_applied_end);
        EXPECT_TRUE(watering.end_reason == opening.end_reason || watering.end_reason == "unknown" ||
                    (watering.end_reason == "restart" && is_end_unknown));
        continue;
      }
      EXPECT_EQ(watering.end_reason, opening.end_reason);
      EXPECT_LT(excess, kTolerance) << "minutes is not exact";
      EXPECT_LT(std::chrono::abs(watering.opened_at - opening.wall_time), kTolerance);
    }
  }

 private:
  static constexpr Duration kTolerance = 3s;

  struct Opening {
    Instant begin;
    WallTime wall_time;
    Instant end = kNever;
    std::string_view end_reason;
    MessageId end_command_id;
  };

  /// True if a disk of the controller has the start of `opening` without its end.
  bool is_end_lost_at_controller(const Opening& opening) const {
    return std::ranges::any_of(controller_losses_, [&opening](const auto& period) {
      return opening.begin <= period.first && period.first <= opening.end &&
             opening.end <= period.second + kTolerance;
    });
  }

  std::map<MessageId, Opening> openings_;
  std::multimap<Instant, Instant> controller_losses_;
  std::optional<MessageId> current_;
  std::pair<Instant, Instant> pump_loss_{kNever, kNever};
};

}  // namespace fieldmesh::test

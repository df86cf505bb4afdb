#pragma once

#include <functional>
#include <map>
#include <set>
#include <variant>

#include "pump/confirmation_table.h"
#include "pump/pump_context.h"
#include "pump/pump_store.h"
#include "pump/settings_merge.h"

namespace fieldmesh {

enum class SettingsState : std::uint8_t {
  kApplied,  // The controller has reported the desired settings since the pump's start or a move.
  kPending,  // Its last report differs, or it has sent none since a change.
  kUnknown,
  kRefused,  // The pump has dropped some values; see MergedSettings::has_dropped_values.
};

struct SettingsStatus {
  SettingsState state = SettingsState::kUnknown;
  Settings desired;
  /// Empty if the pump has no report.
  std::optional<Settings> reported;
  WallTime reported_at{};
};

/// What a segment from a controller has said about its settings: nothing, the digest, or the
/// payload of a SegmentType::kSettingsReport.
using SettingsNews = std::variant<std::monostate, SettingsDigest, ByteVector>;

struct SettingsError {
  /// The one that has no room for the change; kNoNode for a storage failure.
  NodeId full_controller{};
};

/// Holds the desired settings of a pump's controllers, and sends them until each reports them.
class SettingsSender {
 public:
  /// `find_keys` returns null for a controller that this pump cannot or must not configure now.
  /// `was_ever_moved` is true if another pump may have owned a controller that this one has heard.
  SettingsSender(const PumpContext& context, PumpStore& store,
                 std::function<const SessionKeys*(NodeId)> find_keys,
                 std::function<bool(NodeId)> was_ever_moved);

  /// Durably changes the settings of all `controllers`, or of none. This and get_status() throw
  /// StoreError if the stored settings are unreadable.
  [[nodiscard]] tl::expected<void, SettingsError> change_settings(
      const std::set<NodeId>& controllers, const SettingChanges& changes);
  SettingsStatus get_status(NodeId controller) const;

  /// Follows each authenticated segment of `controller`.
  void handle_contact(NodeId controller, const SettingsNews& news);
  /// Another pump may change the settings of `controller`, or may have done so.
  void record_doubt(NodeId controller);

  void run_timers();
  Instant get_deadline() const;

 private:
  /// A request and its report cost about as much as two readings.
  static constexpr RateLimit kRequestRate{16, 50ms};

  struct Controller {
    SettingsRow row;
    /// `row.reported` is from this boot, and no later digest or move has put it in doubt.
    bool is_report_current = false;
    /// The controller has settings that neither copy in `row` has.
    bool has_unknown_digest = false;
    /// The names that were changed in this boot and since the last move, and are not reported yet,
    /// with `is_report_current` at the change. Without it, a moved controller may still have been
    /// at another pump. Otherwise no other disk can have a later change, whatever its clock.
    std::map<std::string, bool> changed_names;
    Instant contact_at{};
    Instant next_request_at{};
    unsigned request_count = 0;

    bool is_applied() const { return is_report_current && row.reported == row.desired; }
    bool has_settings() const {
      return has_unknown_digest || !row.desired.empty() || (row.reported && !row.reported->empty());
    }
  };

  /// Reads the row at the first use, so that a failed read is repeated and overwrites nothing.
  Controller& load_controller(NodeId id) const;
  std::set<std::string> list_preferred_names(NodeId id, const Controller& controller) const;
  void handle_digest(NodeId id, Controller& controller, SettingsDigest digest);
  void record_report(NodeId id, Controller& controller, const Settings& settings);
  void schedule_request(NodeId id, const Controller& controller);
  void send_request(NodeId id, Controller& controller);
  void commit_reports();

  const PumpContext& context_;
  PumpStore& store_;
  std::function<const SessionKeys*(NodeId)> find_keys_;
  std::function<bool(NodeId)> was_ever_moved_;
  mutable std::map<NodeId, Controller> controllers_;
  /// An entry is obsolete unless its time is the controller's `next_request_at`.
  std::set<std::pair<Instant, NodeId>> schedule_;
  RateLimiter<kRequestRate> requests_;
  std::set<NodeId> unstored_ids_;
  Instant commit_at_ = kNever;
};

}  // namespace fieldmesh

// A site: the location of one device, which keeps its history when the device is replaced.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "core/base/types.h"
#include "host/result.h"
#include "host/time_text.h"

namespace fieldmesh {

/// Metres east and north of the field's origin.
struct SitePosition {
  double x_m = 0;
  double y_m = 0;

  bool operator==(const SitePosition&) const = default;
};

/// WGS 84 degrees.
struct GeoPosition {
  double latitude = 0;
  double longitude = 0;

  bool operator==(const GeoPosition&) const = default;
};

/// The readings that `device` sent before `moved_at` belong to the site `name`.
struct FormerSite {
  NodeId device{};
  std::string name;
  CalendarTime moved_at;
  /// These tell the site apart from others of its name. A site list of version 1 lacks them.
  std::optional<SitePosition> position;
  std::optional<GeoPosition> geo_position;
  bool is_name_shared = false;

  bool operator==(const FormerSite&) const = default;
};

struct Site {
  /// The device that is installed now.
  NodeId id{};
  Role role = Role::kController;
  /// UTF-8 without control characters. May be empty or shared with other sites.
  std::string name;
  /// Projected from `geo_position` if the roster gives no metres.
  std::optional<SitePosition> position;
  std::optional<GeoPosition> geo_position;
  /// kNoNode on a pump.
  NodeId pump_id{};
  /// The devices that were installed here earlier, oldest first.
  std::vector<NodeId> replaced_ids;
  /// Set if the device generated its own key pair.
  std::optional<PublicKey> public_key;
  /// The irrigation block, whose valves are commanded together. Empty if the site is in none.
  std::string block;
  /// The device has a solar panel, so its battery does not limit its duty cycle.
  bool is_solar = false;
  /// The device is in storage, so nothing waits for it until a pump has heard it.
  bool is_spare = false;
  /// Where the devices in `id` and `replaced_ids` were before they were moved, oldest first.
  std::vector<FormerSite> former_sites;
  /// Pumps only: the number of ids that were revoked before `id` was issued.
  std::uint16_t revoked_count_at_issue = 0;
  /// The pumps that the roster gave this site earlier. The installed identity may still name one.
  std::vector<NodeId> former_pump_ids;
  /// The device is revoked, and the roster no longer has the site. Its block does not wait for it.
  bool is_retired = false;
  /// Pumps only: the standbys in the identities of its controllers. An order can override them.
  std::vector<NodeId> standby_ids;
  /// The device is switched off or away, so a lockout does not wait for it.
  bool is_out_of_service = false;

  bool operator==(const Site&) const = default;
};

/// Records in `site.former_sites` that its devices left `site.name` at `time`.
void record_move(Site& site, CalendarTime time, bool is_name_shared);

/// Sets the position of each site that has a geo_position, by an equirectangular projection whose
/// origin is the south-west corner of those sites.
void project_geo_positions(std::vector<Site*> sites);

/// Returns false if `text` has only digits, so that the meaning of an id depends on no site list.
bool is_site_name(std::string_view text);

/// Returns the id in `text`, or the current device of the only site with the name `text`. A
/// retired site counts only if no other has that name.
[[nodiscard]] Result<NodeId> resolve_device(std::string_view text, const std::vector<Site>& sites);

/// Site::revoked_count_at_issue is a lower bound, so it may saturate.
inline std::uint16_t to_revoked_count_at_issue(std::size_t revoked_count) {
  return static_cast<std::uint16_t>(std::min<std::size_t>(revoked_count, UINT16_MAX));
}

}  // namespace fieldmesh

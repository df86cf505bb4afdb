#include "host/roster.h"

#include <algorithm>
#include <cmath>
#include <unordered_map>

#include "core/limits.h"
#include "host/coordinate.h"
#include "host/credential.h"
#include "host/field_center.h"
#include "host/file.h"
#include "host/number.h"
#include "host/table.h"

namespace fieldmesh {
namespace {

/// Over 500 bytes a row at kMaxDeviceCount.
constexpr std::size_t kMaxRosterBytes = std::size_t{128} << 20U;
constexpr std::size_t kMaxReportedErrorCount = 10;
constexpr std::size_t kMaxSiteNameBytes = 200;
/// Large enough for UTM and national grid coordinates.
constexpr double kMaxCoordinateMetres = 1e8;

/// Indices into get_columns().
enum Column : std::size_t {
  kId,
  kRole,
  kSite,
  kX,
  kY,
  kLatitude,
  kLongitude,
  kPump,
  kPublicKey,
  kBlock,
  kSolar,
  kSpare,
  kOutOfService,
  kGeoPosition
};

/// Returns `names`, also with the words that survey tools put around them.
std::vector<std::string> qualify_headers(std::initializer_list<std::string_view> names,
                                         const char* hemisphere) {
  std::vector<std::string> headers;
  for (const char* prefix : {"", "gps ", "gnss ", "wgs84 ", "decimal ", "site "}) {
    for (const char* suffix : {"", " deg", " degrees", " dd", " decimal", " decimal degrees",
                               " dms", " ddm", " wgs84", hemisphere}) {
      for (const std::string_view name : names) {
        headers.push_back(fmt::format("{}{}{}", prefix, name, suffix));
      }
    }
  }
  return headers;
}

std::span<const TableColumn> get_columns() {
  static const auto latitude = qualify_headers({"latitude", "lat"}, " n");
  static const auto longitude = qualify_headers({"longitude", "lon", "long", "lng"}, " e");
  static const auto pair =
      qualify_headers({"coordinates", "coords", "lat lon", "lat long", "lat lng",
                       "latitude longitude", "gps", "gps position", "gps location", "wkt"},
                      "");
  static const TableColumn columns[] = {
      {get_id_headers(), true, true},
      {{"role", "type", "device type"}, true},
      {get_site_headers()},
      {{"x_m", "x", "x metres", "x meters", "easting", "easting m", "eastings", "utm easting",
        "utm x", "point x", "x coord", "x coordinate"}},
      {{"y_m", "y", "y metres", "y meters", "northing", "northing m", "northings", "utm northing",
        "utm y", "point y", "y coord", "y coordinate"}},
      {{latitude.begin(), latitude.end()}},
      {{longitude.begin(), longitude.end()}},
      {{"pump_id", "pump", "pump station", "pump name"}},
      {{"public_key"}},
      {{"block", "block name", "irrigation block", "irrigation zone"}},
      {{"solar", "solar panel", "solar powered"}},
      {{"spare", "is spare", "in storage"}},
      {{"out_of_service"}},
      {{pair.begin(), pair.end()}},
  };
  return columns;
}

tl::unexpected<Error> make_cell_error(const TableRow& row, Column column, std::string_view reason) {
  return make_input_error("{} {:?} {}", get_columns()[column].names.front(),
                          row.cells[column].substr(0, kMaxSiteNameBytes), reason);
}

Result<Role> parse_role(const TableRow& row) {
  const std::string name = to_lower_case(row.cells[kRole]);
  if (name == "controller") return Role::kController;
  if (name == "pump" || name == "pump station") return Role::kPump;
  return make_cell_error(row, kRole, "must be pump or controller");
}

Result<bool> parse_flag(const TableRow& row, Column column) {
  const std::string value = to_lower_case(row.cells[column]);
  for (const char* name : {"yes", "y", "true", "1", "x"}) {
    if (value == name) return true;
  }
  for (const char* name : {"", "no", "n", "false", "0", "-"}) {
    if (value == name) return false;
  }
  return make_cell_error(row, column, "must be yes or no");
}

Result<std::string> parse_name(const TableRow& row, Column column) {
  std::string name = row.cells[column];
  if (name.size() > kMaxSiteNameBytes) {
    return make_cell_error(row, column, fmt::format("exceeds {} bytes", kMaxSiteNameBytes));
  }
  std::erase(name, '\r');
  std::ranges::replace_if(
      name, [](unsigned char byte) { return std::iscntrl(byte) != 0; }, ' ');
  return name;
}

Result<double> parse_degrees(const TableRow& row, Axis axis) {
  const Column column = axis == Axis::kLatitude ? kLatitude : kLongitude;
  if (const auto value = parse_coordinate(row.cells[column], axis)) return *value;
  return make_cell_error(row, column,
                         axis == Axis::kLatitude
                             ? "must be from -90 to 90 degrees, such as 52.6301 or 52°37'48\"N; "
                               "are the columns swapped?"
                             : "must be from -180 to 180 degrees, such as -2.1802 or 2°10'49\"W");
}

class RosterParser {
 public:
  RosterParser(const Table& table, bool require_positions)
      : table_(table),
        require_positions_(require_positions),
        decimal_separator_(find_decimal_separator()),
        roster_(table.rows.size()) {}

  Result<Roster> parse_rows() {
    for (const TableRow& row : table_.title_rows) {
      if (parse_role(row)) return make_misplaced_row_error(row.row_number);
    }
    FIELDMESH_TRY(apply_to_rows(&RosterParser::parse_row));
    std::vector<Site*> sites;
    sites.reserve(roster_.size());
    for (RosterEntry& entry : roster_) sites.push_back(&entry);
    center_.emplace(sites);
    FIELDMESH_TRY(check_metre_units());
    FIELDMESH_TRY(apply_to_rows(&RosterParser::check_distance));
    // Metres and projected degrees have different origins, so a roster never mixes them.
    if (std::ranges::none_of(roster_, [](const Site& site) { return site.position.has_value(); })) {
      for (RosterEntry& entry : roster_)
        entry.is_position_projected = entry.geo_position.has_value();
      project_geo_positions(std::move(sites));
    }
    if (require_positions_) FIELDMESH_TRY(apply_to_rows(&RosterParser::check_position));

    for (const RosterEntry& entry : roster_) {
      if (entry.role == Role::kPump && !entry.is_spare) pumps_.push_back(&entry);
    }
    if (pumps_.empty() || pumps_.size() > kMaxPumpCount) {
      return make_input_error("the roster lists {} pumps, but must list 1 to {}", pumps_.size(),
                              kMaxPumpCount);
    }
    for (const Site* pump : pumps_) pump_names_[pump->id] = fold_name(pump->name);
    FIELDMESH_TRY(apply_to_rows(&RosterParser::assign_pump));
    if (require_positions_) std::erase_if(roster_, [](const Site& site) { return site.is_spare; });
    return std::move(roster_);
  }

 private:
  using RowStep = Result<> (RosterParser::*)(const TableRow&, RosterEntry&);

  /// Continues after an error, so that one run reports several rows.
  Result<> apply_to_rows(RowStep step) {
    std::vector<std::string> messages;
    std::size_t error_count = 0;
    for (std::size_t index = 0; index < roster_.size(); ++index) {
      const TableRow& row = table_.rows[index];
      const Result<> result = (this->*step)(row, roster_[index]);
      if (result || ++error_count > kMaxReportedErrorCount) continue;
      messages.push_back(fmt::format("row {}: {}", row.row_number, result.error().message));
    }
    if (error_count == 0) return {};
    if (error_count > messages.size()) {
      messages.push_back(fmt::format("and {} more invalid rows", error_count - messages.size()));
    }
    return make_input_error("{}", fmt::join(messages, "\n  "));
  }

  Result<> parse_row(const TableRow& row, RosterEntry& entry) {
    const std::optional<NodeId> id = parse_id_cell(row.cells[kId]);
    if (!id) {
      return make_cell_error(
          row, kId, fmt::format("must be an integer from 1 to {}, in digits only", kMaxNodeId));
    }
    if (const auto [first, is_new] = row_numbers_.emplace(*id, row.row_number); !is_new) {
      return make_cell_error(row, kId, fmt::format("is already used in row {}", first->second));
    }
    entry.id = *id;
    entry.row_number = row.row_number;
    FIELDMESH_TRY_ASSIGN(entry.role, parse_role(row));
    FIELDMESH_TRY_ASSIGN(entry.name, parse_name(row, kSite));
    FIELDMESH_TRY_ASSIGN(entry.block, parse_name(row, kBlock));
    FIELDMESH_TRY_ASSIGN(entry.is_solar, parse_flag(row, kSolar));
    FIELDMESH_TRY_ASSIGN(entry.is_spare, parse_flag(row, kSpare));
    FIELDMESH_TRY_ASSIGN(entry.is_out_of_service, parse_flag(row, kOutOfService));
    entry.has_service_column = !table_.headers[kOutOfService].empty();
    entry.has_spare_column = !table_.headers[kSpare].empty();
    entry.has_block_column = !table_.headers[kBlock].empty();
    entry.has_solar_column = !table_.headers[kSolar].empty();
    if (!row.cells[kPublicKey].empty()) {
      FIELDMESH_TRY_ASSIGN(entry.public_key, parse_public_key(row.cells[kPublicKey]));
    }
    return parse_positions(row, entry);
  }

  Result<> parse_positions(const TableRow& row, Site& site) const {
    if (!row.cells[kX].empty() || !row.cells[kY].empty()) {
      SitePosition& position = site.position.emplace();
      FIELDMESH_TRY_ASSIGN(position.x_m, parse_metres(row, kX));
      FIELDMESH_TRY_ASSIGN(position.y_m, parse_metres(row, kY));
    }
    if (!row.cells[kLatitude].empty() || !row.cells[kLongitude].empty()) {
      GeoPosition& position = site.geo_position.emplace();
      FIELDMESH_TRY_ASSIGN(position.latitude, parse_degrees(row, Axis::kLatitude));
      FIELDMESH_TRY_ASSIGN(position.longitude, parse_degrees(row, Axis::kLongitude));
    } else if (!site.position && !row.cells[kGeoPosition].empty()) {
      site.geo_position = parse_geo_position(row.cells[kGeoPosition]);
      if (!site.geo_position) {
        return make_cell_error(row, kGeoPosition,
                               "must be a latitude and a longitude, such as 52.6301, -2.1802");
      }
    }
    if (site.geo_position == GeoPosition{}) {
      return make_input_error(
          "id {} is at latitude 0, longitude 0, which a GPS receiver writes when it has no fix; "
          "correct it or leave it empty",
          site.id);
    }
    return {};
  }

  /// The first unambiguous value in metres determines the separator for the whole table.
  std::optional<char> find_decimal_separator() const {
    for (const TableRow& row : table_.rows) {
      for (const Column column : {kX, kY}) {
        if (auto separator = infer_decimal_separator(row.cells[column])) return separator;
      }
    }
    return std::nullopt;
  }

  Result<double> parse_metres(const TableRow& row, Column column) const {
    const std::string& cell = row.cells[column];
    const std::optional<double> value = parse_decimal(cell, decimal_separator_.value_or('.'));
    if (!value || std::abs(*value) > kMaxCoordinateMetres) {
      return make_cell_error(row, column,
                             fmt::format("must be a number of metres up to {:.0f}, such as 1234{}5",
                                         kMaxCoordinateMetres, decimal_separator_.value_or('.')));
    }
    if (!decimal_separator_ && cell.find_first_of(".,") != cell.npos) {
      return make_cell_error(row, column,
                             "is ambiguous; remove the thousands separator or use 2 decimals");
    }
    return *value;
  }

  /// GIS tools also name longitude and latitude X and Y. As metres, most sites would then coincide.
  Result<> check_metre_units() const {
    std::size_t position_count = 0;
    std::size_t degree_count = 0;
    for (const RosterEntry& entry : roster_) {
      if (!entry.position) continue;
      ++position_count;
      const auto [x, y] = *entry.position;
      degree_count += std::max(std::abs(x), std::abs(y)) <= 180 &&
                      (x != std::round(x) || y != std::round(y)) &&
                      std::hypot(x - center_->position.x_m, y - center_->position.y_m) < 1;
    }
    if (degree_count < 2 || 2 * degree_count <= position_count) return {};
    return make_input_error(
        "columns {:?} and {:?} are read as metres, but hold degrees; name them longitude and "
        "latitude",
        table_.headers[kX], table_.headers[kY]);
  }

  Result<> check_distance(const TableRow& /*row*/, RosterEntry& entry) {
    return center_->check_distance(entry);
  }

  Result<> check_position(const TableRow& /*row*/, RosterEntry& entry) {
    if (entry.position || entry.is_spare) return {};
    return make_input_error(
        "id {} has no position; give x_m and y_m, or latitude and longitude, in every row",
        entry.id);
  }

  Result<> assign_pump(const TableRow& row, RosterEntry& entry) {
    entry.has_explicit_pump = !row.cells[kPump].empty();
    if (entry.role == Role::kPump) return {};
    FIELDMESH_TRY_ASSIGN(entry.pump_id, entry.has_explicit_pump ? find_named_pump(row)
                                                                : find_nearest_pump(entry, pumps_));
    return {};
  }

  Result<NodeId> find_named_pump(const TableRow& row) const {
    const std::optional<NodeId> id = parse_id_cell(row.cells[kPump]);
    const std::wstring name = fold_name(row.cells[kPump]);
    std::vector<NodeId> matches;
    for (const Site* pump : pumps_) {
      if (pump->id == id || pump_names_.at(pump->id) == name) matches.push_back(pump->id);
    }
    if (matches.size() == 1) return matches.front();
    if (matches.empty()) return make_cell_error(row, kPump, "is not the id or site name of a pump");
    return make_cell_error(row, kPump, fmt::format("matches pumps {}", fmt::join(matches, ", ")));
  }

  const Table& table_;
  bool require_positions_;
  std::optional<char> decimal_separator_;
  Roster roster_;
  std::optional<FieldCenter> center_;
  std::unordered_map<NodeId, std::size_t> row_numbers_;
  std::vector<const Site*> pumps_;
  std::unordered_map<NodeId, decltype(fold_name(""))> pump_names_;
};

}  // namespace

Result<NodeId> find_nearest_pump(const Site& site, std::span<const Site* const> pumps) {
  // A spare gets the pump of the site at which it is installed.
  if (pumps.size() == 1 || (site.is_spare && !site.position)) return pumps.front()->id;
  const auto has_position = [](const Site* pump) { return pump->position.has_value(); };
  if (!site.position || !std::ranges::all_of(pumps, has_position)) {
    return make_input_error("id {} has no pump; name one, or give positions for it and all pumps",
                            site.id);
  }
  const auto compute_distance = [&](const Site* pump) {
    return std::hypot(pump->position->x_m - site.position->x_m,
                      pump->position->y_m - site.position->y_m);
  };
  return std::ranges::min(pumps, {}, compute_distance)->id;
}

std::vector<std::string_view> get_id_headers() {
  return {"id", "device id", "node id", "controller id"};
}

std::vector<std::string_view> get_site_headers() { return {"site", "site name", "name"}; }

Result<Roster> parse_roster(std::string_view bytes, const RosterOptions& options) {
  FIELDMESH_TRY_ASSIGN(const std::string text,
                       decode_text(bytes, options.encoding, options.on_note));
  FIELDMESH_TRY_ASSIGN(const Table table, parse_table(text, get_columns()));
  for (const std::string& header : table.ignored_headers) {
    if (options.on_note) options.on_note(fmt::format("column {:?} is not used", header));
  }
  return RosterParser(table, options.require_positions).parse_rows();
}

Result<Roster> read_roster(const std::filesystem::path& path, const RosterOptions& options) {
  FIELDMESH_TRY_ASSIGN(const std::string bytes, read_file(path, kMaxRosterBytes));
  return add_context(path.native(), parse_roster(bytes, options));
}

}  // namespace fieldmesh

#include "station/program.h"

#include <cctz/civil_time.h>
#include <cctz/time_zone.h>

#include <regex>

#include "station/host_time_zone.h"

namespace fieldmesh::station {
namespace {

constexpr std::array<std::string_view, 7> kDayNames{"monday", "tuesday",  "wednesday", "thursday",
                                                    "friday", "saturday", "sunday"};
constexpr std::size_t kDayAbbreviationLength = 3;
constexpr std::size_t kMaxStepCount = 200;
constexpr std::size_t kMaxDefinitionBytes = 65536;
constexpr int kMaxDefinitionDepth = 3;
/// A shorter step leaves no time between an open's expiry and its end.
constexpr std::chrono::seconds kMinStepDuration{10};
/// Also bounds the recursion of the regular expressions.
constexpr std::size_t kMaxProgramTextBytes = 40;

bool matches_pattern(const std::string& text, const char* pattern, std::smatch& fields) {
  return text.size() <= kMaxProgramTextBytes && std::regex_match(text, fields, std::regex(pattern));
}

std::optional<cctz::time_zone> find_time_zone(const std::string& name) {
  // The library would also take a file's path.
  static const std::regex kPattern(R"([A-Z][\w+/-]*)");
  cctz::time_zone zone;
  if (name.size() <= kMaxProgramTextBytes && std::regex_match(name, kPattern) &&
      cctz::load_time_zone(name, &zone)) {
    return zone;
  }
  return std::nullopt;
}

cctz::time_zone load_time_zone(const std::string& name) {
  if (const auto zone = find_time_zone(name)) return *zone;
  throw ServiceError(kBadRequest, "time_zone {:?} is unknown; use a name such as Europe/Madrid",
                     name);
}

std::string take_time_zone(client::Request& fields) {
  if (const auto name = fields.take_optional<std::string>("time_zone")) return *name;
  if (const auto name = find_host_time_zone()) return *name;
  throw ServiceError(kBadRequest,
                     "the host's time zone has no known name; give a time_zone such as "
                     "Europe/Madrid");
}

/// The name is a part of request ids, in which a slash ends it.
std::string parse_program_name(const std::string& name) {
  const auto is_reserved = [](unsigned char byte) {
    return byte < ' ' || byte == '/' || byte == 0x7F;
  };
  if (name.empty() || name.size() > kMaxProgramTextBytes || trim_whitespace(name) != name ||
      std::ranges::any_of(name, is_reserved)) {
    throw ServiceError(kBadRequest,
                       "name must have 1 to {} bytes, without a slash, a control character, or a "
                       "space at either end",
                       kMaxProgramTextBytes);
  }
  return name;
}

std::chrono::seconds parse_start(const std::string& text) {
  std::smatch fields;
  if (!matches_pattern(text, R"(([01]?\d|2[0-3]):([0-5]\d)(?::([0-5]\d))?)", fields))
    throw ServiceError(kBadRequest, "start must be a time from 00:00 to 23:59, but is {:?}", text);
  return std::chrono::hours(std::stoi(fields[1])) + std::chrono::minutes(std::stoi(fields[2])) +
         std::chrono::seconds(fields[3].matched ? std::stoi(fields[3]) : 0);
}

std::bitset<7> parse_days(const Json& names) {
  std::bitset<7> days;
  if (names.is_null()) return days.set();
  if (!names.is_array() || names.empty())
    throw ServiceError(kBadRequest, "days must be a list of at least one of mon to sun");
  for (const Json& name : names) {
    const std::string text =
        name.is_string() ? to_lower_case(trim_whitespace(name.get<std::string>())) : "";
    const auto* day = std::ranges::find_if(kDayNames, [&](std::string_view day_name) {
      return text.size() >= kDayAbbreviationLength && day_name.starts_with(text);
    });
    if (day == kDayNames.end())
      throw ServiceError(kBadRequest, "days has {}; expected mon, tue, wed, thu, fri, sat or sun",
                         name.dump());
    days.set(day - kDayNames.begin());
  }
  return days;
}

std::vector<ProgramStep> parse_steps(const Json& entries) {
  if (!entries.is_array() || entries.empty() || entries.size() > kMaxStepCount)
    throw ServiceError(kBadRequest, "steps must be a list of 1 to {} steps", kMaxStepCount);
  std::vector<ProgramStep> steps;
  for (const Json& entry : entries) {
    client::Request fields(entry.dump());
    steps.push_back({fields.take_required<std::string>("block"),
                     fields.take_required<std::chrono::seconds>("duration_s")});
    fields.reject_unknown_fields();
    if (steps.back().duration < kMinStepDuration || steps.back().duration > kMaxRunDuration) {
      throw ServiceError(kBadRequest, "the duration of step {} must be from {} s to {} h",
                         steps.size(), kMinStepDuration.count(), kMaxRunDuration.count());
    }
  }
  return steps;
}

}  // namespace

bool is_known_time_zone(const std::string& name) { return find_time_zone(name).has_value(); }

Program parse_program(std::string_view text) {
  const auto limit_depth = [](int depth, Json::parse_event_t /*event*/, Json& /*value*/) {
    if (depth > kMaxDefinitionDepth)
      throw ServiceError(kBadRequest, "the program is nested too deeply");
    return true;
  };
  if (text.size() > kMaxDefinitionBytes)
    throw ServiceError(kBadRequest, "a program may have at most {} bytes", kMaxDefinitionBytes);
  Json object = Json::parse(text, limit_depth, /*allow_exceptions=*/false);
  if (!object.is_object()) throw ServiceError(kBadRequest, "a program must be a JSON object");
  const Json days = object["days"];
  const Json steps = object["steps"];
  object.erase("days");
  object.erase("steps");
  if (object["max_open"].is_null()) object.erase("max_open");
  client::Request fields(object.dump());
  Program program{.name = parse_program_name(fields.take_required<std::string>("name")),
                  .start = parse_start(fields.take_required<std::string>("start")),
                  .days = parse_days(days),
                  .time_zone = take_time_zone(fields),
                  .steps = parse_steps(steps),
                  .max_open_count = fields.take_optional<std::uint64_t>("max_open")};
  fields.reject_unknown_fields();
  load_time_zone(program.time_zone);
  if (program.max_open_count == 0U) throw ServiceError(kBadRequest, "max_open must be at least 1");
  return program;
}

Json encode_program(const Program& program) {
  const std::chrono::hh_mm_ss start(program.start);
  std::string start_text =
      fmt::format("{:02}:{:02}", start.hours().count(), start.minutes().count());
  if (start.seconds().count() != 0) start_text += fmt::format(":{:02}", start.seconds().count());
  Json days = Json::array();
  for (std::size_t index = 0; index < kDayNames.size(); ++index) {
    if (program.days[index]) days.push_back(kDayNames[index].substr(0, kDayAbbreviationLength));
  }
  Json steps = Json::array();
  for (const auto& [block, duration] : program.steps)
    steps.push_back({{"block", block}, {"duration_s", duration.count()}});
  return {{"name", program.name},
          {"start", start_text},
          {"days", days},
          {"time_zone", program.time_zone},
          {"steps", steps},
          {"max_open", program.max_open_count ? Json(*program.max_open_count) : Json()}};
}

std::vector<Occurrence> list_occurrences(const Program& program, WallTime after, WallTime last) {
  const cctz::time_zone zone = load_time_zone(program.time_zone);
  const auto get_local_day = [&zone](WallTime time) {
    return cctz::civil_day(cctz::convert(std::chrono::floor<std::chrono::seconds>(time), zone));
  };
  std::vector<Occurrence> occurrences;
  for (cctz::civil_day day = get_local_day(after) - 1; day <= get_local_day(last) + 1; ++day) {
    const cctz::civil_second local_time = cctz::civil_second(day) + program.start.count();
    const WallTime time = cctz::convert(local_time, zone);
    if (!program.days[to_underlying(cctz::get_weekday(day))] || time <= after || time > last)
      continue;
    const cctz::time_zone utc = cctz::utc_time_zone();
    occurrences.push_back(
        {cctz::format("%Y-%m-%dT%H:%M:%S", cctz::convert(local_time, utc), utc), time});
  }
  return occurrences;
}

std::string format_local_time(WallTime time, const std::string& time_zone) {
  return cctz::format("%a %Y-%m-%d %H:%M:%S %Ez", time,
                      find_time_zone(time_zone).value_or(cctz::utc_time_zone()));
}

}  // namespace fieldmesh::station

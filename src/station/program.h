// The definition of an irrigation program, and its calendar. See docs/programs.md.
#pragma once

#include <bitset>
#include <vector>

#include "pump/wall_clock.h"
#include "station/service_error.h"

namespace fieldmesh::station {

struct ProgramStep {
  std::string block;
  std::chrono::seconds duration;
};

struct Program {
  std::string name;
  /// After midnight, on the clocks of `time_zone`.
  std::chrono::seconds start;
  /// Bit 0 is Monday.
  std::bitset<7> days;
  std::string time_zone;
  std::vector<ProgramStep> steps;
  std::optional<std::uint64_t> max_open_count;
};

/// One start of a program.
struct Occurrence {
  /// Such as 2027-01-11T22:00:00. No clock step or change of offset gives a start another one.
  std::string local_time;
  WallTime time;
};

/// The shortest day has 23 hours, so a run ends before the next one starts.
inline constexpr std::chrono::hours kMaxRunDuration{23};

bool is_known_time_zone(const std::string& name);
/// `text` is a JSON object. Throws on bad input.
Program parse_program(std::string_view text);
Json encode_program(const Program& program);

/// Returns the starts in (`after`, `last`], oldest first. A local time that is repeated counts the
/// first time, and one that is skipped counts at the moment of the change.
std::vector<Occurrence> list_occurrences(const Program& program, WallTime after, WallTime last);
/// Returns text such as "Mon 2027-01-11 22:00:00 +01:00". An unknown `time_zone` counts as UTC.
std::string format_local_time(WallTime time, const std::string& time_zone);

}  // namespace fieldmesh::station

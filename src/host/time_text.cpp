#include "host/time_text.h"

#include <fmt/compile.h>

#include <regex>

namespace fieldmesh {

namespace chrono = std::chrono;

std::string format_time(CalendarTime time) {
  const auto midnight = chrono::floor<chrono::days>(time);
  const chrono::year_month_day date(midnight);
  const chrono::hh_mm_ss clock(time - midnight);
  return fmt::format(FMT_COMPILE("{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z"), int{date.year()},
                     unsigned{date.month()}, unsigned{date.day()}, clock.hours().count(),
                     clock.minutes().count(), clock.seconds().count(), clock.subseconds().count());
}

Result<CalendarTime> parse_calendar_time(std::string_view parameter, const std::string& text) {
  static const std::regex pattern(
      R"((\d{4})-(\d\d)-(\d\d))"
      R"((?:[T ]([01]\d|2[0-3]):([0-5]\d)(?::([0-5]\d)(?:[.,](\d{1,9}))?)?)"
      R"((?:Z|([+-])([01]\d)(?::?([0-5]\d))?))?)",
      std::regex::icase);
  if (std::smatch match; std::regex_match(text, match, pattern)) {
    const auto get_number = [&](int group) {
      return match[group].matched ? std::stoi(match[group]) : 0;
    };
    if (const auto date = chrono::year(get_number(1)) / get_number(2) / get_number(3); date.ok()) {
      const chrono::minutes offset(get_number(9) * 60 + get_number(10));
      // Stored times have whole milliseconds, so rounding up keeps every comparison with them.
      const auto fraction = chrono::ceil<chrono::milliseconds>(
          chrono::nanoseconds(std::stoi(fmt::format("{:0<9}", match.str(7)))));
      return chrono::sys_days(date) + chrono::hours(get_number(4)) +
             chrono::minutes(get_number(5)) + chrono::seconds(get_number(6)) + fraction +
             (match[8] == "-" ? offset : -offset);
    }
  }
  return make_input_error(
      "{} must be a date such as 2027-01-08, or a time with its zone such as "
      "2027-01-08T06:00:00Z; in a URL, write the + of an offset as %2B",
      parameter);
}

}  // namespace fieldmesh

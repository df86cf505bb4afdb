#pragma once

#include <nlohmann/json.hpp>
#include <vector>

namespace fieldmesh::harness {

using Json = nlohmann::ordered_json;

/// Replaces invalid UTF-8, which a scenario's file name may contain.
inline std::string serialize_json(const Json& json, int indent = -1) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

double round_to_digits(double value, int decimal_digit_count);

/// Returns the nearest-rank percentile of ascending values, or 0 if there are none.
double get_percentile(const std::vector<double>& sorted_values, std::size_t percent);

/// Returns {"p50", "p99", "max"}.
Json summarize_distribution(std::vector<double> values);

}  // namespace fieldmesh::harness

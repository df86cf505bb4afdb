#include "harness/report/distribution.h"

#include <algorithm>
#include <cmath>

namespace fieldmesh::harness {

double round_to_digits(double value, int decimal_digit_count) {
  const double scale = std::pow(10.0, decimal_digit_count);
  return std::round(value * scale) / scale;
}

double get_percentile(const std::vector<double>& sorted_values, std::size_t percent) {
  if (sorted_values.empty()) return 0;
  const std::size_t rank = std::max<std::size_t>((sorted_values.size() * percent + 99) / 100, 1);
  return round_to_digits(sorted_values[rank - 1], 6);
}

Json summarize_distribution(std::vector<double> values) {
  std::ranges::sort(values);
  return {{"p50", get_percentile(values, 50)},
          {"p99", get_percentile(values, 99)},
          {"max", get_percentile(values, 100)}};
}

}  // namespace fieldmesh::harness

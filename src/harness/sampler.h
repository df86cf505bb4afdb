#pragma once

#include <initializer_list>

#include "harness/random_streams.h"

namespace fieldmesh::harness {

/// The distributions of the random scenario generator. Never draw twice in the arguments of one
/// call: their order of evaluation depends on the compiler.
class Sampler {
 public:
  explicit Sampler(std::uint64_t seed) : random_(create_random(seed, RandomStream::kScenario)) {}

  /// Returns an independent sampler, and draws nothing from this one.
  Sampler derive_sampler() const { return Sampler(random_.derive_stream(0).draw_bits()); }

  double draw_real(double min, double max) { return draw_uniform(random_, min, max); }
  /// Both bounds are inclusive.
  int draw_integer(int min, int max) {
    return min + static_cast<int>(random_.draw_below(max - min + 1));
  }
  bool draw_boolean(double probability) { return random_.draw_fraction() < probability; }

  template <typename Range>
  const auto& draw_element(const Range& range) {
    return std::data(range)[random_.draw_below(static_cast<std::uint32_t>(std::size(range)))];
  }
  template <typename Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return draw_element(values);
  }

 private:
  radio::Random random_;
};

}  // namespace fieldmesh::harness

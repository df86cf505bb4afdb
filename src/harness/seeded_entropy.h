#pragma once

#include "core/platform/platform.h"
#include "radio/random.h"

namespace fieldmesh::harness {

/// Reproducible and therefore not secure. Only for scenarios.
class SeededEntropy final : public Entropy {
 public:
  explicit SeededEntropy(radio::Random random) : random_(random) {}

  void fill_random(MutableByteView output) override {
    std::uint64_t bits = 0;
    for (std::size_t index = 0; index < output.size(); ++index, bits >>= 8U) {
      if (index % sizeof(bits) == 0) bits = random_.draw_bits();
      output[index] = static_cast<std::uint8_t>(bits);
    }
  }

 private:
  radio::Random random_;
};

}  // namespace fieldmesh::harness

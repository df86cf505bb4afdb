#pragma once

#include <stdexcept>

namespace fieldmesh {

/// A PumpStore cannot read or write its disk. The pump keeps running without that data.
class StoreError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace fieldmesh

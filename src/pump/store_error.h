#pragma once

#include <stdexcept>

namespace fieldmesh {

/// A PumpStore cannot read or write its disk. The pump keeps running without that data.
class StoreError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Returns false if `access` has thrown a StoreError. The store itself reports a damaged page.
template <typename Function>
bool try_store_access(const Function& access) {
  try {
    access();
    return true;
  } catch (const StoreError&) {
    return false;
  }
}

}  // namespace fieldmesh

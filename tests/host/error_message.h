#pragma once

#include "host/result.h"

namespace fieldmesh {

template <typename T>
std::string get_error_message(const Result<T>& result) {
  return result ? "(no error)" : result.error().message;
}

}  // namespace fieldmesh

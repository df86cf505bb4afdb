#include "host/host_boot.h"

#include <fstream>
#include <random>

namespace fieldmesh {

std::uint64_t get_host_boot_id() {
  static const std::uint64_t id = [] {
    std::string text;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
    return text.empty() ? std::random_device()() : std::hash<std::string>()(text);
  }();
  return id;
}

}  // namespace fieldmesh

#pragma once

#include <cstdint>

namespace fieldmesh {

/// Storage beside the flash for the RequestTag and MessageTag values that the inbox evicts. With
/// it, a controller never forgets a request id.
class TagArchive {
 public:
  /// Takes effect at once, and is durable after save_tags(). `tag` may be present already.
  virtual void add_tag(std::uint64_t tag) = 0;
  /// The host repeats a failed write by itself, because the inbox does not wait for it.
  virtual void save_tags() = 0;
  virtual bool contains_tag(std::uint64_t tag) const = 0;

 protected:
  ~TagArchive() = default;
};

}  // namespace fieldmesh

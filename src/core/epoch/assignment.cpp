#include "core/epoch/assignment.h"

#include <algorithm>

#include "core/wire/codec.h"

namespace fieldmesh {

bool AssignmentState::add_table(AssignmentTableId id) {
  if (id.version == 0 || id.version < version_) return false;
  if (id.version > version_) hashes_.clear();
  if (hashes_.full() || std::ranges::count(hashes_, id.hash) != 0) return false;
  version_ = id.version;
  hashes_.push_back(id.hash);
  std::uint32_t* const last = hashes_.end() - 1;
  std::rotate(std::upper_bound(hashes_.begin(), last, id.hash), last, hashes_.end());
  return true;
}

std::uint32_t AssignmentState::get_epoch_increment() const {
  if (version_ == 0) return 0;
  return static_cast<std::uint32_t>((version_ - 1U) * kMaxTableCount + hashes_.size());
}

auto AssignmentState::encode_state() const -> ByteBuffer<2 + 4 * kMaxTableCount> {
  ByteBuffer<2 + 4 * kMaxTableCount> bytes;
  Writer writer(bytes);
  writer.write_u16(version_);
  for (const std::uint32_t hash : hashes_) writer.write_u32(hash);
  return bytes;
}

}  // namespace fieldmesh

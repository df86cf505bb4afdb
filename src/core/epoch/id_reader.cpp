#include "core/epoch/id_reader.h"

namespace fieldmesh {

bool IdReader::seek_id(const EncodedId& id) {
  if (has_id() && peek_id() < id && run_[run_.size() - 1] < id) {
    const std::size_t run_end = run_index_ + run_.size();
    const std::size_t upper_bound = order_.find_upper_bound(id, run_end, order_.get_id_count());
    index_ = std::max(run_end, upper_bound - 1);
  }
  while (has_id() && peek_id() < id) skip_id();
  return has_id() && peek_id() == id;
}

}  // namespace fieldmesh

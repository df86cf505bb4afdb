#include "client/firmware_request.h"

#include "core/update/update_slot.h"

namespace fieldmesh::client {

std::vector<Json> build_stage_requests(const SignedUpdate& update) {
  const std::vector<ChunkMessage> messages = list_chunk_messages(update);
  std::vector<Json> requests;
  // One page takes one sync, between which the node handles frames.
  for (std::size_t first = 0; first < messages.size() || first == 0;
       first += kUpdateChunksPerPage) {
    std::string chunks;
    for (std::size_t index = first; index < std::min(first + kUpdateChunksPerPage, messages.size());
         ++index)
      chunks += encode_hex(messages[index].chunk);
    requests.push_back({{"method", "firmware_stage"},
                        {"manifest", encode_hex(encode_manifest(update.manifest))},
                        {"first_chunk", first},
                        {"chunks", chunks}});
  }
  return requests;
}

}  // namespace fieldmesh::client

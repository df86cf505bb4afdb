#include "daemon/station_methods.h"

namespace fieldmesh::daemon {
namespace {

/// The node handles no frame while it deletes one batch.
constexpr std::uint32_t kPruneBatchSize = 250;

}  // namespace

Json list_revocations(const RevocationLog& log, const Request& request) {
  request.reject_unknown_fields();
  Json revoked = Json::array();
  for (auto id = log.find_next_revoked(kNoNode); id; id = log.find_next_revoked(*id)) {
    revoked.push_back(*id);
  }
  return {{"epoch", log.get_state().epoch},
          {"state_digest", encode_hex(log.get_state().digest)},
          {"revoked", std::move(revoked)}};
}

Json prune_inbox(station::SqlitePumpStore& store, Request& request) {
  const InboxCursor last{request.take_required<std::uint64_t>("through")};
  request.reject_unknown_fields();
  const Result<std::size_t> deleted_count = store.prune_inbox(last, kPruneBatchSize);
  if (!deleted_count) throw RequestFailure(kStorageFailure, deleted_count.error().message);
  return {{"deleted_count", *deleted_count}};
}

}  // namespace fieldmesh::daemon

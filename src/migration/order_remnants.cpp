#include "migration/order_remnants.h"

namespace fieldmesh {
namespace {

/// Returns the end of the intact order that starts at `position`, if there is one.
std::optional<LogPosition> find_order_end(const RecordLog& log, LogPosition position) {
  if (position % kFlashWordBytes != 0) return std::nullopt;
  const std::optional<Record> record = log.read_record(position);
  if (!record || record->type != RecordType::kOrderHead) return std::nullopt;
  const StoredOrder order(log, position);
  return order.is_intact() ? std::optional(order.get_end()) : std::nullopt;
}

}  // namespace

IdIndexSet find_remnant_ids(Flash& flash, const StoredOrder& order) {
  IdIndexSet ids;
  // Unlike the log of an OrderStore, this one includes the pages before the first intact order.
  const RecordLog log(flash, kOrderRegion, 0);
  for (LogPosition position = log.get_begin(); position < log.get_end();) {
    const std::uint32_t page = get_page(position);
    const LogPosition page_end = get_page_begin(page + 1);
    position = std::max(position, get_page_begin(page) + kPageHeaderBytes);
    const bool is_searched = log.has_older_version(page);
    while (is_searched && position + kRevokedIdBytes <= page_end) {
      if (const auto order_end = find_order_end(log, position)) {
        position = *order_end;
        continue;
      }
      EncodedId id;
      log.read_bytes(position++, id);
      if (order.contains_id(id)) ids[order.find_upper_bound(id) - 1] = true;
    }
    position = std::max(position, page_end);
  }
  return ids;
}

}  // namespace fieldmesh

#include "core/epoch/order_retry.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

bool is_refusal(const RevocationLog::Result& result) {
  return result == tl::unexpected(OrderError::kStorageFailure);
}

}  // namespace

void OrderRetry::record_order(const RevocationLog::Result& result, ByteView bytes, Instant now) {
  if (result != OrderOutcome::kIncomplete && !is_refusal(result)) return;
  orders_.resize(refused_size_);
  record_chunk(result, bytes, now);
}

void OrderRetry::record_chunk(const RevocationLog::Result& result, ByteView bytes, Instant now) {
  if (result != OrderOutcome::kIncomplete && !is_refusal(result)) return;
  Writer writer(orders_);
  writer.write_bytes(bytes.first(std::min(bytes.size(), writer.get_remaining_size())));
  const ByteView refused = ByteView(orders_).first(refused_size_);
  const ByteView order = ByteView(orders_).subspan(refused_size_);
  if (!is_refusal(result) || !parse_order(order)) return;
  if (std::search(refused.begin(), refused.end(), order.begin(), order.end()) != refused.end())
    return;
  refused_size_ = orders_.size();
  retry_at_ = std::min(retry_at_, now + kOrderRetryInterval);
}

void OrderRetry::retry_orders(RevocationLog& revocations, Instant now) {
  retry_at_ = now + kOrderRetryInterval;
  while (refused_size_ > 0) {
    const std::size_t size = parse_order_header(orders_)->get_layout().get_total_size();
    if (is_refusal(revocations.add_refused_order(ByteView(orders_).first(size)))) return;
    std::shift_left(orders_.begin(), orders_.end(), static_cast<std::ptrdiff_t>(size));
    orders_.resize(orders_.size() - size);
    refused_size_ -= size;
  }
  retry_at_ = kNever;
}

}  // namespace fieldmesh

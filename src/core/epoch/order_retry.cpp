#include "core/epoch/order_retry.h"

#include <utility>

namespace fieldmesh {

void OrderRetry::record_result(const RevocationLog::Result& result, ByteView order, Instant now) {
  const bool has_write_failed = result == tl::unexpected(OrderError::kStorageFailure);
  if (has_write_failed || result == tl::unexpected(OrderError::kLimitExceeded)) failed_at_ = now;
  if (!has_write_failed || order.empty() || order.size() > Order::capacity()) return;
  const auto is_same = [&](const Order& other) { return std::ranges::equal(order, other); };
  if (!orders_.full() && std::ranges::none_of(orders_, is_same)) orders_.push_back(Order(order));
}

Instant OrderRetry::get_deadline() const {
  if (!failed_at_) return kNever;
  return *failed_at_ + (orders_.empty() ? kLostOrderTimeout : kOrderRetryInterval);
}

void OrderRetry::handle_deadline(Instant now) {
  if (orders_.empty()) {
    failed_at_.reset();
    return revocations_.abandon_unstored_orders();
  }
  for (const Order& order : std::exchange(orders_, {}))
    record_result(revocations_.add_order(order), order, now);
}

}  // namespace fieldmesh

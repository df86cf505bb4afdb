#include "core/epoch/token_window.h"

#include <algorithm>

namespace fieldmesh {

void TokenWindow::restore_token(const OrderToken& token) {
  advance_to(token);
  use_counts_.fill(UINT8_MAX);
}

void TokenWindow::add_signed_token(const OrderToken& token) {
  advance_to(token);
  // Any other head with this token is forged.
  const int age = newest_->index - token.index;
  if (age < kWindowSize) use_counts_[age] = UINT8_MAX;
}

void TokenWindow::advance_to(const OrderToken& token) {
  const int gap = newest_ ? std::min(token.index - newest_->index, kWindowSize) : kWindowSize;
  if (gap <= 0) return;
  newest_ = token;
  std::fill(use_counts_.begin(), std::shift_right(use_counts_.begin(), use_counts_.end(), gap), 0);
}

bool TokenWindow::try_advance(const OrderToken& token) {
  if (!newest_ || token.index <= newest_->index || token.index - newest_->index > kMaxGap ||
      !is_predecessor(*newest_, token)) {
    return false;
  }
  advance_to(token);
  has_advanced_ = true;
  return true;
}

bool TokenWindow::try_use_token(const OrderToken& token, std::uint8_t max_use_count) {
  if (!newest_) return false;
  const int age = newest_->index - token.index;
  if (age >= kWindowSize) return false;
  if (age < 0) {
    if (!try_advance(token)) return false;
  } else if (use_counts_[age] >= max_use_count || !is_predecessor(token, *newest_)) {
    return false;
  }
  ++use_counts_[std::max(age, 0)];
  return true;
}

bool TokenWindow::is_predecessor(const OrderToken& earlier, OrderToken later) const {
  while (later.index > earlier.index) later = compute_previous_token(crypto_, root_key_, later);
  return later.value == earlier.value;
}

}  // namespace fieldmesh

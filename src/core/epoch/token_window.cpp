#include "core/epoch/token_window.h"

#include <algorithm>

namespace fieldmesh {

void TokenWindow::restore_token(const OrderToken& token) {
  advance_to(token);
  get_chain(token).use_counts.fill(UINT8_MAX);
}

void TokenWindow::select_duty_chain(std::uint16_t serial, const OrderToken::Value& anchor) {
  if (std::exchange(duty_serial_, serial) == serial) return;
  const OrderToken token{kDutyAnchorIndex, anchor};
  get_chain(token) = {};
  restore_token(token);
}

void TokenWindow::add_signed_token(const OrderToken& token) {
  advance_to(token);
  auto& [newest, use_counts] = get_chain(token);
  // Any other head with this token is forged.
  const int age = newest->index - token.index;
  if (age < kWindowSize) use_counts[age] = UINT8_MAX;
}

void TokenWindow::advance_to(const OrderToken& token) {
  auto& [newest, use_counts] = get_chain(token);
  const int gap = newest ? std::min(token.index - newest->index, kWindowSize) : kWindowSize;
  if (gap <= 0) return;
  newest = token;
  std::fill(use_counts.begin(), std::shift_right(use_counts.begin(), use_counts.end(), gap), 0);
}

bool TokenWindow::try_advance(const OrderToken& token) {
  const std::optional<OrderToken>& newest = get_chain(token).newest;
  if (!newest || token.index <= newest->index || token.index - newest->index > kMaxGap ||
      !is_predecessor(*newest, token)) {
    return false;
  }
  advance_to(token);
  has_advanced_ = true;
  return true;
}

bool TokenWindow::try_use_token(const OrderToken& token, std::uint8_t max_use_count) {
  auto& [newest, use_counts] = get_chain(token);
  if (!newest) return false;
  const int age = newest->index - token.index;
  if (age >= kWindowSize) return false;
  if (age < 0) {
    if (!try_advance(token)) return false;
  } else if (use_counts[age] >= max_use_count || !is_predecessor(token, *newest)) {
    return false;
  }
  ++use_counts[std::max(age, 0)];
  return true;
}

bool TokenWindow::is_predecessor(const OrderToken& earlier, OrderToken later) const {
  while (later.index > earlier.index) later = compute_previous_token(crypto_, root_key_, later);
  return later.value == earlier.value;
}

}  // namespace fieldmesh

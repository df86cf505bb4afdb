#include "radio/bursty_loss.h"

#include <cmath>

namespace fieldmesh::radio {

BurstyLoss::BurstyLoss(const LinkTable& table, double loss, Random random)
    : table_(table), random_(random), losses_{loss}, loss_indices_(table.get_node_count()) {}

void BurstyLoss::set_loss(double loss) {
  losses_ = {loss};
  std::ranges::fill(loss_indices_, 0);
}

void BurstyLoss::set_loss(double loss, std::span<const NodeIndex> nodes) {
  for (const NodeIndex node : nodes) {
    loss_indices_[node] = static_cast<std::uint32_t>(losses_.size());
  }
  losses_.push_back(loss);
}

// A two-state Markov chain equals a Poisson process at whose points the state is drawn anew, here
// bad with probability `loss`. So only the last point before `time` matters. Time is divided into
// bins of one mean gap, and each bin's points are generated from its end towards its start, as
// products of uniform variates: a point at distance d from the end has the product exp(-d).
bool BurstyLoss::is_bad(NodeIndex first, NodeIndex second, MediumTime time) const {
  const double loss = losses_.size() == 1
                          ? losses_[0]
                          : losses_[std::max(loss_indices_[first], loss_indices_[second])];
  if (loss <= 0 || loss >= 1) return loss >= 1;

  const double position = time / (kMeanBadStateDuration * (1 - loss));
  auto bin = static_cast<std::int64_t>(position);
  const float bin_start_product = std::exp(-1.0F);
  float max_product = std::exp(static_cast<float>(position - static_cast<double>(bin + 1)));
  const Random link_random = random_.derive_stream(
      get_pair_key(table_.get_original_index(first), table_.get_original_index(second)));
  for (;; --bin, max_product = 1) {
    Random random = link_random.derive_stream(bin);
    float product = random.draw_fraction();
    while (product > max_product) product *= random.draw_fraction();
    // The state needs its own stream: the next variate of `random` positions the previous point.
    if (product >= bin_start_product) return random.derive_stream(0).draw_fraction() < loss;
  }
}

}  // namespace fieldmesh::radio

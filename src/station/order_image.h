#pragma once

#include <memory>
#include <string>

#include "core/epoch/revocation_log.h"

namespace fieldmesh::station {

inline constexpr std::size_t kFlashImageBytes = kFlashPageCount * kFlashPageBytes;

/// The order log of a flash image, in memory. It runs the node's own RevocationLog.
class OrderImage {
 public:
  /// Loads the intact orders of `image`, which may have any size and contents. The log is empty if
  /// they belong to another root than `root_key`.
  OrderImage(std::string image, const RootPublicKey& root_key);
  OrderImage(OrderImage&& other) noexcept;
  OrderImage& operator=(OrderImage&& other) noexcept;
  ~OrderImage();

  const RevocationLog& get_log() const;
  std::string get_bytes() const;

  /// Makes this log the union of both. Returns false if it is unchanged, because `other` adds
  /// nothing. If the union exceeds a node's limits, the log with the higher epoch stays whole.
  bool merge_orders(OrderImage other);

 private:
  struct Components;

  /// Returns true if it has stored an order.
  bool add_orders(const RevocationLog& other);
  /// Stores a duty order of a void or closed key if it revokes a further id. The log takes none,
  /// because it changes no state, but a node that has applied one refuses its ids for good.
  bool append_expired_order(ByteView order);

  std::unique_ptr<Components> components_;
};

/// Erases every page of `image` that holds no orders, and so the epoch key. The result has
/// kFlashImageBytes.
std::string extract_order_pages(std::string image);

}  // namespace fieldmesh::station

// The node's durable revocation state, with the orders that prove it, in kOrderRegion.
#pragma once

#include "core/epoch/order.h"
#include "core/observer.h"
#include "core/platform/platform.h"
#include "core/storage/bloom_filter.h"
#include "core/storage/order_store.h"

namespace fieldmesh {

struct RevocationState {
  Epoch epoch{};
  StateDigest digest{};
  std::uint32_t revoked_count = 0;
  std::uint32_t rotation_count = 0;
};

enum class OrderOutcome : std::uint8_t {
  kApplied,     // Verified and durable; the state has changed.
  kRedundant,   // The state already covers it.
  kIncomplete,  // More chunks are expected.
};

/// The next chunk of the order that is partly received.
struct ExpectedChunk {
  OrderId order_id{};
  std::size_t chunk_index = 0;
};

class RevocationLog {
 public:
  using Result = tl::expected<OrderOutcome, OrderError>;

  /// Loads the stored orders. `observer` gets on_revocation() for each id that a later order adds.
  RevocationLog(Flash& flash, Crypto& crypto, const RootPublicKey& root_key, Observer& observer);

  const RevocationState& get_state() const { return state_; }
  bool is_revoked(NodeId id) const;
  /// Returns the smallest revoked id above `after`. Start an enumeration with kNoNode.
  std::optional<NodeId> find_next_revoked(NodeId after) const;

  /// Returns the state that a single-chunk order would produce. It verifies and stores nothing.
  RevocationState preview_state(const OrderHead& head) const;

  /// Verifies and stores a whole encoded order. The signature is checked before redundancy.
  [[nodiscard]] Result add_order(ByteView order);
  /// Starts an order; if it verifies, it replaces one that is partly received. A stored order,
  /// or a single-chunk order that adds nothing, is kRedundant without a signature check.
  [[nodiscard]] Result add_head(const OrderHead& head);
  /// Continues with the chunk that get_expected_chunk() names.
  [[nodiscard]] Result add_chunk(ByteView chunk);
  std::optional<ExpectedChunk> get_expected_chunk() const;

  /// Orders are indexed oldest first. Applying one drops those that it covers. After a restart, an
  /// order that compaction has moved counts as added when it was moved.
  std::size_t get_order_count() const { return store_.get_order_count(); }
  OrderId get_order_id(std::size_t order_index) const;
  std::optional<std::size_t> find_order(const OrderId& id) const;
  /// Returns nullopt if `chunk_index` is past the order's last chunk.
  std::optional<OrderChunk> read_chunk(std::size_t order_index, std::size_t chunk_index) const;

  /// Runs about 2 ms of erasing or compaction, so that adding an order rarely waits for either.
  /// Returns false, at negligible cost, if there was nothing to do.
  bool step_maintenance();

 private:
  struct PartialOrder {
    OrderId id;
    ChunkVerifier verifier;
  };

  void refresh_state();
  RevocationState compute_state(const StoredOrder* new_order) const;
  bool is_known_redundant(const OrderHead& head) const;
  bool begin_order(const OrderHead& head);
  tl::expected<RevocationState, OrderError> evaluate_order(const StoredOrder& order);
  Result add_verified_order(const OrderHead& head, ByteView bytes);
  Result store_verified_chunk(ByteView chunk);
  OrderOutcome apply_order(const StoredOrder& order, const RevocationState& next);

  Crypto& crypto_;
  RootPublicKey root_key_;
  Observer& observer_;
  OrderStore store_;
  std::uint32_t load_count_ = 0;  // The store's load count that state_ and filter_ reflect.
  RevocationState state_;
  BloomFilter filter_;
  std::optional<PartialOrder> partial_order_;
  /// A multi-chunk order that added nothing. Remembering it saves receiving it again.
  std::optional<OrderId> last_redundant_order_;
};

}  // namespace fieldmesh

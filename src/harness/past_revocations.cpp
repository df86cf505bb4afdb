#include "harness/past_revocations.h"

#include <numeric>

#include "core/epoch/key_store.h"
#include "core/epoch/revocation_log.h"
#include "core/storage/page_map.h"
#include "harness/random_streams.h"

namespace fieldmesh::harness {
namespace {

/// The revoked ids are scattered among this many times as many.
constexpr std::uint32_t kPastIdSpread = 4;

std::vector<NodeId> draw_past_ids(radio::Random& random, std::uint32_t first_id,
                                  std::uint32_t id_count) {
  std::vector<std::uint32_t> candidates(std::size_t{kPastIdSpread} * id_count);
  std::iota(candidates.begin(), candidates.end(), first_id);
  std::vector<NodeId> ids;
  while (ids.size() < id_count) {
    std::swap(candidates[random.draw_below(static_cast<std::uint32_t>(candidates.size()))],
              candidates.back());
    ids.push_back(NodeId{candidates.back()});
    candidates.pop_back();
  }
  return ids;
}

std::vector<ByteVector> read_past_orders(const RevocationLog& log) {
  std::vector<ByteVector> orders(log.get_order_count());
  for (std::size_t order_index = 0; order_index < orders.size(); ++order_index) {
    for (std::size_t index = 0; const auto chunk = log.read_chunk(order_index, index); ++index)
      orders[order_index].insert(orders[order_index].end(), chunk->begin(), chunk->end());
  }
  return orders;
}

Result<SignedOrder> sign_past_delegation(Authority& authority, const Field& field,
                                         std::size_t id_limit) {
  NodeIdSet pump_ids;
  for (const NodeIndex pump : field.get_pumps()) pump_ids.insert(field.get_id(pump));
  const DutyKey key = make_scenario_duty_key(authority.get_root_key());
  return authority.sign_delegation(
      key.make_delegation(static_cast<std::uint32_t>(id_limit), kLastDelegatedId), pump_ids);
}

bool save_past_key(Flash& flash, const RevocationLog& log, const EpochKey& key) {
  const RevocationState& state = log.get_state();
  KeyStore store(flash);
  return store.save_checksum(log.compute_wide_checksum()) &&
         store.save_key({state.epoch, state.digest, key.key, state.rotation_count,
                         log.get_floor().id_counts, log.get_id_checksum()});
}

}  // namespace

Result<PastRevocations> PastRevocations::create(const Scenario& scenario, const Field& field,
                                                Authority& authority) {
  const auto [id_count, order_count, duty_key_limit, missed_order_count] = scenario.history;
  PastRevocations past;
  if (id_count == 0 && duty_key_limit == 0) return past;
  past.first_id_ = to_underlying(std::ranges::max(field.get_nodes(), {}, &FieldNode::id).id) + 1;
  past.is_revoked_.resize(kPastIdSpread * id_count);
  radio::Random random = create_random(scenario.seed, RandomStream::kPastRevocations);
  const std::vector<NodeId> ids =
      draw_past_ids(random, past.first_id_, static_cast<std::uint32_t>(id_count));
  for (const NodeId id : ids) past.is_revoked_[to_underlying(id) - past.first_id_] = true;

  HostCrypto crypto;
  struct : Observer {
  } observer;
  PageMap pages(past.flash_);
  RevocationLog log(pages, crypto, authority.get_root_key(), observer);
  for (std::size_t index = 0; index < order_count; ++index) {
    if (index > 0 && index + missed_order_count == order_count) {
      while (log.step_maintenance()) {
      }
      past.outdated_flash_ = past.flash_;
      PageMap outdated_pages(past.outdated_flash_);
      if (!save_past_key(outdated_pages, log, authority.derive_final_key().key))
        return make_failure("[history]: cannot store the key after {} orders", index);
    }
    const std::size_t begin = index * id_count / order_count;
    const std::span order_ids =
        std::span(ids).subspan(begin, (index + 1) * id_count / order_count - begin);
    FIELDMESH_TRY_ASSIGN(const SignedOrder order,
                         add_context("[history]", authority.sign_revocation(order_ids)));
    if (const auto result = log.add_order(order.bytes); !result)
      return make_input_error("[history]: {}", describe_order_error(result.error()));
  }
  if (duty_key_limit != 0) {
    FIELDMESH_TRY_ASSIGN(const SignedOrder order,
                         sign_past_delegation(authority, field, duty_key_limit));
    if (const auto result = log.add_order(order.bytes); !result)
      return make_input_error("[history]: {}", describe_order_error(result.error()));
  }
  past.epoch_ = to_underlying(log.get_state().epoch);
  while (log.step_maintenance()) {
  }
  past.orders_ = read_past_orders(log);
  if (!save_past_key(pages, log, authority.derive_final_key().key))
    return make_failure("[history]: cannot store the key of epoch {}", past.epoch_);
  return past;
}

}  // namespace fieldmesh::harness

// Arbitrary heads with a valid signature of the duty key, as its thief could issue them.
#include "authority/duty_key.h"
#include "core/epoch/revocation_log.h"
#include "core/wire/codec.h"
#include "flash/memory_flash.h"
#include "fuzz/fuzz_target.h"

namespace fieldmesh::fuzz {
namespace {

constexpr std::uint32_t kDutyIdLimit = 4;
constexpr NodeId kDelegatedLastId{1000};
constexpr NodeId kProtectedPumpId{7};

std::vector<NodeId> list_revoked_ids(const RevocationLog& log) {
  std::vector<NodeId> ids;
  for (auto id = log.find_next_revoked(kNoNode); id; id = log.find_next_revoked(*id))
    ids.push_back(*id);
  return ids;
}

/// `input` is a sequence of heads without their signatures, each after its size in one byte.
/// Size 0 stands for the root's cancellation.
void run_duty_input(ByteView input) {
  static const SigningKey signer(DutySecret{});
  static Authority authority({}, {});
  static const SignedOrder delegation =
      authority
          .sign_delegation({kDutyIdLimit, kDelegatedLastId, signer.get_public_key()},
                           {kProtectedPumpId})
          .value();
  static const SignedOrder cancellation = authority.sign_delegation({}).value();
  HostCrypto crypto;
  MemoryFlash flash;
  struct : Observer {
  } observer;
  RevocationLog log(flash, crypto, authority.get_root_key(), observer);
  check_property(log.add_order(delegation.bytes).has_value(), "the delegation is refused");

  for (Reader reader(input); reader.get_remaining_size() != 0;) {
    const std::size_t size = reader.read_u8();
    if (size == 0) std::ignore = log.add_order(cancellation.bytes);
    const ByteView unsigned_head = reader.read_view(std::min(size, reader.get_remaining_size()));
    const ByteView label = to_bytes("fieldmesh order:");
    ByteVector message(label.begin(), label.end());
    std::ranges::copy(unsigned_head, std::back_inserter(message));
    ByteVector bytes(unsigned_head.begin(), unsigned_head.end());
    std::ranges::copy(signer.sign_message(message), std::back_inserter(bytes));
    if (const auto head = parse_order_head(bytes)) {
      if (head->chunk_count == 1) log.preview_state(*head);
      std::ignore = log.add_head(*head);
    }
  }
  const std::vector<NodeId> ids = list_revoked_ids(log);
  const RevocationState& state = log.get_state();
  check_property(ids.size() <= kDutyIdLimit && !log.is_revoked(kProtectedPumpId) &&
                     (ids.empty() || ids.back() <= kDelegatedLastId),
                 "the duty key has revoked more than its delegation permits");
  check_property(state.revoked_count == 0 && state.rotation_count == 0 &&
                     state.assignments.get_epoch_increment() == 0 &&
                     !log.get_final_key_index().has_final_key() &&
                     to_underlying(state.epoch) <= 2 + DutyState::kClosingIncrement &&
                     log.get_order_count() <= kDutyIdLimit + 3 && !log.has_lost_orders(),
                 "the duty key has changed more than its ids");
  const RevocationLog restarted(flash, crypto, authority.get_root_key(), observer);
  check_property(restarted.get_state().digest == state.digest && list_revoked_ids(restarted) == ids,
                 "a restart changes the state");
}

/// Sequences that stay within the limit, exceed it, and name the pump, also after the cancellation.
Seeds generate_duty_seeds() {
  const DutyKey key({}, {});
  Seeds seeds;
  ByteVector sequence;
  for (const NodeIdSet& ids : {NodeIdSet{NodeId{2}}, NodeIdSet{NodeId{3}, kProtectedPumpId},
                               NodeIdSet{NodeId{3}, NodeId{4}}, NodeIdSet{NodeId{8}, NodeId{9}}}) {
    const ByteVector order = key.sign_revocation(1, ids, seeds.size() + 1).bytes;
    const ByteView unsigned_head = ByteView(order).first(order.size() - sizeof(Signature));
    sequence.push_back(static_cast<std::uint8_t>(unsigned_head.size()));
    std::ranges::copy(unsigned_head, std::back_inserter(sequence));
    seeds.add_bytes(sequence);
    ByteVector late_sequence{0};
    std::ranges::copy(sequence, std::back_inserter(late_sequence));
    seeds.add_bytes(late_sequence);
  }
  return seeds;
}

}  // namespace

const FuzzTarget kDutyTarget{"duty", run_duty_input, generate_duty_seeds};

}  // namespace fieldmesh::fuzz

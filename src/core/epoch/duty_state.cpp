#include "core/epoch/duty_state.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kDutyStateLabel = "fieldmesh duty state:";

}  // namespace

bool DutyState::add_delegation(std::uint16_t serial, const Delegation& delegation) {
  if (serial > serial_) {
    *this = {};
    serial_ = serial;
    delegation_ = delegation;
    return true;
  }
  if (serial < serial_ || is_closed_ || delegation == delegation_) return false;
  close_key();  // Two copies of the authority have diverged.
  return true;
}

bool DutyState::add_ids(std::uint16_t serial, ByteView ids) {
  if (serial != serial_ || !is_open()) return false;
  const std::size_t previous_count = ids_.size();
  for (Reader reader(ids); reader.get_remaining_size() != 0;) {
    const NodeId id = reader.read_node_id();
    if (std::ranges::count(ids_, id) != 0) continue;
    if (ids_.size() == delegation_.id_limit || ids_.full()) {
      close_key();
      return true;
    }
    ids_.insert_sorted(id);
  }
  return ids_.size() != previous_count;
}

bool DutyState::add_order(const OrderHeader& header, ByteView words) {
  if (header.kind == OrderKind::kDelegation)
    return add_delegation(header.duty_serial, parse_delegation(words));
  return header.kind == OrderKind::kDuty && add_ids(header.duty_serial, words);
}

void DutyState::close_key() {
  is_closed_ = true;
  ids_.clear();
}

void DutyState::add_to_summary(Crypto& crypto, std::uint16_t newest_serial,
                               DutySummary& summary) const {
  const auto increment = is_closed_ ? kClosingIncrement : static_cast<std::uint32_t>(ids_.size());
  if (serial_ == 0 || (increment == 0 && serial_ != newest_serial)) return;
  ByteBuffer<sizeof(serial_) + sizeof(RootPublicKey) + kMaxDutyIdCount * kRevokedIdBytes> bytes;
  Writer writer(bytes);
  writer.write_u16(serial_);
  if (!is_closed_) writer.write_bytes(delegation_.public_key);
  for (const NodeId id : ids_) writer.write_node_id(id);
  summary.epoch_increment += increment;
  summary.digest = take_prefix<StateDigest>(
      crypto.compute_hash({to_bytes(kDutyStateLabel), summary.digest, bytes}));
}

DutySummary start_duty_summary(std::uint16_t void_serial, std::uint16_t newest_serial) {
  DutySummary summary{void_serial * DutyState::kEpochsPerSerial + newest_serial - void_serial};
  std::ranges::copy(encode_integer<2>(void_serial), summary.digest.begin());
  return summary;
}

bool are_ids_delegated(const StoredOrder& delegation, ByteView ids) {
  const NodeId last_id = parse_delegation(delegation.read_duty_words()).last_id;
  const AssignmentGroup pumps{.begin_index = Delegation::kWordCount,
                              .end_index = delegation.get_header().duty_word_count};
  for (Reader reader(ids); reader.get_remaining_size() != 0;) {
    const NodeId id = reader.read_node_id();
    if (id > last_id || delegation.is_in_group(pumps, id)) return false;
  }
  return true;
}

}  // namespace fieldmesh

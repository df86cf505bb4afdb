#include "pump/summary_fields.h"

#include <bitset>
#include <utility>

#include "pump/summary_limits.h"

namespace fieldmesh {
namespace {

/// The bits of the mask that precedes the fields. A rotation's result has only those of its first
/// byte.
enum MaskBit : std::uint8_t {
  kBaseBit,
  kCompleteBit,
  kStatusOutdatedBit,
  kDeviceHashBit,
  kEvidenceBit,
  kTableChangesBit,
  /// The temporary fields do not follow the base.
  kResetBit,
  kEchoesBit,
  kChallengesBit,
  kUnconfirmedBit,
  kNoTableBit,
  kUnheardHashBit,
  kSilentPumpsBit,
  kTableBit,
  kTablePatchBit,
  kStatusBit,
  kClockIdBit,
  kWallOffsetBit,
  kMissingDevicesBit,
  kGroupEchoBit,
  kConfirmedSubsetBit,
  kMaskBitCount
};
using FieldMask = std::bitset<kMaskBitCount>;

constexpr std::int64_t kMaxU24 = 0xFF'FFFF;
constexpr std::int64_t kMaxSeconds = kMaxSummaryVersion / 1000;
/// A pump encodes only values that it can have measured, which are far below this.
constexpr std::int64_t kMaxOffsetMs = 2 * kMaxSummaryVersion;

/// The first bytes of a summary's signature, which only its pump can predict.
using SummaryToken = Bytes<4>;

SummaryToken get_summary_token(const SignedSummary& summary) {
  return Reader(ByteView(summary.bytes).last(sizeof(Signature))).read_array<SummaryToken>();
}

/// Calls `visit(bit, member)` for each field that is omitted if it equals that of the base.
void visit_inherited_fields(auto visit) {
  visit(kClockIdBit, &Summary::clock_id);
  visit(kWallOffsetBit, &Summary::wall_offset);
  visit(kDeviceHashBit, &Summary::device_hash);
  visit(kUnheardHashBit, &Summary::unheard_hash);
  visit(kTableBit, &Summary::table);
  visit(kTablePatchBit, &Summary::table_patch);
  visit(kStatusBit, &Summary::status);
  visit(kTableChangesBit, &Summary::table_changes);
  visit(kMissingDevicesBit, &Summary::missing_devices);
  visit(kChallengesBit, &Summary::challenges);
}

/// Returns the values of the omitted fields.
Summary get_inherited_fields(const SignedSummary* base, bool is_reset) {
  Summary summary = base != nullptr ? base->summary : Summary{};
  if (is_reset) {
    summary.unheard_hash = 0;
    summary.missing_devices.clear();
    summary.challenges = {};
  }
  return summary;
}

/// What OrderEvidence::ordered_at is, unless the wall clock has stepped since the order.
WallTime estimate_order_time(const Summary& summary, std::optional<Duration> age) {
  return std::chrono::floor<std::chrono::seconds>(summary.get_wall_time() - age.value_or(0s));
}

class FieldWriter {
 public:
  explicit FieldWriter(const Summary& summary) : summary_(summary) {}

  ByteVector& get_bytes() { return bytes_; }
  void write_bytes(ByteView bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }
  void write_count(std::uint64_t value) { append_varint(bytes_, value); }
  void write_signed(std::int64_t value) { write_count(value < 0 ? -2 * value - 1 : 2 * value); }

  void write_field(std::uint32_t value) { write_bytes(encode_integer<4>(value)); }
  void write_field(std::chrono::seconds value) { write_signed(value.count()); }
  void write_field(const ByteVector& bytes) {
    write_count(bytes.size());
    write_bytes(bytes);
  }
  void write_field(const AttachmentId& id) {
    write_count(id.size);
    if (id.size > 0) write_bytes(id.hash);
  }
  void write_field(const ConfirmationTable& table) {
    write_count(table.size());
    for (NodeId previous_id = kNoNode; const auto& [id, value] : table) {
      write_next_id(id, previous_id);
      write_count(value);
    }
  }
  void write_field(const Challenges& challenges) {
    write_count(2 * challenges.ids.size() + (challenges.requires_echoes ? 1 : 0));
    for (const SummaryVersion version : {challenges.roll_call_version, challenges.version})
      write_count(version == 0 ? 0 : summary_.version + 1 - version);
    for (NodeId previous_id = kNoNode; const NodeId id : challenges.ids)
      write_next_id(id, previous_id);
  }
  void write_evidence(const OrderEvidence& evidence) {
    std::optional<Duration> age = evidence.age;
    if (age >= kMaxU24 * kOrderAgeUnit) age.reset();
    write_count(age ? *age / kOrderAgeUnit + 1 : 0);
    write_signed((evidence.ordered_at - estimate_order_time(summary_, age)) / 1s);
    write_count(std::clamp<std::int64_t>(evidence.listening_time.count(), 0, kMaxU24));
    write_bytes(evidence.previous_digest);
  }
  void write_echoes(const std::vector<ClockEcho>& echoes) {
    write_count(echoes.size());
    for (NodeId previous_id = kNoNode; const ClockEcho& echo : echoes) {
      write_next_id(echo.pump_id, previous_id);
      write_field(echo.clock_id);
      write_signed(echo.offset.count());
    }
  }
  void write_group(const GroupEcho& group) {
    write_bytes(group.hash);
    ConfirmationTable ids;
    for (const ClockEcho& echo : group.members) ids.push_back({echo.pump_id});
    write_field(encode_table_changes({}, ids));
    for (const ClockEcho& echo : group.members) write_signed(echo.offset / group.get_offset_unit());
  }

 private:
  void write_next_id(NodeId id, NodeId& previous_id) {
    write_count(to_underlying(id) - to_underlying(std::exchange(previous_id, id)) - 1);
  }

  const Summary& summary_;
  ByteVector bytes_;
};

/// A value out of its range reads as 0, and sets a sticky error.
class FieldReader : public Reader {
 public:
  FieldReader(ByteView bytes, const Summary& summary) : Reader(bytes), summary_(summary) {}

  bool is_accepted() const { return is_complete() && is_in_range_; }
  std::int64_t read_count(std::uint64_t max_value) {
    const std::uint64_t value = read_varint<std::uint64_t>(*this);
    is_in_range_ &= value <= max_value;
    return value <= max_value ? static_cast<std::int64_t>(value) : 0;
  }
  std::int64_t read_signed(std::int64_t max_magnitude) {
    const std::int64_t value = read_count(2 * max_magnitude);
    return value % 2 == 0 ? value / 2 : -(value + 1) / 2;
  }

  void read_field(std::uint32_t& value) { value = read_u32(); }
  void read_field(std::chrono::seconds& value) { value = read_signed(kMaxSeconds) * 1s; }
  void read_field(ByteVector& bytes) {
    const ByteView view = read_view(read_count(kMaxSummaryBytes));
    bytes.assign(view.begin(), view.end());
  }
  void read_field(AttachmentId& id) {
    id = {.size = static_cast<std::uint32_t>(read_count(kMaxAttachmentBytes))};
    if (id.size > 0) id.hash = read_array<Bytes<16>>();
  }
  void read_field(ConfirmationTable& table, std::size_t max_count = kMaxMissingIdCount) {
    table.resize(read_count(max_count));
    for (NodeId id = kNoNode; TableEntry & entry : table)
      entry = {read_next_id(id), static_cast<std::uint32_t>(read_count(kMaxU24))};
  }
  void read_field(Challenges& challenges) {
    const std::int64_t prefix = read_count(2 * kMaxChallengedIdCount + 1);
    challenges.requires_echoes = prefix % 2 != 0;
    for (SummaryVersion* version : {&challenges.roll_call_version, &challenges.version}) {
      const std::int64_t distance = read_count(summary_.version);
      *version = distance == 0 ? 0 : summary_.version + 1 - distance;
    }
    challenges.ids.resize(prefix / 2);
    for (NodeId previous_id = kNoNode; NodeId & id : challenges.ids) id = read_next_id(previous_id);
  }
  OrderEvidence read_evidence() {
    OrderEvidence evidence;
    if (const std::int64_t age = read_count(kMaxU24)) evidence.age = (age - 1) * kOrderAgeUnit;
    evidence.ordered_at =
        estimate_order_time(summary_, evidence.age) + read_signed(2 * kMaxSeconds) * 1s;
    evidence.listening_time = read_count(kMaxU24) * 1s;
    evidence.previous_digest = read_array<DigestPrefix>();
    return evidence;
  }
  std::vector<ClockEcho> read_echoes() {
    std::vector<ClockEcho> echoes(read_count(kMaxSingleEchoCount));
    for (NodeId id = kNoNode; ClockEcho & echo : echoes)
      echo = {read_next_id(id), read_u32(), read_signed(kMaxOffsetMs) * 1ms};
    return echoes;
  }
  GroupEcho read_group() {
    GroupEcho group{read_array<GroupEcho::Hash>()};
    const auto ids = apply_table_changes({}, read_view(read_count(kMaxSummaryBytes)));
    is_in_range_ &= ids && ids->size() <= kMaxEchoCount;
    if (!ids || !is_in_range_) return group;
    for (const TableEntry& entry : *ids) group.members.push_back({entry.id});
    const std::chrono::milliseconds unit = group.get_offset_unit();
    for (ClockEcho& echo : group.members)
      echo.offset = read_signed(kMaxOffsetMs / unit.count()) * unit;
    return group;
  }

 private:
  NodeId read_next_id(NodeId& id) {
    id = static_cast<NodeId>(to_underlying(id) + 1 + read_count(kMaxNodeId));
    is_in_range_ &= id <= NodeId{kMaxNodeId};
    return id;
  }

  const Summary& summary_;
  bool is_in_range_ = true;
};

ByteVector encode_fields(const Summary& summary, const SignedSummary* base, bool is_reset) {
  const Summary inherited = get_inherited_fields(base, is_reset);
  FieldMask mask;
  mask[kResetBit] = is_reset;
  mask[kCompleteBit] = summary.is_complete;
  mask[kStatusOutdatedBit] = summary.is_status_outdated;
  mask[kUnconfirmedBit] = summary.is_unconfirmed;
  mask[kNoTableBit] = !summary.has_table;
  const auto set_bit = [&mask](MaskBit bit, bool is_set) { return mask.set(bit, is_set)[bit]; };

  FieldWriter writer(summary);
  if (set_bit(kBaseBit, base != nullptr)) writer.write_bytes(get_summary_token(*base));
  visit_inherited_fields([&](MaskBit bit, auto member) {
    if (set_bit(bit, summary.*member != inherited.*member)) writer.write_field(summary.*member);
  });
  if (const auto& evidence = summary.evidence) {
    mask.set(kEvidenceBit);
    writer.write_evidence(*evidence);
    if (set_bit(kSilentPumpsBit, !evidence->silent_pumps.empty()))
      writer.write_field(evidence->silent_pumps);
  }
  if (set_bit(kEchoesBit, !summary.echoes.empty())) writer.write_echoes(summary.echoes);
  if (set_bit(kGroupEchoBit, summary.group_echo.has_value()))
    writer.write_group(summary.group_echo.value());
  if (const auto& subset = summary.confirmed_subset) {
    mask.set(kConfirmedSubsetBit);
    writer.write_field(subset->base);
    writer.write_field(subset->changes);
  }
  ByteVector bytes;
  append_varint(bytes, mask.to_ulong());
  bytes.insert(bytes.end(), writer.get_bytes().begin(), writer.get_bytes().end());
  return bytes;
}

}  // namespace

ByteVector encode_summary_fields(const Summary& summary, const SignedSummary* base) {
  return std::ranges::min(encode_fields(summary, base, /*is_reset=*/false),
                          encode_fields(summary, base, /*is_reset=*/true), {}, &ByteVector::size);
}

std::optional<Summary> parse_summary_fields(NodeId pump_id, SummaryVersion version,
                                            const StateDigest& digest, ByteView bytes,
                                            const SignedSummary* base) {
  Summary summary{.pump_id = pump_id, .version = version, .digest = digest};
  FieldReader reader(bytes, summary);
  const FieldMask mask(reader.read_count((1U << kMaskBitCount) - 1));
  if (mask[kBaseBit] && (base == nullptr || base->summary.version >= version ||
                         reader.read_array<SummaryToken>() != get_summary_token(*base)))
    return std::nullopt;
  summary.is_complete = mask[kCompleteBit];
  summary.is_status_outdated = mask[kStatusOutdatedBit];
  summary.is_unconfirmed = mask[kUnconfirmedBit];
  summary.has_table = !mask[kNoTableBit];
  const Summary inherited = get_inherited_fields(mask[kBaseBit] ? base : nullptr, mask[kResetBit]);
  visit_inherited_fields([&](MaskBit bit, auto member) {
    if (mask[bit]) {
      reader.read_field(summary.*member);
    } else {
      summary.*member = inherited.*member;
    }
  });
  if (mask[kEvidenceBit]) {
    OrderEvidence& evidence = summary.evidence.emplace(reader.read_evidence());
    if (mask[kSilentPumpsBit]) reader.read_field(evidence.silent_pumps, kMaxPumpCount);
  }
  if (mask[kEchoesBit]) summary.echoes = reader.read_echoes();
  if (mask[kGroupEchoBit]) summary.group_echo = reader.read_group();
  if (mask[kConfirmedSubsetBit]) {
    ConfirmedSubset& subset = summary.confirmed_subset.emplace();
    reader.read_field(subset.base);
    reader.read_field(subset.changes);
  }
  if (!reader.is_accepted()) return std::nullopt;
  return summary;
}

}  // namespace fieldmesh

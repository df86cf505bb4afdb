#include "core/transport/state_confirmation.h"

namespace fieldmesh {
namespace {

bool has_batch_header(ByteView segment) {
  return segment.size() >= kConfirmationHeaderBytes &&
         get_segment_type(segment) == SegmentType::kStateConfirmations;
}

bool have_same_batch_header(ByteView first, ByteView second) {
  return has_batch_header(first) && has_batch_header(second) &&
         std::ranges::equal(first.first(kConfirmationHeaderBytes),
                            second.first(kConfirmationHeaderBytes));
}

Segment encode_group(const ConfirmationGroup& group) {
  Segment bytes;
  Writer(bytes).write_u8(static_cast<std::uint8_t>(group.ids.size())).write_bytes(group.tag);
  for (NodeId previous = kNoNode; const NodeId id : group.ids) {
    append_varint(bytes, to_underlying(id) - to_underlying(previous));
    previous = id;
  }
  return bytes;
}

/// Returns false, and changes nothing, if a group is closed or the two have a common id.
bool try_combine_groups(ConfirmationGroup& target, const ConfirmationGroup& source) {
  if (std::max(target.ids.size(), source.ids.size()) >= kClosedGroupSize ||
      std::ranges::find_first_of(target.ids, source.ids) != target.ids.end()) {
    return false;
  }
  for (const NodeId id : source.ids) target.ids.insert_sorted(id);
  target.add_tag(source.tag);
  return true;
}

}  // namespace

void ConfirmationGroup::add_tag(const ConfirmationTag& other) {
  std::ranges::transform(tag, other, tag.begin(), std::bit_xor<std::uint8_t>{});
}

ConfirmationTag compute_confirmation_tag(Crypto& crypto, const SessionKeys& keys,
                                         const StateDigest& digest) {
  return take_prefix<ConfirmationTag>(
      crypto.compute_prf(keys.down, {to_bytes("fieldmesh state confirmation:"), digest}));
}

Segment start_confirmation_batch(const StateDigest& digest) {
  Segment batch;
  Writer(batch)
      .write_u8(to_underlying(SegmentType::kStateConfirmations))
      .write_bytes(ByteView(digest).first(kConfirmationHeaderBytes - 1));
  return batch;
}

bool is_confirmation_batch(ByteView segment, const StateDigest& digest) {
  return has_batch_header(segment) && segment[1] == digest[0] && segment[2] == digest[1];
}

ConfirmationReader::ConfirmationReader(ByteView segment)
    : reader_(has_batch_header(segment) ? segment.subspan(kConfirmationHeaderBytes) : ByteView{}) {}

std::optional<ConfirmationGroup> ConfirmationReader::read_group() {
  const std::size_t id_count = reader_.read_u8();
  ConfirmationGroup group{.tag = reader_.read_array<ConfirmationTag>()};
  if (id_count == 0 || id_count > group.ids.capacity()) return std::nullopt;
  for (std::uint32_t id = 0; group.ids.size() < id_count;) {
    // An overrun yields 0.
    const std::uint32_t increment = read_varint(reader_);
    if (increment == 0 || increment > kMaxNodeId - id) return std::nullopt;
    id += increment;
    group.ids.push_back(NodeId{id});
  }
  return reader_.is_valid() ? std::optional(group) : std::nullopt;
}

bool add_confirmation_group(Segment& batch, const ConfirmationGroup& group) {
  // The offsets of the group that `added` replaces.
  std::size_t begin = kConfirmationHeaderBytes;
  std::size_t end = begin;
  ConfirmationGroup added = group;
  for (ConfirmationReader reader(batch); const auto other = reader.read_group(); begin = end) {
    end = batch.size() - reader.get_remaining_size();
    if (try_combine_groups(added, *other)) break;
  }
  const Segment bytes = encode_group(added);
  if (batch.size() - (end - begin) + bytes.size() > kMaxSegmentBytes) return false;
  Segment result(ByteView(batch).first(begin));
  Writer(result).write_bytes(bytes).write_bytes(ByteView(batch).subspan(end));
  batch = result;
  return true;
}

bool move_confirmations(Segment& source, Segment& target) {
  if (!have_same_batch_header(source, target)) return false;
  ConfirmationReader reader(source);
  Segment remainder(ByteView(source).first(kConfirmationHeaderBytes));
  while (const auto group = reader.read_group()) {
    // An encoding is never longer than the one that it was read from.
    if (!add_confirmation_group(target, *group))
      Writer(remainder).write_bytes(encode_group(*group));
  }
  source = remainder;
  return source.size() == kConfirmationHeaderBytes;
}

}  // namespace fieldmesh

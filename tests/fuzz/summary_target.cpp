// The segments between two pumps. The target appends a valid tag, as a stolen pump could.
#include "authority/authority.h"
#include "core/wire/codec.h"
#include "fuzz/fuzz_target.h"
#include "pump/summary_messages.h"

namespace fieldmesh::fuzz {
namespace {

constexpr WallTime kSummaryTime{500'000h};

class PumpPair {
 public:
  /// Follows docs/lockout.md. `content` leaves room for the tag.
  Segment append_tag(ByteView content) {
    const Secret<32> key = crypto_.compute_prf(
        shared_secret_, {to_bytes("fieldmesh summary key:"), encode_node_id(sender_.get_id()),
                         encode_node_id(receiver_.get_id())});
    const Secret<32> tag = crypto_.compute_prf(key, {to_bytes("fieldmesh summary tag:"), content});
    Segment segment(content);
    Writer(segment).write_bytes(ByteView(tag).first(kTagBytes));
    return segment;
  }
  const SummaryCodec& get_sender_codec() const { return sender_codec_; }
  const SummaryCodec& get_receiver_codec() const { return receiver_codec_; }

 private:
  HostCrypto crypto_;
  Authority authority_{{}, {}};
  Identity sender_ = authority_.derive_identity({.id = NodeId{1}, .role = Role::kPump});
  Identity receiver_ = authority_.derive_identity({.id = NodeId{2}, .role = Role::kPump});
  Secret<32> shared_secret_ =
      crypto_.compute_shared_secret(sender_.private_key, receiver_.certificate.public_key).value();
  SummaryCodec sender_codec_ =
      SummaryCodec::create_codec(crypto_, sender_, receiver_.certificate).value();
  SummaryCodec receiver_codec_ =
      SummaryCodec::create_codec(crypto_, receiver_, sender_.certificate).value();
};

void run_summary_input(ByteView input) {
  static PumpPair pumps;
  if (input.size() + kTagBytes > kMaxSegmentBytes) return;
  check_round_trip(input, parse_introduction, encode_introduction);

  const SummaryCodec& sender = pumps.get_sender_codec();
  const SummaryCodec& receiver = pumps.get_receiver_codec();
  const Segment segment = pumps.append_tag(input);
  check_round_trip(segment, std::bind_front(&SummaryCodec::open_acknowledgement, &receiver),
                   std::bind_front(&SummaryCodec::seal_acknowledgement, &sender));
  const auto open_update = [&](ByteView bytes) {
    return receiver.open_update(bytes, kSummaryTime);
  };
  check_round_trip(segment, open_update, [&](const SummaryUpdate& update) {
    return sender.seal_update(update, kSummaryTime);
  });
  const SummaryUpdate update = open_update(segment).value_or(SummaryUpdate{});
  for (std::uint64_t end = 0; const SummaryChange& change : update.changes) {
    check_property(to_underlying(change.first_id) >= end, "the ids of an update do not ascend");
    end = std::uint64_t{to_underlying(change.first_id)} + change.id_count;
    check_property(end <= kMaxNodeId + 1, "an id exceeds kMaxNodeId");
  }
}

Seeds generate_summary_seeds() {
  PumpPair pumps;
  const ConfirmationTable table{
      {NodeId{3}, {}}, {NodeId{4}, {}}, {NodeId{9}, kSummaryTime - 1h}, {NodeId{70'000}, {}}};
  const SummaryUpdate update{.changes = compute_changes({{NodeId{7}, {}}}, table)};
  Seeds seeds;
  seeds.add_bytes(encode_introduction({.certificate = {.id = NodeId{1}, .role = Role::kPump}}));
  for (const Segment& segment : {pumps.get_sender_codec().seal_update(update, kSummaryTime),
                                 pumps.get_sender_codec().seal_acknowledgement({})}) {
    seeds.add_bytes(ByteView(segment).first(segment.size() - kTagBytes));
    check_property(std::ranges::equal(pumps.append_tag(seeds.back()), segment),
                   "append_tag() and SummaryCodec compute different tags");
  }
  return seeds;
}

}  // namespace

const FuzzTarget kSummaryTarget{"summary", run_summary_input, generate_summary_seeds};

}  // namespace fieldmesh::fuzz

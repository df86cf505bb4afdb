#include "harness/adversary/attack_context.h"

#include "core/link/confirmer.h"
#include "core/routing/route_check.h"

namespace fieldmesh::harness {
namespace {

/// Above every counter that the firmware can have used on a session.
constexpr std::uint32_t kFirstForgedCounter = 1U << 30U;

}  // namespace

AttackContext::AttackContext(Knowledge& shared_knowledge, const Field& run_field, NodeIndex node)
    : knowledge(shared_knowledge),
      field(run_field),
      own_id(field.get_id(node)),
      entropy(radio::Random(knowledge.random.draw_bits())) {
  if (knowledge.moved_nodes.contains(node)) return;
  // The stolen node knew its neighbours, and their next beacons may be far off.
  for (const NodeIndex neighbor : field.get_neighbors(node)) add_neighbor(field.get_id(neighbor));
}

void AttackContext::add_neighbor(NodeId id) {
  knowledge.recording.watch_source(id);
  std::erase(neighbors_, id);
  if (neighbors_.size() == kNeighborCapacity) neighbors_.erase(neighbors_.begin());
  neighbors_.push_back(id);
}

void AttackContext::find_overheard_order(ByteView bytes) {
  for (std::size_t count = knowledge.signed_orders.size(); count > overheard_order_count; --count) {
    const OrderHead head = parse_order(knowledge.signed_orders[count - 1]).value();
    if (to_string_view(bytes).find(to_string_view(head.id)) != std::string_view::npos)
      overheard_order_count = count;
  }
}

void AttackContext::observe_frame(const Frame& frame) {
  if (!knowledge.has_attacks) return;
  const NodeId source = frame.header.source;
  if (!field.find_index(source) || knowledge.secrets.get_identities().contains(source)) return;
  add_neighbor(source);
  if (is_broadcast(frame.header.type)) find_overheard_order(frame.body);
  if (frame.header.type == FrameType::kOrderRequest && frame.header.destination == own_id)
    last_requester = source;

  const auto opened = knowledge.secrets.open_frame(frame);
  if (!opened) return;
  if (frame.header.type == FrameType::kPacket) {
    captured_packet = parse_packet(opened->payload);
    captured_packet_sender = source;
    if (const auto reply = parse_route_check_reply(captured_packet.value_or(Packet{}).body))
      pump_certificates.emplace(reply->certificate.id, reply->certificate);
  }
  if (frame.header.type == FrameType::kUpdate) {
    const auto message = parse_update_message(opened->payload);
    if (const auto* status = message ? std::get_if<UpdateStatus>(&*message) : nullptr)
      captured_progress = status->progress;
  }
  if (frame.header.type == FrameType::kReceipts) {
    captured_receipts = parse_receipt_batch(opened->payload);
  }
}

std::optional<NodeId> AttackContext::draw_neighbor() {
  // A node may be stolen after it was heard. No promise covers a key that an insider sends to it.
  std::erase_if(neighbors_,
                [this](NodeId id) { return knowledge.secrets.get_identities().contains(id); });
  if (neighbors_.empty()) return std::nullopt;
  return draw_item(neighbors_);
}

std::optional<RecordedBeacon> AttackContext::find_latest_beacon(NodeId source) {
  const Recording::SamplesByType& samples = knowledge.recording.watch_source(source);
  const auto entry = samples.find(FrameType::kBeacon);
  if (entry == samples.end()) return std::nullopt;
  const Frame frame = parse_frame(entry->second.get_latest()).value();
  const auto beacon = parse_beacon(frame);
  if (!beacon) return std::nullopt;
  return RecordedBeacon{frame.header.key_id, *beacon};
}

const StolenEpochKey& AttackContext::select_epoch_key(KeyId key_id) const {
  const auto compute_preference = [&](const StolenEpochKey* stolen) {
    const bool is_available = std::ranges::any_of(stolen->holders, [this](NodeId holder) {
      return knowledge.is_available_to(own_id, holder);
    });
    return std::tuple{is_available, stolen->key.get_id() == key_id, stolen->is_genuine,
                      stolen->key.epoch};
  };
  // The key of epoch 0 is genuine and available to every thief.
  std::vector<const StolenEpochKey*> candidates = knowledge.secrets.find_epoch_keys(key_id);
  std::ranges::copy(knowledge.secrets.get_genuine_keys(), std::back_inserter(candidates));
  return *std::ranges::max(candidates, {}, compute_preference);
}

const StolenEpochKey& AttackContext::select_epoch_key_for(NodeId neighbor) {
  return select_epoch_key(find_latest_beacon(neighbor).value_or(RecordedBeacon{}).key_id);
}

std::optional<FrameBuffer> AttackContext::seal_frame(FrameType type, NodeId destination,
                                                     ByteView payload,
                                                     std::optional<NodeId> claimed_source) {
  LinkSession* session = knowledge.secrets.find_session(own_id, destination);
  if (session == nullptr) return std::nullopt;
  const EpochKey& epoch_key = select_epoch_key_for(destination).key;
  const SymmetricKey key =
      uses_control_key(type)
          ? session->control_key
          : derive_traffic_key(knowledge.crypto, session->pairwise_key, epoch_key.key);
  session->send_counter = std::max(session->send_counter, kFirstForgedCounter);
  return seal_link_frame(knowledge.crypto, key,
                         {type, claimed_source.value_or(own_id), destination, epoch_key.get_id()},
                         session->send_counter++, payload);
}

void AttackContext::reseal_frame(FrameBuffer& bytes) {
  const auto frame = parse_frame(bytes);
  if (!frame || !knowledge.has_attacks) return;
  const auto opened = knowledge.secrets.open_frame(*frame);
  if (!opened || opened->session.send_counter == 0) return;
  firmware_counters_[frame->header.destination] = Reader(frame->body).read_u32();
  bytes = seal_link_frame(knowledge.crypto, opened->key, frame->header,
                          opened->session.send_counter++, opened->payload);
}

std::optional<FrameBuffer> AttackContext::translate_confirmation(const Frame& frame) {
  const auto counter = firmware_counters_.find(frame.header.source);
  if (frame.header.type != FrameType::kConfirmation || counter == firmware_counters_.end())
    return std::nullopt;
  const auto opened = knowledge.secrets.open_frame(frame);
  auto confirmation = opened ? parse_confirmation(opened->payload) : std::nullopt;
  if (!opened || !confirmation || confirmation->window.highest < kFirstForgedCounter)
    return std::nullopt;
  confirmation->window.highest = counter->second;
  confirmation->window.accepted.fill(UINT8_MAX);
  return seal_link_frame(knowledge.crypto, opened->key, frame.header, Reader(frame.body).read_u32(),
                         encode_confirmation(*confirmation));
}

}  // namespace fieldmesh::harness

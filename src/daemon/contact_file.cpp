#include "daemon/contact_file.h"

#include "host/json_document.h"

namespace fieldmesh::daemon {
namespace {

using ContactJson = nlohmann::ordered_json;

constexpr DocumentFormat kContactFormat{"fieldmesh-contacts", 2};

WallTime parse_contact_time(const ContactJson& json) {
  // No difference of two such times overflows in microseconds.
  constexpr WallTime::duration kMaxTime = std::chrono::years{10'000};
  const WallTime::duration time{json.get<std::int64_t>()};
  if (time < -kMaxTime || time > kMaxTime)
    throw std::invalid_argument("each time must be within 10,000 years of 1970");
  return WallTime{time};
}

std::int64_t encode_contact_time(WallTime time) { return time.time_since_epoch().count(); }

/// Throws unless the id is valid, and above `previous_id`, which it then replaces.
NodeId parse_next_id(const ContactJson& json, NodeId& previous_id) {
  const NodeId id{json.get<std::uint32_t>()};
  if (id > NodeId{kMaxNodeId} || id <= previous_id)
    throw std::invalid_argument("the ids of each list must be valid and ascend");
  return previous_id = id;
}

std::vector<NodeId> parse_contact_ids(const ContactJson& list) {
  std::vector<NodeId> ids;
  for (NodeId id{}; const ContactJson& json : list) ids.push_back(parse_next_id(json, id));
  return ids;
}

void parse_contact_evidence(const ContactJson& document, ContactSnapshot& snapshot) {
  snapshot.previous_digest = parse_hex_field<DigestPrefix>(document, "previous_digest");
  snapshot.listening_time = std::chrono::seconds{document.at("listening_s").get<std::uint32_t>()};
  snapshot.earliest_at = parse_contact_time(document.at("earliest_ms"));
  if (document.at("silent_pumps").size() > kMaxPumpCount)
    throw std::invalid_argument("silent_pumps has too many entries");
  for (NodeId id{}; const ContactJson& entry : document.at("silent_pumps")) {
    snapshot.silent_pumps.push_back(
        {parse_next_id(entry.at(0), id), std::min(entry.at(1).get<std::uint32_t>(), kMaxNodeId)});
    if (entry.at(2).get<bool>()) snapshot.unreachable_pump_ids.push_back(id);
  }
  for (NodeId id{}; const ContactJson& entry : document.at("peer_orders")) {
    snapshot.peer_orders[parse_next_id(entry.at(0), id)] = {parse_contact_time(entry.at(1)),
                                                            parse_contact_time(entry.at(2)),
                                                            parse_contact_time(entry.at(3))};
  }
  for (NodeId id{}; const ContactJson& entry : document.at("revoked_pumps")) {
    snapshot.revoked_pumps[parse_next_id(entry.at(0), id)] = {parse_contact_time(entry.at(1)),
                                                              entry.at(2).get<bool>()};
  }
  for (const ContactJson& entry : document.at("revocations")) {
    ContactSnapshot::Revocation& revocation = snapshot.revocations.emplace_back();
    revocation.stored_at = parse_contact_time(entry.at(0));
    revocation.earliest_at = parse_contact_time(entry.at(1));
    revocation.ids = parse_contact_ids(entry.at(2));
  }
  for (const ContactJson& entry : document.value("settled_silences", ContactJson::array())) {
    snapshot.settled_silences.push_back({parse_contact_ids(entry.at(0)),
                                         parse_contact_ids(entry.at(1)),
                                         parse_contact_ids(entry.at(2))});
  }
}

ContactSnapshot parse_contact_document(ContactJson& document) {
  ContactSnapshot snapshot{.digest = parse_hex_field<StateDigest>(document, "state_digest"),
                           .ordered_at = std::chrono::floor<std::chrono::seconds>(
                               parse_contact_time(document.at("ordered_ms")))};
  for (NodeId id{}; const ContactJson& entry : document.at("controllers")) {
    snapshot.controllers.push_back(TableEntry::make_unconfirmed(parse_next_id(entry.at(0), id),
                                                                parse_contact_time(entry.at(1))));
  }
  if (document.at("version") != 1) parse_contact_evidence(document, snapshot);
  return snapshot;
}

}  // namespace

Result<ContactSnapshot> load_contact_file(const std::filesystem::path& path) {
  return load_document(path, kContactFormat, parse_contact_document);
}

Result<> save_contact_file(const std::filesystem::path& path, const ContactSnapshot& snapshot) {
  ContactJson document = create_document(kContactFormat);
  document["state_digest"] = encode_hex(snapshot.digest);
  document["previous_digest"] = encode_hex(snapshot.previous_digest);
  document["ordered_ms"] = encode_contact_time(snapshot.ordered_at);
  document["earliest_ms"] = encode_contact_time(snapshot.earliest_at);
  document["listening_s"] = snapshot.listening_time.count();
  for (const char* name : {"silent_pumps", "peer_orders", "revoked_pumps", "revocations",
                           "settled_silences", "controllers"})
    document[name] = ContactJson::array();
  for (const auto& [id, silence_s] : snapshot.silent_pumps) {
    document["silent_pumps"].push_back(
        {id, silence_s, std::ranges::count(snapshot.unreachable_pump_ids, id) != 0});
  }
  for (const auto& [id, order] : snapshot.peer_orders) {
    document["peer_orders"].push_back({id, encode_contact_time(order.snapshot_id),
                                       encode_contact_time(order.earliest_at),
                                       encode_contact_time(order.latest_at)});
  }
  for (const auto& [id, pump] : snapshot.revoked_pumps)
    document["revoked_pumps"].push_back(
        {id, encode_contact_time(pump.revoked_at), pump.was_silent});
  for (const ContactSnapshot::Revocation& revocation : snapshot.revocations) {
    document["revocations"].push_back({encode_contact_time(revocation.stored_at),
                                       encode_contact_time(revocation.earliest_at),
                                       revocation.ids});
  }
  for (const auto& [revoked_ids, silent_ids, listener_ids] : snapshot.settled_silences)
    document["settled_silences"].push_back(
        ContactJson::array({revoked_ids, silent_ids, listener_ids}));
  ContactJson& controllers = document["controllers"];
  for (const TableEntry& entry : snapshot.controllers)
    controllers.push_back({entry.id, encode_contact_time(entry.get_last_seen_time())});
  return write_file_atomically(path, document.dump() + '\n');
}

}  // namespace fieldmesh::daemon

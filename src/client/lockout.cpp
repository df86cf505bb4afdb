#include "client/lockout.h"

#include <thread>

#include "client/revocations.h"
#include "host/assignment_map.h"
#include "host/text.h"

namespace fieldmesh::client {
namespace {

using Reason = UnconfirmedDevice::Reason;

constexpr std::array kReasonNames{"never_seen", "other_state", "unreported",
                                  "counting",   "unreachable", "restored"};
/// Two probe intervals, so that one lost probe does not make the answer flicker.
constexpr int kMaxSilenceSeconds = 60;
/// A round trip across the largest farm.
constexpr int kProbeTimeoutSeconds = 7;
constexpr auto kProbePollInterval = 100ms;

Timestamp parse_timestamp(const Json& json) {
  return Timestamp{Timestamp::duration{json.get<std::int64_t>()}};
}

/// The unrevoked devices of one role, each of which is confirmed or not.
class Tally {
 public:
  explicit Tally(const std::set<NodeId>& revoked_ids) : revoked_ids_(revoked_ids) {}

  bool contains(NodeId id) const { return devices_.contains(id); }
  std::size_t size() const { return devices_.size(); }
  std::set<NodeId> list_ids() const {
    std::set<NodeId> ids;
    for (const auto& [id, device] : devices_) ids.insert(id);
    return ids;
  }
  void add_confirmed(NodeId id) {
    if (!revoked_ids_.contains(id)) devices_[id].reset();
  }
  /// A confirmation, or a later contact, takes precedence.
  void add_unconfirmed(const UnconfirmedDevice& device) {
    if (revoked_ids_.contains(device.id)) return;
    auto& entry = devices_.try_emplace(device.id, device).first->second;
    if (entry && entry->last_seen_at < device.last_seen_at) entry = device;
  }
  std::vector<UnconfirmedDevice> list_unconfirmed() const {
    std::vector<UnconfirmedDevice> devices;
    for (const auto& [id, device] : devices_) {
      if (device) devices.push_back(*device);
    }
    std::ranges::stable_sort(devices, {}, [](const UnconfirmedDevice& device) {
      return std::pair(device.reason, device.last_seen_at.value_or(Timestamp::max()));
    });
    return devices;
  }

 private:
  const std::set<NodeId>& revoked_ids_;
  std::map<NodeId, std::optional<UnconfirmedDevice>> devices_;
};

/// Decides which pumps of a `summaries` result are out of contact.
class ContactCheck {
 public:
  /// Accepts a pump that has answered within kMaxSilenceSeconds.
  ContactCheck() = default;
  /// Accepts a pump only if it has answered since `probe`, the result that started the probes.
  explicit ContactCheck(const Json& probe) : answer_counts_(std::in_place) {
    for (const Json& pump : probe.at("pumps"))
      answer_counts_->emplace(pump.at("pump"), pump.at("answer_count"));
  }

  bool is_silent(const Json& pump) const {
    if (pump.at("silent_s").is_null()) return true;
    if (!answer_counts_) return pump.at("silent_s") >= kMaxSilenceSeconds;
    // Another client may have started the next probe already.
    const auto entry = answer_counts_->find(pump.at("pump"));
    return !pump.at("unanswered_s").is_null() && entry != answer_counts_->end() &&
           pump.at("answer_count") == entry->second;
  }

 private:
  std::optional<std::map<NodeId, std::uint64_t>> answer_counts_;
};

/// The first request after a pause starts the probes, so it waits for their answers.
Result<Json> fetch_summaries(const RequestSender& send_request, const ContactCheck& contact) {
  const auto is_answer_due = [&contact](const Json& pump) {
    return contact.is_silent(pump) && pump.at("unanswered_s") < kProbeTimeoutSeconds;
  };
  for (;; std::this_thread::sleep_for(kProbePollInterval)) {
    FIELDMESH_TRY_ASSIGN(Json state, send_request({{"method", "summaries"}}));
    if (!state.at("pumps").front().contains("has_checked_table")) {
      return make_failure(
          "fieldmeshd is older than this program; restart it to finish the upgrade");
    }
    if (std::ranges::none_of(state.at("pumps"), is_answer_due)) return state;
  }
}

std::optional<Timestamp> find_contact_time(const Json& state, const Json& pump) {
  if (pump.at("silent_s").is_null()) return std::nullopt;
  return parse_timestamp(state.at("time_us")) - pump.at("silent_s").get<std::int64_t>() * 1s;
}

/// `state` is the result of `summaries`, and `pump` is one of its pumps.
void count_pump(const Json& state, const Json& pump, const ContactCheck& contact, Tally& pumps) {
  const NodeId id = pump.at("pump");
  const Json& digest = state.at("state_digest");
  const std::optional<Timestamp> heard_at = find_contact_time(state, pump);
  if (contact.is_silent(pump)) {
    pumps.add_unconfirmed({{id}, Reason::kUnreachable, heard_at});
  } else if (pump.at("pump") == state.at("pump") && state.at("may_be_behind").get<bool>()) {
    pumps.add_unconfirmed({{id}, Reason::kRestored});
  } else if (pump.at("state_digest") != digest) {
    pumps.add_unconfirmed({{id}, Reason::kOtherState, heard_at});
  } else if (pump.at("summary_digest") != digest || !pump.at("has_checked_table").get<bool>()) {
    pumps.add_unconfirmed({{id}, Reason::kCounting});
  } else {
    pumps.add_confirmed(id);
  }
}

Result<> count_controllers(const RequestSender& send_request, const Json& state, const Json& pump,
                           Tally& controllers) {
  const NodeId pump_id = pump.at("pump");
  const std::optional<Timestamp> heard_at = find_contact_time(state, pump);
  for (Json first_id = 1; !first_id.is_null();) {
    const Json request{{"method", "summary"}, {"pump", pump_id}, {"first", first_id}};
    FIELDMESH_TRY_ASSIGN(const Json page, send_request(request));
    const bool is_current = page.at("summary_digest") == state.at("state_digest");
    for (const Json& range : page.at("confirmed")) {
      for (std::uint32_t id = range.at(0), last = range.at(1); id <= last; ++id) {
        if (is_current) {
          controllers.add_confirmed(NodeId{id});
        } else {
          controllers.add_unconfirmed({{NodeId{id}}, Reason::kUnknown, heard_at, pump_id});
        }
      }
    }
    for (const Json& entry : page.at("unconfirmed")) {
      controllers.add_unconfirmed({{entry.at(0).get<NodeId>()},
                                   Reason::kOtherState,
                                   parse_timestamp(entry.at(1)),
                                   pump_id});
    }
    first_id = page.at("next");
  }
  return {};
}

/// Adds the devices that the pump remembers and that no summary lists any more. Returns
/// Lockout::has_dropped_devices.
Result<bool> count_heard_devices(const RequestSender& send_request, const std::vector<Site>& sites,
                                 Tally& pumps, Tally& controllers) {
  std::map<NodeId, Role> listed_roles;
  std::set<NodeId> replaced_ids;
  for (const Site& site : sites) {
    listed_roles[site.id] = site.role;
    replaced_ids.insert(site.replaced_ids.begin(), site.replaced_ids.end());
  }
  bool has_dropped_devices = false;
  for (Json first_id = 1; !first_id.is_null();) {
    const Json request{{"method", "heard_devices"}, {"first", first_id}};
    FIELDMESH_TRY_ASSIGN(const Json page, send_request(request));
    for (const Json& reporter : page.value("full_reporters", Json::array()))
      has_dropped_devices |= reporter.is_null() || !replaced_ids.contains(reporter.get<NodeId>());
    for (const Json& entry : page.at("devices")) {
      const NodeId id = entry.at(0);
      const NodeId reporter = entry.at(1).is_null() ? kNoNode : entry.at(1).get<NodeId>();
      const auto listed = listed_roles.find(id);
      if (listed != listed_roles.end() && listed->second == Role::kPump) {
        pumps.add_unconfirmed({{id}, Reason::kUnreachable});
      } else if (listed != listed_roles.end() ||
                 (reporter != kNoNode && !replaced_ids.contains(reporter))) {
        // A stolen pump may have invented any other id. A list that has replaced the reporter is
        // newer than the report, so it has every genuine one.
        controllers.add_unconfirmed({{id}, Reason::kUnknown, std::nullopt, reporter});
      }
    }
    first_id = page.at("next");
  }
  return has_dropped_devices;
}

Result<Lockout> count_devices(const RequestSender& send_request, const std::vector<Site>& sites,
                              const LockoutQuery& query, const ContactCheck& contact) {
  FIELDMESH_TRY_ASSIGN(const Json revocations, fetch_revocations(send_request));
  // In this order, the state of the summaries includes every listed revocation.
  FIELDMESH_TRY_ASSIGN(const Json state, fetch_summaries(send_request, contact));
  const std::set<NodeId> revoked_ids = revocations.at("revoked");
  Tally pumps(revoked_ids);
  Tally controllers(revoked_ids);
  for (const Json& pump : state.at("pumps")) {
    count_pump(state, pump, contact, pumps);
    FIELDMESH_TRY(count_controllers(send_request, state, pump, controllers));
  }
  FIELDMESH_TRY_ASSIGN(const bool has_dropped_devices,
                       count_heard_devices(send_request, sites, pumps, controllers));

  const NodeId own_id = state.at("pump");
  Lockout lockout{.time = parse_timestamp(state.at("time_us")),
                  .epoch = revocations.at("epoch"),
                  .is_pump_revoked = revoked_ids.contains(own_id),
                  .has_dropped_devices = has_dropped_devices};
  const AssignmentMap assignments = parse_assignments(revocations.at("assignments"));
  std::map<NodeId, std::string> names;
  for (const Site& site : sites) {
    names[site.id] = site.name;
    for (const NodeId id : site.replaced_ids) {
      names.emplace(id, site.name);
      if (!revoked_ids.contains(id)) lockout.replaced_not_revoked.push_back({id, site.name});
    }
    Tally& tally = site.role == Role::kPump ? pumps : controllers;
    if (site.is_spare && !tally.contains(site.id) && !revoked_ids.contains(site.id)) {
      ++lockout.spare_count;
    } else {
      tally.add_unconfirmed(
          {{site.id},
           Reason::kNeverSeen,
           std::nullopt,
           site.role == Role::kPump ? kNoNode : resolve_pump(assignments, site.id, site.pump_id)});
    }
  }
  lockout.has_site_list = names.contains(own_id);
  lockout.pump_count = pumps.size();
  lockout.controller_count = controllers.size();
  lockout.unconfirmed_pumps = pumps.list_unconfirmed();
  lockout.unconfirmed_controllers = controllers.list_unconfirmed();
  for (auto* devices : {&lockout.unconfirmed_pumps, &lockout.unconfirmed_controllers}) {
    for (UnconfirmedDevice& device : *devices) device.site = names[device.id];
  }
  for (const NodeId id : revocations.at("revoked").get<std::vector<NodeId>>())
    lockout.revoked.push_back({id, names[id]});
  std::ranges::reverse(lockout.revoked);
  for (const NodeId id : query.required_ids) {
    if (!revoked_ids.contains(id)) lockout.required_not_revoked.push_back({id, names[id]});
  }
  return lockout;
}

/// Names the first device.
std::string describe_devices(const std::vector<NamedDevice>& devices) {
  const auto& [id, site] = devices.front();
  return fmt::format("device {}{}{}", id, site.empty() ? "" : fmt::format(" ({})", site),
                     devices.size() > 1 ? fmt::format(" and {} more", devices.size() - 1) : "");
}

Json encode_device(const NamedDevice& device) { return {{"id", device.id}, {"site", device.site}}; }

Json encode_device(const UnconfirmedDevice& device) {
  Json json = encode_device(static_cast<const NamedDevice&>(device));
  json["reason"] = kReasonNames.at(to_underlying(device.reason));
  json["last_seen_us"] = device.last_seen_at ? Json(to_microseconds(*device.last_seen_at)) : Json();
  if (device.pump_id != kNoNode) json["pump"] = device.pump_id;
  return json;
}

template <typename Device>
Json encode_devices(const std::vector<Device>& devices, std::size_t max_count = SIZE_MAX) {
  Json json = Json::array();
  for (const Device& device : std::span(devices).first(std::min(devices.size(), max_count))) {
    json.push_back(encode_device(device));
  }
  return json;
}

}  // namespace

bool Lockout::is_complete() const {
  return has_site_list && !is_pump_revoked && !has_dropped_devices && controller_count > 0 &&
         replaced_not_revoked.empty() && required_not_revoked.empty() &&
         unconfirmed_pumps.empty() && unconfirmed_controllers.empty();
}

Verdict make_verdict(const Lockout& lockout) {
  const std::vector<NamedDevice>& revoked = lockout.revoked;
  if (lockout.is_complete()) {
    if (revoked.empty())
      return {"Up to date", "Every device has the current key. None is revoked."};
    return {"Yes", fmt::format("Every pump and controller of the farm has locked out {}.",
                               describe_devices(revoked))};
  }
  if (lockout.is_pump_revoked) return {"Unknown", "This pump is revoked. Ask another pump."};
  if (!lockout.replaced_not_revoked.empty()) {
    return {
        "No",
        fmt::format(
            "The site list has replaced {}, but this pump lacks the revocation. Submit its order.",
            describe_devices(lockout.replaced_not_revoked))};
  }
  if (!lockout.required_not_revoked.empty()) {
    return {"No", fmt::format("This pump lacks the revocation of {}. Submit its order.",
                              describe_devices(lockout.required_not_revoked))};
  }
  if (lockout.has_dropped_devices) {
    return {"Unknown",
            "Another pump has reported more devices than a farm can have, so this pump has not "
            "stored them all. If that pump is stolen, replace it and install the new site list."};
  }
  std::vector<std::string> counts;
  for (const auto& [count, noun] :
       {std::pair(lockout.unconfirmed_pumps.size(), "pump"),
        std::pair(lockout.unconfirmed_controllers.size(), "controller")}) {
    if (count > 0) counts.push_back(fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s"));
  }
  if (!counts.empty()) {
    return {revoked.empty() ? "In progress" : "Not yet",
            fmt::format("Waiting for {} to confirm the current key.", fmt::join(counts, " and "))};
  }
  if (lockout.controller_count == 0) return {"Unknown", "The farm has no active controller."};
  return {"Unconfirmed",
          "Every device seen so far has the current key, but without this farm's site list there "
          "may be others."};
}

Result<Lockout> query_lockout(const RequestSender& send_request, const std::vector<Site>& sites,
                              const LockoutQuery& query) {
  FIELDMESH_TRY_ASSIGN(Lockout lockout, count_devices(send_request, sites, query, {}));
  if (!lockout.is_complete() || lockout.pump_count == 1) return lockout;
  // A pump that has just been cut off may have missed an order.
  FIELDMESH_TRY_ASSIGN(const Json probe, send_request({{"method", "summaries"}, {"probe", true}}));
  return count_devices(send_request, sites, query, ContactCheck(probe));
}

Result<std::set<NodeId>> list_heard_ids(const RequestSender& send_request) {
  FIELDMESH_TRY_ASSIGN(const Json state, fetch_summaries(send_request, {}));
  const std::set<NodeId> revoked_ids;
  Tally devices(revoked_ids);
  for (const Json& pump : state.at("pumps")) {
    devices.add_confirmed(pump.at("pump"));
    FIELDMESH_TRY(count_controllers(send_request, state, pump, devices));
  }
  FIELDMESH_TRY(count_heard_devices(send_request, {}, devices, devices));
  return devices.list_ids();
}

Json encode_lockout(const Lockout& lockout, std::size_t max_controller_count) {
  const Verdict verdict = make_verdict(lockout);
  return {{"time_us", to_microseconds(lockout.time)},
          {"epoch", lockout.epoch},
          {"complete", lockout.is_complete()},
          {"answer", verdict.answer},
          {"reason", verdict.reason},
          {"has_site_list", lockout.has_site_list},
          {"pump_count", lockout.pump_count},
          {"controller_count", lockout.controller_count},
          {"confirmed_count", lockout.controller_count - lockout.unconfirmed_controllers.size()},
          {"spare_count", lockout.spare_count},
          {"revoked", encode_devices(lockout.revoked)},
          {"replaced_not_revoked", encode_devices(lockout.replaced_not_revoked)},
          {"unconfirmed_pumps", encode_devices(lockout.unconfirmed_pumps)},
          {"unconfirmed_controllers",
           encode_devices(lockout.unconfirmed_controllers, max_controller_count)}};
}

}  // namespace fieldmesh::client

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
constexpr auto kLockoutPollInterval = 50ms;

/// A pump that is in contact is always waited for, because it may hold an order or a controller.
bool is_excused(const UnconfirmedDevice& device) {
  return device.was_silent || (device.is_out_of_service && !device.is_in_contact);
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
  /// A confirmation, or a later contact, takes precedence. Silence needs every source to agree.
  void add_unconfirmed(const UnconfirmedDevice& device) {
    if (revoked_ids_.contains(device.id)) return;
    auto& entry = devices_.try_emplace(device.id, device).first->second;
    if (!entry) return;
    const bool was_silent = entry->was_silent && device.was_silent;
    if (entry->last_seen_at < device.last_seen_at) entry = device;
    entry->was_silent = was_silent;
  }
  UnconfirmedDevice* find_unconfirmed(NodeId id) {
    const auto entry = devices_.find(id);
    return entry != devices_.end() && entry->second ? &*entry->second : nullptr;
  }
  /// Only `ids` remain silent.
  void restrict_silence(const std::set<NodeId>& ids) {
    for (auto& [id, device] : devices_) {
      if (device) device->was_silent &= ids.contains(id);
    }
  }
  std::vector<UnconfirmedDevice> list_unconfirmed() const {
    std::vector<UnconfirmedDevice> devices;
    for (const auto& [id, device] : devices_) {
      if (device) devices.push_back(*device);
    }
    std::ranges::stable_sort(devices, {}, [](const UnconfirmedDevice& device) {
      return std::tuple(is_excused(device), device.reason,
                        device.last_seen_at.value_or(Timestamp::max()));
    });
    return devices;
  }

 private:
  const std::set<NodeId>& revoked_ids_;
  std::map<NodeId, std::optional<UnconfirmedDevice>> devices_;
};

std::string format_id_list(const auto& ids) { return fmt::format("{}", fmt::join(ids, " ")); }

/// The parameter `devices`, by which the pump judges silence at the order that revoked them.
Json encode_query(const LockoutQuery& query) {
  if (query.required_ids.empty()) return Json::object();
  return {{"devices", format_id_list(query.required_ids)}};
}

bool is_challenge_open(const PumpSummaries& summaries, const PumpSummary& pump) {
  return !pump.unreachable_since && pump.challenged_at > summaries.uptime - summaries.timeout;
}

/// True if `pump` has shown its state during the question.
bool is_recently_heard(const PumpSummaries& summaries, const PumpSummary& pump,
                       const QuestionWindow& window) {
  return pump.heard_at >= window.start ||
         (window.accepts_table_in_flight && pump.table_received_at >= window.start &&
          pump.heard_at >= window.start - summaries.timeout);
}

/// Returns nullopt if `pump` has confirmed, however long ago.
std::optional<UnconfirmedDevice> judge_pump(const PumpSummaries& summaries, const PumpSummary& pump,
                                            const QuestionWindow& window) {
  const std::optional<Timestamp> heard_at = summaries.to_timestamp(pump.heard_at);
  const bool is_overdue = pump.challenged_at && !is_challenge_open(summaries, pump) &&
                          !is_recently_heard(summaries, pump, window);
  if (pump.unreachable_since || !pump.has_summary || is_overdue)
    return UnconfirmedDevice{{pump.id}, Reason::kUnreachable, heard_at, kNoNode, pump.was_silent};
  const auto make_awaited_pump = [&pump](Reason reason, std::optional<Timestamp> time = {}) {
    UnconfirmedDevice device{{pump.id}, reason, time};
    device.is_in_contact = true;
    return device;
  };
  if (&pump == &summaries.pumps.front() && summaries.may_be_behind)
    return make_awaited_pump(Reason::kRestored);
  if (!pump.has_state) return make_awaited_pump(Reason::kOtherState, heard_at);
  if (!pump.has_table || !pump.has_checked_table) return make_awaited_pump(Reason::kCounting);
  return std::nullopt;
}

Result<> count_controllers(const RequestSender& send_request, const PumpSummaries& summaries,
                           const PumpSummary& pump, const LockoutQuery& query, Tally& controllers) {
  const std::optional<Timestamp> heard_at = summaries.to_timestamp(pump.heard_at);
  const bool is_pump_silent = pump.was_silent && pump.is_informed;
  for (Json first_id = 1; !first_id.is_null();) {
    Json request = encode_query(query);
    request.update({{"method", "summary"}, {"pump", pump.id}, {"first", first_id}});
    FIELDMESH_TRY_ASSIGN(const Json page, send_request(request));
    const bool is_current = page.at("summary_digest") == summaries.state_digest;
    for (const Json& range : page.at("confirmed")) {
      for (std::uint32_t id = range.at(0), last = range.at(1); id <= last; ++id) {
        if (is_current) {
          controllers.add_confirmed(NodeId{id});
        } else {
          controllers.add_unconfirmed(
              {{NodeId{id}}, Reason::kUnknown, heard_at, pump.id, is_pump_silent});
        }
      }
    }
    const std::set<NodeId> silent_ids = page.at("silent");
    for (const Json& entry : page.at("unconfirmed")) {
      const NodeId id = entry.at(0);
      controllers.add_unconfirmed({{id},
                                   Reason::kOtherState,
                                   decode_optional_timestamp(entry.at(1)),
                                   pump.id,
                                   silent_ids.contains(id)});
    }
    first_id = page.at("next");
  }
  return {};
}

/// Adds the devices that the pump remembers and that no summary lists any more. Returns
/// Lockout::has_dropped_devices. `informed_pump_ids` has kNoNode if every pump is informed.
Result<bool> count_heard_devices(const RequestSender& send_request, const std::vector<Site>& sites,
                                 const std::set<NodeId>& informed_pump_ids, Tally& pumps,
                                 Tally& controllers) {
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
        if (!pumps.contains(id)) pumps.add_unconfirmed({{id}, Reason::kUnreachable});
      } else if (!pumps.contains(id) &&
                 (listed != listed_roles.end() || !replaced_ids.contains(reporter))) {
        // A stolen pump may have invented any other id. A list that has replaced the reporter is
        // newer than the report, so it has every genuine one.
        controllers.add_unconfirmed(
            {{id}, Reason::kUnknown, std::nullopt, reporter, informed_pump_ids.contains(reporter)});
      }
    }
    first_id = page.at("next");
  }
  return has_dropped_devices;
}

/// `revocations` was fetched before `summaries`, so their state includes every listed revocation.
Result<Lockout> count_devices(const RequestSender& send_request, const std::vector<Site>& sites,
                              const LockoutQuery& query, const Json& revocations,
                              const PumpSummaries& summaries, const QuestionWindow& window) {
  const std::set<NodeId> revoked_ids = revocations.at("revoked");
  Tally pumps(revoked_ids);
  Tally controllers(revoked_ids);
  // The pumps that can tell that a controller which they have never heard was silent.
  std::set<NodeId> informed_pump_ids;
  if (summaries.has_all_contacts && summaries.pumps.front().is_informed)
    informed_pump_ids.insert(kNoNode);
  for (const PumpSummary& pump : summaries.pumps) {
    if (const auto unconfirmed = judge_pump(summaries, pump, window)) {
      pumps.add_unconfirmed(*unconfirmed);
    } else {
      pumps.add_confirmed(pump.id);
    }
    if (pump.is_informed) informed_pump_ids.insert(pump.id);
    FIELDMESH_TRY(count_controllers(send_request, summaries, pump, query, controllers));
  }
  FIELDMESH_TRY_ASSIGN(
      const bool has_dropped_devices,
      count_heard_devices(send_request, sites, informed_pump_ids, pumps, controllers));

  const NodeId own_id = summaries.pumps.front().id;
  Lockout lockout{.time = summaries.time,
                  .epoch = revocations.at("epoch"),
                  .names_devices = !query.required_ids.empty(),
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
      continue;
    }
    const NodeId pump_id =
        site.role == Role::kPump ? kNoNode : resolve_pump(assignments, site.id, site.pump_id);
    // A controller's own pump may have heard it lately, and be revoked since.
    if (site.role != Role::kPump || !tally.contains(site.id)) {
      tally.add_unconfirmed({{site.id},
                             Reason::kNeverSeen,
                             std::nullopt,
                             pump_id,
                             pump_id != kNoNode && informed_pump_ids.contains(pump_id)});
    }
    if (UnconfirmedDevice* device = tally.find_unconfirmed(site.id))
      device->is_out_of_service = site.is_out_of_service;
  }
  for (Tally* tally : {&pumps, &controllers}) {
    if (summaries.settled_ids) tally->restrict_silence(*summaries.settled_ids);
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
  std::stable_partition(lockout.revoked.begin(), lockout.revoked.end(),
                        [&query](const NamedDevice& device) {
                          return std::ranges::count(query.required_ids, device.id) != 0;
                        });
  for (const NodeId id : revocations.value("unproven", std::vector<NodeId>{}))
    lockout.unproven.push_back({id, names[id]});
  lockout.closed_duty_serial = revocations.value("closed_duty_serial", std::uint16_t{0});
  for (const NodeId id : query.required_ids) {
    if (!revoked_ids.contains(id)) lockout.required_not_revoked.push_back({id, names[id]});
  }
  return lockout;
}

/// True if the answer excuses devices that a partition may have cut off. An order that has just
/// crossed a heal is ahead of them, and of the evidence of when it was submitted.
bool has_regional_silence(const Lockout& lockout, const PumpSummaries& summaries) {
  const std::size_t silent_count =
      std::ranges::count_if(lockout.unconfirmed_controllers, [](const UnconfirmedDevice& device) {
        return device.was_silent && !device.is_out_of_service;
      });
  return std::ranges::any_of(lockout.unconfirmed_pumps, &UnconfirmedDevice::was_silent) ||
         100 * silent_count > summaries.regional_percent * lockout.controller_count;
}

/// Names the first device.
std::string describe_devices(const std::vector<NamedDevice>& devices) {
  const auto& [id, site] = devices.front();
  return fmt::format("device {}{}{}", id, site.empty() ? "" : fmt::format(" ({})", site),
                     devices.size() > 1 ? fmt::format(" and {} more", devices.size() - 1) : "");
}

/// Returns a text such as "1 pump and 3 controllers", which is empty if there is no such device.
std::string count_unconfirmed(const Lockout& lockout, bool are_excused) {
  std::vector<std::string> counts;
  for (const auto& [devices, noun] : {std::pair(&lockout.unconfirmed_pumps, "pump"),
                                      std::pair(&lockout.unconfirmed_controllers, "controller")}) {
    if (const auto count = std::ranges::count(*devices, are_excused, is_excused); count > 0)
      counts.push_back(fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s"));
  }
  return fmt::format("{}", fmt::join(counts, " and "));
}

Json encode_device(const NamedDevice& device) { return {{"id", device.id}, {"site", device.site}}; }

Json encode_device(const UnconfirmedDevice& device) {
  Json json = encode_device(static_cast<const NamedDevice&>(device));
  json["reason"] = kReasonNames.at(to_underlying(device.reason));
  json["last_seen_us"] = device.last_seen_at ? Json(to_microseconds(*device.last_seen_at)) : Json();
  json["silent_before_order"] = device.was_silent;
  json["out_of_service"] = device.is_out_of_service;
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
  return is_final() && unconfirmed_pumps.empty() && unconfirmed_controllers.empty();
}

bool Lockout::is_final() const {
  return has_site_list && !is_pump_revoked && !has_dropped_devices && controller_count > 0 &&
         replaced_not_revoked.empty() && required_not_revoked.empty() && unproven.empty() &&
         closed_duty_serial == 0 && std::ranges::all_of(unconfirmed_pumps, is_excused) &&
         std::ranges::all_of(unconfirmed_controllers, is_excused);
}

std::optional<std::string> describe_unproven_revocations(std::uint16_t closed_serial,
                                                         std::string_view devices) {
  if (closed_serial != 0) {
    return fmt::format(
        "Duty key {0} is closed, so nodes may disagree on what it has revoked{1}. Revoke the "
        "devices that its holder has named, and run `fieldmesh authority cancel-duty-key --orders "
        "FILE --void {0}`.",
        closed_serial, devices.empty() ? "" : fmt::format(": here {}", devices));
  }
  if (devices.empty()) return std::nullopt;
  return fmt::format(
      "A duty key that is now void has revoked {}, and other devices may lack that order. Run "
      "`fieldmesh revoke` with the root key.",
      devices);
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
  if (const auto reason = describe_unproven_revocations(
          lockout.closed_duty_serial,
          lockout.unproven.empty() ? "" : describe_devices(lockout.unproven)))
    return {"Unknown", *reason};
  if (lockout.has_dropped_devices) {
    return {"Unknown",
            "Another pump has reported more devices than a farm can have, so this pump has not "
            "stored them all. If that pump is stolen, replace it and install the new site list."};
  }
  if (lockout.is_final()) {
    return {
        "All reachable",
        fmt::format("Every reachable device has {}. Not confirmed, but out of service or "
                    "already silent before the {}order: {}.",
                    revoked.empty() ? "the current key" : "locked out " + describe_devices(revoked),
                    lockout.names_devices ? "" : "latest ",
                    count_unconfirmed(lockout, /*are_excused=*/true))};
  }
  if (const std::string counts = count_unconfirmed(lockout, /*are_excused=*/false);
      !counts.empty()) {
    return {revoked.empty() ? "In progress" : "Not yet",
            fmt::format("Waiting for {} to confirm the current key.", counts)};
  }
  if (lockout.controller_count == 0) return {"Unknown", "The farm has no active controller."};
  return {"Unconfirmed",
          "Every device seen so far has the current key, but without this farm's site list there "
          "may be others."};
}

QuestionWindow LockoutWatcher::update_window(const PumpSummaries& summaries) {
  // The pump may have restarted.
  if (std::exchange(polled_at_, summaries.uptime) > summaries.uptime || !started_at_) {
    started_at_ = summaries.uptime;
    counted_revision_.reset();
  }
  return {std::max(*started_at_, summaries.uptime - 2 * summaries.timeout), query_.names_order()};
}

Result<Lockout> LockoutWatcher::poll_answer(const RequestSender& send_request) {
  FIELDMESH_TRY_ASSIGN(const Json revocations, fetch_revocations(send_request));
  FIELDMESH_TRY_ASSIGN(const PumpSummaries summaries,
                       fetch_summaries(send_request, encode_query(query_)));
  const QuestionWindow window = update_window(summaries);
  QuestionWindow contact_window = window;
  counted_revision_ = summaries.revision;
  recount_at_ = summaries.uptime + summaries.timeout;
  FIELDMESH_TRY_ASSIGN(Lockout lockout,
                       count_devices(send_request, sites_, query_, revocations, summaries, window));
  if (lockout.is_final() && has_regional_silence(lockout, summaries)) {
    if (summaries.uptime < summaries.settled_at) {
      recount_at_ = std::min(recount_at_, summaries.settled_at);
      for (auto* devices : {&lockout.unconfirmed_pumps, &lockout.unconfirmed_controllers}) {
        for (UnconfirmedDevice& device : *devices) device.was_silent = false;
      }
      if (!lockout.is_final()) {
        // A restart does not change the answer, but just after an order that is "Not yet".
        lockout.is_pending = !summaries.has_new_state;
        return lockout;
      }
    } else {
      contact_window = {std::max(window.start, summaries.settled_at)};
    }
  }
  const bool is_early = summaries.uptime < started_at_.value() + 2 * summaries.timeout;
  // A pump that has just started is still asking the others.
  lockout.is_pending =
      is_early && std::ranges::any_of(summaries.pumps, [&](const PumpSummary& pump) {
        return !pump.heard_at && !pump.unreachable_since &&
               (!pump.challenged_at || is_challenge_open(summaries, pump));
      });
  // A pump that has just been cut off may have missed an order.
  const bool needs_contact = lockout.is_final() || lockout.is_pending || has_challenged_;
  bool is_challenge_due = lockout.is_pending;
  // The window of a long question moves on. A pump whose contact may leave it before the answers
  // arrive is challenged with the others, or the pumps could take turns for ever.
  QuestionWindow challenge_window = contact_window;
  challenge_window.start = std::max(contact_window.start, summaries.uptime - summaries.timeout);
  // Each challenged pump floods a summary, so one straggler must not make all of them answer.
  std::vector<NodeId> challenged_ids;
  for (const PumpSummary& pump : summaries.pumps) {
    const bool is_heard = is_recently_heard(summaries, pump, contact_window);
    const bool is_unconfirmed = judge_pump(summaries, pump, window).has_value();
    if (!is_unconfirmed && is_heard && pump.has_same_devices) {
      if (!is_recently_heard(summaries, pump, challenge_window)) challenged_ids.push_back(pump.id);
      continue;
    }
    challenged_ids.push_back(pump.id);
    if (!needs_contact || is_unconfirmed) continue;
    lockout.unconfirmed_pumps.push_back({{pump.id}, Reason::kCounting});
    is_challenge_due = true;
    // Each answer names only a few of the devices that the other pump lacks.
    lockout.is_pending |=
        is_heard ? is_early : !pump.challenged_at || is_challenge_open(summaries, pump);
  }
  has_challenged_ = lockout.is_pending;
  if (is_challenge_due)
    FIELDMESH_TRY(
        fetch_summaries(send_request, {{"challenge_before_ms", challenge_window.start.count()},
                                       {"challenged_pumps", format_id_list(challenged_ids)}}));
  return lockout;
}

Result<std::optional<Lockout>> LockoutWatcher::poll_final_answer(
    const RequestSender& send_request) {
  Json parameters = encode_query(query_);
  parameters["cached"] = true;
  FIELDMESH_TRY_ASSIGN(const PumpSummaries summaries, fetch_summaries(send_request, parameters));
  const QuestionWindow window = update_window(summaries);
  const auto is_awaited = [&](const PumpSummary& pump) {
    const auto device = judge_pump(summaries, pump, window);
    if (!device) {
      return pump.challenged_at >= window.start && !is_recently_heard(summaries, pump, window);
    }
    if (device->was_silent || device->is_in_contact) return device->is_in_contact;
    const auto site = std::ranges::find(sites_, pump.id, &Site::id);
    return site == sites_.end() || !site->is_out_of_service;
  };
  const bool is_unchanged =
      counted_revision_ == summaries.revision && summaries.uptime < recount_at_;
  if (summaries.epoch < query_.min_epoch || is_unchanged ||
      std::ranges::any_of(summaries.pumps, is_awaited))
    return std::nullopt;
  FIELDMESH_TRY_ASSIGN(Lockout lockout, poll_answer(send_request));
  return lockout.is_final() ? std::optional(std::move(lockout)) : std::nullopt;
}

Result<Lockout> wait_for_lockout(const RequestSender& send_request, const std::vector<Site>& sites,
                                 const LockoutQuery& query,
                                 std::chrono::steady_clock::time_point deadline) {
  // An older fieldmeshd would refuse the parameter `devices` without saying why.
  if (!query.required_ids.empty()) FIELDMESH_TRY(fetch_summaries(send_request, {{"cached", true}}));
  LockoutWatcher watcher(sites, query);
  for (; std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(kLockoutPollInterval)) {
    FIELDMESH_TRY_ASSIGN(auto lockout, watcher.poll_final_answer(send_request));
    if (lockout) return *std::move(lockout);
  }
  for (;;) {
    const auto started_at = std::chrono::steady_clock::now();
    FIELDMESH_TRY_ASSIGN(Lockout lockout, watcher.poll_answer(send_request));
    if (!lockout.is_pending) return lockout;
    // A count of the largest farm takes much of the pump's time.
    std::this_thread::sleep_for(kLockoutPollInterval +
                                (std::chrono::steady_clock::now() - started_at));
  }
}

Result<Lockout> query_lockout(const RequestSender& send_request, const std::vector<Site>& sites,
                              const LockoutQuery& query) {
  return wait_for_lockout(send_request, sites, query, {});
}

Result<std::set<NodeId>> list_heard_ids(const RequestSender& send_request) {
  FIELDMESH_TRY_ASSIGN(const PumpSummaries summaries, fetch_summaries(send_request));
  const std::set<NodeId> revoked_ids;
  Tally devices(revoked_ids);
  for (const PumpSummary& pump : summaries.pumps) {
    devices.add_confirmed(pump.id);
    FIELDMESH_TRY(count_controllers(send_request, summaries, pump, {}, devices));
  }
  FIELDMESH_TRY(count_heard_devices(send_request, {}, {}, devices, devices));
  return devices.list_ids();
}

Json encode_lockout(const Lockout& lockout, std::size_t max_controller_count) {
  const Verdict verdict = make_verdict(lockout);
  return {{"time_us", to_microseconds(lockout.time)},
          {"epoch", lockout.epoch},
          {"complete", lockout.is_complete()},
          {"final", lockout.is_final()},
          {"answer", verdict.answer},
          {"reason", verdict.reason},
          {"has_site_list", lockout.has_site_list},
          {"pump_count", lockout.pump_count},
          {"controller_count", lockout.controller_count},
          {"confirmed_count", lockout.controller_count - lockout.unconfirmed_controllers.size()},
          {"spare_count", lockout.spare_count},
          {"revoked", encode_devices(lockout.revoked)},
          {"replaced_not_revoked", encode_devices(lockout.replaced_not_revoked)},
          {"unproven", encode_devices(lockout.unproven)},
          {"closed_duty_serial", lockout.closed_duty_serial},
          {"unconfirmed_pumps", encode_devices(lockout.unconfirmed_pumps)},
          {"unconfirmed_controllers",
           encode_devices(lockout.unconfirmed_controllers, max_controller_count)}};
}

}  // namespace fieldmesh::client

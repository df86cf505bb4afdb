// One check for each promise that the history can show. docs/reports.md states their rules.
#pragma once

#include "harness/check/evidence.h"
#include "harness/check/violation_list.h"

namespace fieldmesh::harness {

inline constexpr Duration kAdoptionLimit = 60s;

// Safety of messages.
void check_message_integrity(const Evidence& evidence, ViolationList& violations);
void check_acknowledged_stored(const Evidence& evidence, ViolationList& violations);
void check_once_and_in_order(const Evidence& evidence, ViolationList& violations);
void check_no_loss(const Evidence& evidence, ViolationList& violations);
void check_pump_refill(const Evidence& evidence, ViolationList& violations);

// Safety of keys and revocations.
void check_revoked_excluded(const Evidence& evidence, ViolationList& violations);
void check_epoch_monotonic(const Evidence& evidence, ViolationList& violations);
void check_orders_authentic(const Evidence& evidence, ViolationList& violations);
void check_key_withheld(const Evidence& evidence, ViolationList& violations);
void check_final_key(const Evidence& evidence, ViolationList& violations);

// Liveness.
void check_adoption_deadline(const Evidence& evidence, ViolationList& violations);
void check_key_agreement(const Evidence& evidence, ViolationList& violations);
void check_traffic_flows(const Evidence& evidence, ViolationList& violations);
void check_eventual_delivery(const Evidence& evidence, ViolationList& violations);

/// Runs every check above.
ViolationList check_promises(const Evidence& evidence);

/// The conditions on which a drain ends early.
bool is_traffic_complete(const Evidence& evidence);
bool are_keys_stable(const Evidence& evidence);

}  // namespace fieldmesh::harness

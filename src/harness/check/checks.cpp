#include "harness/check/checks.h"

namespace fieldmesh::harness {

ViolationList check_promises(const Evidence& evidence) {
  ViolationList violations;
  for (const auto check :
       {check_message_integrity, check_acknowledged_stored, check_once_and_in_order, check_no_loss,
        check_pump_refill, check_revoked_excluded, check_epoch_monotonic, check_orders_authentic,
        check_key_withheld, check_adoption_deadline, check_key_agreement, check_final_key,
        check_traffic_flows, check_eventual_delivery}) {
    check(evidence, violations);
  }
  return violations;
}

}  // namespace fieldmesh::harness

// The virtual time and current that a node's CPU and storage operations take.
#pragma once

#include "core/base/time.h"

namespace fieldmesh::harness {

struct CostModel {
  Duration signature_check;
  Duration x25519;
  /// One AEAD operation, hash or key derivation.
  Duration symmetric_operation;
  Duration word_write;
  Duration erase_step;
  Duration page_erase;
  /// One flash sync or PumpStore commit.
  Duration commit;
};

inline constexpr CostModel kControllerCosts{.signature_check = 30ms,
                                            .x25519 = 15ms,
                                            .symmetric_operation = 100us,
                                            .word_write = 41us,
                                            .erase_step = 2ms,
                                            .page_erase = 85ms};

inline constexpr int kPumpSpeedup = 20;
inline constexpr CostModel kPumpCosts{
    .signature_check = kControllerCosts.signature_check / kPumpSpeedup,
    .x25519 = kControllerCosts.x25519 / kPumpSpeedup,
    .symmetric_operation = kControllerCosts.symmetric_operation / kPumpSpeedup,
    .commit = 5ms};

/// Drawn during CPU and flash operations, in addition to the radio's current.
inline constexpr double kCpuCurrentMa = 3.3;

}  // namespace fieldmesh::harness

// The checks that need more than the history: the lockout answers and the frame rate.
#pragma once

#include "harness/check/evidence.h"
#include "harness/check/violation_list.h"
#include "harness/measurements.h"

namespace fieldmesh::harness {

/// From the last event until the frame rate must be back at that of the undisturbed field.
inline constexpr Duration kFrameRateRecoveryLimit = 5min;
/// A frame rate is the mean of this interval, in which an idle controller sends one keepalive.
inline constexpr Duration kFrameRateInterval = 60s;

void check_lockout_deadline(const Evidence& evidence, std::span<const LockoutAnswer> answers,
                            ViolationList& violations);
void check_frame_rate(const Evidence& evidence, const FrameRates& rates,
                      std::span<const StoredImage> images, ViolationList& violations);

/// The conditions on which a drain ends early.
bool are_lockouts_answered(const Evidence& evidence, std::span<const LockoutAnswer> answers);
bool is_frame_rate_restored(const FrameRates& rates);

}  // namespace fieldmesh::harness

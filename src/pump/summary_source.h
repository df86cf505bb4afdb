// Reads what a pump's summary says about its controllers from their sessions.
#pragma once

#include "pump/contact_recorder.h"
#include "pump/pump_session.h"

namespace fieldmesh {

class PumpTransport;

/// `transport` owns `context` and `sessions`, and outlives the result.
SummarySource make_summary_source(PumpTransport& transport, const PumpContext& context,
                                  const std::map<NodeId, PumpSession>& sessions);

/// Checks each group of a SegmentType::kStateConfirmations, and tells the sessions of its ids.
void handle_confirmation_batch(const PumpContext& context, std::map<NodeId, PumpSession>& sessions,
                               ByteView segment);

}  // namespace fieldmesh

#pragma once

#include "core/mac/receive_queue.h"

namespace fieldmesh::firmware {

/// A radio that holds its output until the main loop asks for it.
class BufferedRadio {
 public:
  virtual Radio& get_radio() = 0;
  /// Does the radio's work outside interrupts, and returns when it must be called again.
  virtual Instant run_timers() = 0;
  virtual std::optional<TransmitResult> pop_result() = 0;
  virtual std::optional<QueuedFrame> pop_frame() = 0;

 protected:
  ~BufferedRadio() = default;
};

}  // namespace fieldmesh::firmware

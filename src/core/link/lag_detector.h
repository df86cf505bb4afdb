#pragma once

#include "core/base/time.h"
#include "core/base/types.h"

namespace fieldmesh {

/// Detects that a rotation has passed the node by, so that it tries harder than its neighbours do.
/// A revoked node is in that state for ever, and differs only in that its hellos are ignored.
class LagDetector {
 public:
  /// A beacon, which may be forged, has shown an `epoch` above that of the node's key.
  void record_higher_epoch(Epoch epoch, Instant now);
  void record_adoption(Epoch epoch);
  /// The radio of a node without a session has acknowledged a hello.
  void record_delivered_hello();
  void record_session();

  /// True for a minute from the first higher epoch, unless the node's hellos are being ignored.
  bool is_behind(Instant now) const;
  /// The same, but only after the time in which most nodes get the key unasked.
  bool is_lagging(Instant now) const;
  /// The least time between two hellos. Zero unless they are being ignored.
  Duration get_hello_interval() const;

 private:
  Instant behind_since_{-1h};
  Epoch awaited_epoch_{};
  int ignored_hello_count_ = 0;
};

}  // namespace fieldmesh

#pragma once

#include <ostream>

#include "radio/observation.h"

namespace fieldmesh::radio {

/// Writes transmissions as a pcap file of LINKTYPE_USER0, with MediumTime as the timestamp. Each
/// packet is a pseudo-header (version 1, channel 1, id of the true sender 3) and then the frame
/// without its checksum. The caller checks the state of `output` for write errors.
class PcapWriter {
 public:
  /// Writes the file header.
  explicit PcapWriter(std::ostream& output);

  void write_transmission(const Transmission& transmission, NodeId sender_id);

 private:
  void write_bytes(ByteView bytes);

  std::ostream& output_;
};

}  // namespace fieldmesh::radio

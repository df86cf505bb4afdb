// The tables whose size depends on the node's role.
#pragma once

#include "core/routing/forwarder.h"
#include "core/routing/receipt_relay.h"

namespace fieldmesh {

struct MeshTables {
  std::span<QueuedPacket> packets;
  std::span<QueuedReceipt> receipts;
  std::span<ReversePaths::Entry> reverse_paths;
};

template <std::size_t PacketCount, std::size_t ReceiptCount, std::size_t ReversePathCount>
class MeshMemory {
 public:
  MeshTables get_tables() { return {packets_, receipts_, reverse_paths_}; }

 private:
  std::array<QueuedReceipt, ReceiptCount> receipts_{};
  std::array<ReversePaths::Entry, ReversePathCount> reverse_paths_{};
  std::array<QueuedPacket, PacketCount> packets_{};
};

/// Tables that the host owns. They need no initialization, and a node writes only the prefix of
/// each that it uses, so a host with virtual memory pays for no more.
struct HostMeshMemory {
  MeshTables get_tables() const { return tables; }

  MeshTables tables;
};

/// One controller may relay for all 3,333 of a pump.
using ControllerMeshMemory = MeshMemory<144, 84, 3584>;
using PumpMeshMemory = MeshMemory<256, 4096, 65536>;

}  // namespace fieldmesh

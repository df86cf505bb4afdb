// The tables whose size depends on the node's role.
#pragma once

#include "core/routing/forwarder.h"
#include "core/routing/receipt_relay.h"
#include "core/routing/route_check_responder.h"

namespace fieldmesh {

struct MeshTables {
  std::span<QueuedPacket> packets;
  std::span<QueuedReceipt> receipts;
  std::span<ReversePaths::Entry> reverse_paths;
  RouteCheckTables route_checks;
};

template <std::size_t PacketCount, std::size_t ReceiptCount, std::size_t ReversePathCount,
          std::size_t DeliveredCount = 0, std::size_t ReportCount = 0>
class MeshMemory {
 public:
  MeshTables get_tables() { return {packets_, receipts_, reverse_paths_, {delivered_, reports_}}; }

 private:
  std::array<QueuedReceipt, ReceiptCount> receipts_{};
  std::array<ReversePaths::Entry, ReversePathCount> reverse_paths_{};
  std::array<DeliveredPacket, DeliveredCount> delivered_{};
  std::array<SuspectReport, ReportCount> reports_{};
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
using PumpMeshMemory = MeshMemory<256, 4096, 65536, 8192, 1024>;

}  // namespace fieldmesh

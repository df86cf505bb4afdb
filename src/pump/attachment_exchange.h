// Fetches the attachments that summaries name, each from one link, and serves them to the others.
// The signed hash authenticates the content, so a stolen pump can only delay a transfer.
#pragma once

#include <set>

#include "pump/summary_link.h"

namespace fieldmesh {

class AttachmentExchange {
 public:
  AttachmentExchange(const TransportContext& context, SummaryLinks& links)
      : context_(context), links_(links) {}

  /// Returns null unless the content is complete.
  const ByteVector* find_content(const AttachmentId& id) const;
  AttachmentId add_content(ByteVector content);
  /// Starts a transfer from `source` unless there is one, or the content.
  void require_content(const AttachmentId& id, NodeId source);
  /// Replaces the contents that retain_only() keeps in any case.
  void pin_contents(std::vector<ByteVector> contents);
  void retain_only(const std::set<AttachmentId>& ids);

  void handle_request(NodeId peer, const AttachmentRequest& request);
  /// Returns true if `chunk` completes an attachment.
  bool handle_chunk(NodeId peer, const AttachmentChunk& chunk);
  /// Queues requests and chunks at the links, and returns when to call again.
  Instant run_timers();

 private:
  struct Download {
    NodeId source{};
    std::map<std::uint16_t, ByteVector> chunks;
    Instant request_at{};
    unsigned attempt_count = 0;
    /// When the next link becomes the source.
    Instant expires_at{};
  };
  struct Peer {
    /// A request waits here until this pump has the content.
    std::deque<AttachmentRequest> requests;
    Instant received_at{};
  };

  void start_download(const AttachmentId& id, Download& download, NodeId source);
  void change_source(const AttachmentId& id, Download& download);
  Instant run_download(const AttachmentId& id, Download& download);
  Instant run_upload(SummaryLink& link, Peer& peer);

  const TransportContext& context_;
  SummaryLinks& links_;
  std::map<AttachmentId, ByteVector> contents_;
  std::set<AttachmentId> pinned_ids_;
  std::map<AttachmentId, Download> downloads_;
  std::map<NodeId, Peer> peers_;
};

}  // namespace fieldmesh

#include "pump/attachment_exchange.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kChunkBytes = AttachmentChunk::kMaxContentBytes;
/// A source may itself wait for the content, and serves one attachment at a time.
constexpr Duration kSourceTimeout = 60s;
constexpr std::size_t kMaxWaitingRequestCount = 4 * kMaxPumpCount;

AttachmentKey get_attachment_key(const AttachmentId& id) {
  return take_prefix<AttachmentKey>(id.hash);
}

std::size_t count_chunks(const AttachmentId& id) {
  return (id.size + kChunkBytes - 1) / kChunkBytes;
}

/// Returns the first entry whose hash starts with `key`.
template <typename Map>
auto find_by_key(Map& map, const AttachmentKey& key) {
  AttachmentId lowest;
  std::ranges::copy(key, lowest.hash.begin());
  const auto entry = map.lower_bound(lowest);
  return entry != map.end() && get_attachment_key(entry->first) == key ? entry : map.end();
}

}  // namespace

const ByteVector* AttachmentExchange::find_content(const AttachmentId& id) const {
  static const ByteVector no_content;
  if (id.size == 0) return &no_content;
  const auto entry = contents_.find(id);
  return entry == contents_.end() ? nullptr : &entry->second;
}

AttachmentId AttachmentExchange::add_content(ByteVector content) {
  const AttachmentId id = compute_attachment_id(context_.crypto, content);
  downloads_.erase(id);
  contents_[id] = std::move(content);
  return id;
}

void AttachmentExchange::require_content(const AttachmentId& id, NodeId source) {
  if (find_content(id) == nullptr && !downloads_.contains(id))
    start_download(id, downloads_[id], source);
}

void AttachmentExchange::pin_contents(std::vector<ByteVector> contents) {
  pinned_ids_.clear();
  for (ByteVector& content : contents) pinned_ids_.insert(add_content(std::move(content)));
}

void AttachmentExchange::retain_only(const std::set<AttachmentId>& ids) {
  const auto is_unused = [&](const auto& entry) {
    return !ids.contains(entry.first) && !pinned_ids_.contains(entry.first);
  };
  std::erase_if(contents_, is_unused);
  std::erase_if(downloads_, is_unused);
}

void AttachmentExchange::start_download(const AttachmentId& id, Download& download, NodeId source) {
  const auto transfer_time = static_cast<int>(count_chunks(id)) * kLinkSegmentFrameTimes *
                             context_.network.get_frame_time();
  download = {.source = source,
              .expires_at = context_.clock.get_time() + kSourceTimeout + 2 * transfer_time};
}

void AttachmentExchange::change_source(const AttachmentId& id, Download& download) {
  auto link = links_.upper_bound(download.source);
  for (std::size_t count = 0; count < links_.size(); ++count, ++link) {
    if (link == links_.end()) link = links_.begin();
    if (!link->second.is_alive()) continue;
    if (const auto previous = links_.find(download.source); previous != links_.end())
      previous->second.queue_message(AttachmentRequest{get_attachment_key(id), UINT16_MAX});
    return start_download(id, download, link->first);
  }
  start_download(id, download, download.source);
}

void AttachmentExchange::handle_request(NodeId peer, const AttachmentRequest& request) {
  auto& requests = peers_[peer].requests;
  const auto earlier = std::ranges::find(requests, request.key, &AttachmentRequest::key);
  if (earlier != requests.end()) {
    *earlier = request;
    return;
  }
  if (requests.size() == kMaxWaitingRequestCount) requests.pop_front();
  requests.push_back(request);
}

bool AttachmentExchange::handle_chunk(NodeId peer, const AttachmentChunk& chunk) {
  peers_[peer].received_at = context_.clock.get_time();
  bool has_completed = false;
  // A stolen pump can name another's hash with a false size.
  for (auto entry = find_by_key(downloads_, chunk.key);
       entry != downloads_.end() && get_attachment_key(entry->first) == chunk.key;) {
    const AttachmentId id = entry->first;
    Download& download = (entry++)->second;
    if (download.source != peer || chunk.index >= count_chunks(id)) continue;
    download.chunks[chunk.index].assign(chunk.content.begin(), chunk.content.end());
    download.attempt_count = 0;
    if (download.chunks.size() < count_chunks(id)) continue;
    ByteVector content;
    for (const auto& [index, bytes] : download.chunks)
      content.insert(content.end(), bytes.begin(), bytes.end());
    if (compute_attachment_id(context_.crypto, content) == id) {
      add_content(std::move(content));
      has_completed = true;
    } else {
      change_source(id, download);
      download.request_at = context_.clock.get_time() + kMinSummaryTimeout;
    }
  }
  return has_completed;
}

Instant AttachmentExchange::run_timers() {
  std::erase_if(peers_, [this](const auto& entry) { return !links_.contains(entry.first); });
  Instant deadline = kNever;
  for (auto& [id, download] : downloads_) deadline = std::min(deadline, run_download(id, download));
  for (auto& [peer_id, peer] : peers_)
    deadline = std::min(deadline, run_upload(links_.at(peer_id), peer));
  return deadline;
}

Instant AttachmentExchange::run_download(const AttachmentId& id, Download& download) {
  const Instant now = context_.clock.get_time();
  if (now < download.request_at) return download.request_at;
  const auto is_source_alive = [&] {
    return links_.contains(download.source) && links_.at(download.source).is_alive();
  };
  if (now >= download.expires_at || !is_source_alive()) change_source(id, download);
  if (!is_source_alive()) return download.request_at = now + kMinSummaryTimeout;
  SummaryLink& link = links_.at(download.source);
  // While chunks arrive, the request probably waits behind another.
  const Instant idle_at = peers_[download.source].received_at + link.get_timeout(0);
  if (download.request_at != Instant{} && now < idle_at) return download.request_at = idle_at;
  if (now < link.get_send_time()) return link.get_send_time();
  std::uint16_t first_index = 0;
  while (download.chunks.contains(first_index)) ++first_index;
  link.queue_message(AttachmentRequest{get_attachment_key(id), first_index});
  return download.request_at = now + link.get_timeout(2 * download.attempt_count++);
}

Instant AttachmentExchange::run_upload(SummaryLink& link, Peer& peer) {
  const Instant now = context_.clock.get_time();
  if (peer.requests.empty() || link.has_queued_segment()) return kNever;
  if (now < link.get_send_time()) return link.get_send_time();
  for (auto request = peer.requests.begin(); request != peer.requests.end();) {
    const auto content = find_by_key(contents_, request->key);
    if (content == contents_.end()) {
      ++request;
    } else if (request->first_index >= count_chunks(content->first)) {
      request = peer.requests.erase(request);
    } else {
      Reader reader(ByteView(content->second).subspan(request->first_index * kChunkBytes));
      link.queue_message(AttachmentChunk{request->key, request->first_index++,
                                         reader.read_buffer<ByteBuffer<kChunkBytes>>()});
      return now;
    }
  }
  return kNever;
}

}  // namespace fieldmesh

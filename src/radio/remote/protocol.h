// The datagrams between a node and a radio that runs medium access elsewhere, such as the medium.
// docs/medium.md has the byte layouts. The firmware also compiles this directory, so it uses no
// heap, exceptions or I/O.
//
// Each datagram restates all of its sender's unconfirmed state, so a later one replaces a lost one.
#pragma once

#include <optional>

#include "core/mac/receive_queue.h"
#include "core/wire/frame.h"

namespace fieldmesh::radio {

/// Equals the radio protocol's version, because the medium answers frames in place of the radios.
inline constexpr std::uint8_t kUdpProtocolVersion = 7;
static_assert(kUdpProtocolVersion == to_underlying(FrameType::kLinkAck) >> 5U);
/// Only a request with more than 4 frames exceeds the smallest IPv6 MTU, and may be fragmented.
inline constexpr std::size_t kMaxDatagramBytes = 2200;
inline constexpr std::size_t kMaxDatagramFrameCount = 4;

/// How often either side repeats unconfirmed state. The interval doubles up to the maximum, because
/// otherwise the repetitions of 1,000 nodes keep a medium that has fallen behind from catching up.
inline constexpr Duration kRetransmitInterval = 50ms;
inline constexpr Duration kMaxRetransmitInterval = 400ms;
inline constexpr Duration kHeartbeatInterval = 1s;
/// The medium powers off the radio of a node that has been silent for this long.
inline constexpr Duration kNodeTimeout = 5s;

using Datagram = ByteBuffer<kMaxDatagramBytes>;

struct NodeMessage {
  NodeId node_id{};
  /// Random, and new at each boot and after each loss of the medium.
  std::uint64_t session_id = 0;
  /// From the medium, or 0. The medium ignores the state in a message with any other than its own.
  std::uint64_t attachment_id = 0;
  std::uint64_t sequence = 0;
  Instant sent_at{};
  /// The number of frames of this attachment that the node has read.
  std::uint64_t received_frame_count = 0;
  /// The id of the latest request. It increases from 1.
  std::uint64_t request_id = 0;
  bool needs_reply = false;
  bool is_cancelled = false;
  bool is_promiscuous = false;
  std::optional<ListenSettings> settings;
  /// Present until the medium has acknowledged a message that carries it.
  std::optional<TransmitRequest> request;
};

struct MediumMessage {
  std::uint64_t session_id = 0;
  /// Random, and new each time that the medium powers the node's radio on.
  std::uint64_t attachment_id = 0;
  std::uint64_t acknowledged_sequence = 0;
  /// The radio's estimate of the node's clock when it read that message, minus its `sent_at`.
  std::int32_t delay_us = 0;
  /// The request that `result` belongs to, or 0.
  std::uint64_t finished_request_id = 0;
  TransmitResult result;
  /// The number of frames of this attachment that precede frames[0].
  std::uint64_t first_frame_index = 0;
  StaticVector<QueuedFrame, kMaxDatagramFrameCount> frames;
};

Datagram encode_message(const NodeMessage& message);
Datagram encode_message(const MediumMessage& message);

/// Each returns nullopt for another version or direction, a wrong size or a value out of range,
/// such as a frame of more than kMaxAirFrameBytes.
[[nodiscard]] std::optional<NodeMessage> parse_node_message(ByteView datagram);
[[nodiscard]] std::optional<MediumMessage> parse_medium_message(ByteView datagram);

}  // namespace fieldmesh::radio

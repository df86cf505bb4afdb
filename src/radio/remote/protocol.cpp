#include "radio/remote/protocol.h"

#include "core/wire/codec.h"
#include "radio/remote/request_check.h"

namespace fieldmesh::radio {
namespace {

using Header = Bytes<4>;
constexpr Header kNodeHeader{'F', 'M', 'N', kUdpProtocolVersion};
constexpr Header kMediumHeader{'F', 'M', 'M', kUdpProtocolVersion};

/// About 142 years. Sums of a few times of this magnitude cannot overflow.
constexpr Duration kMaxMagnitude{std::int64_t{1} << 52U};

// Layout states each structure once, and runs with either of the next two classes.

class Encoder {
 public:
  explicit Encoder(Datagram& datagram) : writer_(datagram) {}

  void visit_value(bool value) { writer_.write_u8(value ? 1 : 0); }
  void visit_value(std::uint8_t value) { writer_.write_u8(value); }
  void visit_value(std::int8_t value) { writer_.write_u8(value); }
  void visit_value(std::uint16_t value) { writer_.write_u16(value); }
  void visit_value(std::uint32_t value) { writer_.write_u32(value); }
  void visit_value(std::int32_t value) { writer_.write_u32(value); }
  void visit_value(Flow flow) { visit_value(to_underlying(flow)); }
  void visit_value(std::uint64_t value) { writer_.write_u64(value); }
  void visit_value(NodeId value) { writer_.write_node_id(value); }
  void visit_value(TransmitStatus value) { writer_.write_u8(to_underlying(value)); }
  void visit_value(InterferenceLevel value) { writer_.write_u8(to_underlying(value)); }
  void visit_value(Duration value) { writer_.write_u64(value.count()); }
  void visit_value(Instant value) {
    visit_value(std::clamp(value.time_since_epoch(), -kMaxMagnitude, kMaxMagnitude));
  }
  void visit_value(const FrameBuffer& frame) {
    visit_size(frame);
    writer_.write_bytes(frame);
  }
  void visit_size(const auto& items) { writer_.write_u8(static_cast<std::uint8_t>(items.size())); }

 private:
  Writer<kMaxDatagramBytes> writer_;
};

class Decoder {
 public:
  Decoder(ByteView datagram, const Header& header)
      : reader_(datagram), is_valid_(reader_.read_array<Header>() == header) {}

  bool is_complete() const { return is_valid_ && reader_.is_complete(); }

  void visit_value(bool& value) { value = read_bounded_byte(1) == 1; }
  void visit_value(std::uint8_t& value) { value = reader_.read_u8(); }
  void visit_value(std::int8_t& value) { value = static_cast<std::int8_t>(reader_.read_u8()); }
  void visit_value(std::uint16_t& value) { value = reader_.read_u16(); }
  void visit_value(std::uint32_t& value) { value = reader_.read_u32(); }
  void visit_value(std::int32_t& value) { value = static_cast<std::int32_t>(reader_.read_u32()); }
  void visit_value(Flow& flow) { flow = Flow{reader_.read_u8()}; }
  void visit_value(std::uint64_t& value) { value = reader_.read_u64(); }
  void visit_value(NodeId& value) { value = reader_.read_node_id(); }
  void visit_value(TransmitStatus& value) {
    value = TransmitStatus{read_bounded_byte(to_underlying(TransmitStatus::kCancelled))};
  }
  void visit_value(InterferenceLevel& value) {
    value = InterferenceLevel{read_bounded_byte(to_underlying(InterferenceLevel::kLocal))};
  }
  void visit_value(Duration& value) { value = read_duration(0us); }
  void visit_value(Instant& value) { value = Instant{read_duration(-kMaxMagnitude)}; }
  void visit_value(FrameBuffer& frame) {
    frame.assign(reader_.read_view(read_bounded_byte(FrameBuffer::capacity())));
  }
  void visit_size(auto& items) { items.resize(read_bounded_byte(items.capacity())); }

 private:
  std::uint8_t read_bounded_byte(std::size_t max_value) {
    const std::uint8_t value = reader_.read_u8();
    is_valid_ &= value <= max_value;
    return is_valid_ ? value : 0;
  }
  Duration read_duration(Duration min_value) {
    const Duration value{static_cast<std::int64_t>(reader_.read_u64())};
    is_valid_ &= value >= min_value && value <= kMaxMagnitude;
    return value;
  }

  Reader reader_;
  bool is_valid_;
};

/// The byte layout of every structure: its fields in order.
template <typename Codec>
struct Layout {
  Codec& codec;

  void visit_fields(auto&... fields) { (visit_field(fields), ...); }

  void visit_field(auto& value) { codec.visit_value(value); }
  template <typename T>
  void visit_field(std::optional<T>& value) {
    bool is_present = value.has_value();
    codec.visit_value(is_present);
    if (is_present) visit_field(value ? *value : value.emplace());
  }
  template <typename T, std::size_t Capacity>
  void visit_field(StaticVector<T, Capacity>& items) {
    codec.visit_size(items);
    for (T& item : items) visit_field(item);
  }
  void visit_field(PeriodicSchedule& schedule) { visit_fields(schedule.anchor, schedule.interval); }
  void visit_field(ListenSettings& settings) {
    visit_fields(settings.address, settings.network_tag, settings.continuous_until,
                 settings.samples, settings.sample_window, settings.sample_extension,
                 settings.base_interval, settings.load, settings.linger, settings.refused_flows,
                 settings.detect_tones_from, settings.visit_interval);
  }
  void visit_field(TransmitRequest& request) {
    visit_fields(request.destination, request.channel, request.fallback_channel,
                 request.prefers_alternate_control, request.flow, request.start,
                 request.backoff_slot_count, request.max_backoff_slot_count,
                 request.max_attempt_count, request.strobe_duration, request.has_short_gaps,
                 request.preamble_duration, request.attenuation_db, request.frames);
  }
  void visit_field(LoadReport& load) { visit_fields(load.level, load.drain_cost); }
  void visit_field(ReceiverReport& report) { visit_fields(report.sampled_at, report.load); }
  void visit_field(TransmitResult& result) {
    visit_fields(result.status, result.acknowledged_count, result.transmission_count,
                 result.answered_at, result.receiver, result.was_channel_busy,
                 result.used_alternate_control, result.failed_channel, result.interference_level);
  }
  void visit_field(QueuedFrame& frame) {
    visit_fields(frame.snr_db, frame.received_at, frame.bytes);
  }
  void visit_field(NodeMessage& message) {
    visit_fields(message.node_id, message.session_id, message.attachment_id, message.sequence,
                 message.sent_at, message.received_frame_count, message.request_id,
                 message.needs_reply, message.is_cancelled, message.is_promiscuous,
                 message.settings, message.request);
  }
  void visit_field(MediumMessage& message) {
    visit_fields(message.session_id, message.attachment_id, message.acknowledged_sequence,
                 message.delay_us, message.finished_request_id, message.result,
                 message.first_frame_index, message.frames);
  }
};

template <typename Message>
Datagram encode_datagram(const Header& header, Message message) {
  Datagram datagram(header);
  Encoder encoder(datagram);
  Layout<Encoder>{encoder}.visit_field(message);
  return datagram;
}

template <typename Message>
std::optional<Message> parse_datagram(const Header& header, ByteView datagram) {
  Decoder decoder(datagram, header);
  Message message;
  Layout<Decoder>{decoder}.visit_field(message);
  if (!decoder.is_complete()) return std::nullopt;
  return message;
}

}  // namespace

Datagram encode_message(const NodeMessage& message) {
  return encode_datagram(kNodeHeader, message);
}

Datagram encode_message(const MediumMessage& message) {
  return encode_datagram(kMediumHeader, message);
}

std::optional<NodeMessage> parse_node_message(ByteView datagram) {
  std::optional<NodeMessage> message = parse_datagram<NodeMessage>(kNodeHeader, datagram);
  if (message && message->request && find_request_error(*message->request)) return std::nullopt;
  return message;
}

std::optional<MediumMessage> parse_medium_message(ByteView datagram) {
  return parse_datagram<MediumMessage>(kMediumHeader, datagram);
}

}  // namespace fieldmesh::radio

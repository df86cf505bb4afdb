#include "core/transport/control_message.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

void write_mark(const InboxMark& mark, Payload& bytes) {
  Writer(bytes).write_bytes(encode_message_id(mark)).write_u32(to_underlying(mark.begin));
}

InboxMark read_mark(Reader& reader) {
  return {read_message_id(reader), SequenceNumber{reader.read_u32()}};
}

}  // namespace

Payload encode_up_control(const UpControl& control) {
  const auto& [status, closed_valve_version, report, needs_confirmation, clock, page,
               settings_digest] = control;
  const bool has_settings = settings_digest != SettingsDigest{};
  Payload bytes;
  Writer writer(bytes);
  writer.write_u8(pack_flags(
      {status.has_value(), status && status->closed_end, closed_valve_version.has_value(),
       report.has_value(), needs_confirmation, clock.has_value(), page.has_value(), has_settings}));
  if (status) {
    write_mark(status->position, bytes);
    writer.write_u32(status->echo);
    if (status->closed_end) write_mark(*status->closed_end, bytes);
  }
  if (closed_valve_version) writer.write_bytes(encode_valve_version(*closed_valve_version));
  if (report) writer.write_bytes(encode_device_report(*report));
  if (has_settings) writer.write_u32(to_underlying(settings_digest));
  if (clock) {
    writer.write_bytes(encode_instant(clock->now))
        .write_bytes(encode_pump_time(clock->origin))
        .write_bytes(encode_pump_time(clock->earliest_origin));
  }
  if (page) writer.write_bytes(encode_inventory_page(*page));
  return bytes;
}

std::optional<UpControl> parse_up_control(ByteView bytes) {
  Reader reader(bytes);
  UpControl control;
  bool has_status = false;
  bool has_closed_end = false;
  bool has_valve_version = false;
  bool has_report = false;
  bool has_clock = false;
  bool has_page = false;
  bool has_settings = false;
  unpack_flags(reader.read_u8(),
               {&has_status, &has_closed_end, &has_valve_version, &has_report,
                &control.needs_confirmation, &has_clock, &has_page, &has_settings});
  if (has_status) control.status = {read_mark(reader), reader.read_u32()};
  if (has_status && has_closed_end) control.status->closed_end = read_mark(reader);
  if (has_valve_version) control.closed_valve_version = read_valve_version(reader);
  if (has_report) control.report = read_device_report(reader);
  if (has_settings) control.settings_digest = SettingsDigest{reader.read_u32()};
  if (has_clock)
    control.clock = {read_instant(reader), read_pump_time(reader), read_pump_time(reader)};
  if (has_page && has_report && has_clock) control.page = read_inventory_page(reader);
  if (has_page != control.page.has_value() || !reader.is_complete()) return std::nullopt;
  return control;
}

Payload encode_down_control(const DownControl& control) {
  const auto& [stream_request, range_request, echo, origin, confirms_report, is_ping] = control;
  Payload bytes;
  Writer writer(bytes);
  writer.write_u8(
      pack_flags({stream_request.has_value(), stream_request && stream_request->anchor,
                  range_request.has_value(), origin.has_value(), confirms_report, is_ping}));
  if (stream_request) {
    writer.write_bytes(encode_message_id(stream_request->first))
        .write_bytes(encode_message_id(stream_request->expected_position));
    if (stream_request->anchor) writer.write_u64(to_underlying(*stream_request->anchor));
  }
  if (range_request) writer.write_bytes(encode_range_request(*range_request)).write_u16(echo);
  if (origin) writer.write_bytes(encode_pump_time(*origin));
  return bytes;
}

std::optional<DownControl> parse_down_control(ByteView bytes) {
  Reader reader(bytes);
  DownControl control;
  bool has_stream_request = false;
  bool has_anchor = false;
  bool has_range_request = false;
  bool has_origin = false;
  unpack_flags(reader.read_u8(), {&has_stream_request, &has_anchor, &has_range_request, &has_origin,
                                  &control.confirms_report, &control.is_ping});
  if (has_stream_request) {
    control.stream_request = {read_message_id(reader), read_message_id(reader)};
    if (has_anchor) control.stream_request->anchor = StreamId{reader.read_u64()};
  }
  if (has_range_request) {
    control.range_request = read_range_request(reader);
    control.echo = reader.read_u16();
  }
  if (has_origin) control.origin = read_pump_time(reader);
  if (!reader.is_complete()) return std::nullopt;
  return control;
}

}  // namespace fieldmesh

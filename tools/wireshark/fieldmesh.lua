-- Wireshark dissector for the captures of --pcap. It holds no keys, so it shows only cleartext
-- fields, and authenticates none. docs/protocol.md and docs/radio.md specify the frames.

local CAPTURE_VERSION = 1
local CAPTURE_HEADER_BYTES = 5
local TAG_BYTES = 8
local SIGNATURE_BYTES = 64
local CERTIFICATE_BYTES = 101
local ADVERT_BYTES = 15
local WRAP_BYTES = 18
local RETRACTED_COST = 0xFFFF
local COST_PER_TRANSMISSION = 16

local protocol = Proto("fieldmesh", "Fieldmesh")
local bad_length = ProtoExpert.new("fieldmesh.bad_length", "The length does not match the type",
  expert.group.MALFORMED, expert.severity.ERROR)
local unknown_type = ProtoExpert.new("fieldmesh.unknown_type", "Unknown frame type",
  expert.group.UNDECODED, expert.severity.WARN)
local spoofed_source = ProtoExpert.new("fieldmesh.spoofed", "The source is not the transmitter",
  expert.group.SECURITY, expert.severity.WARN)
protocol.experts = { bad_length, unknown_type, spoofed_source }

local fields = {}

-- Reads consecutive fields of a range into a tree. Raises `bad_length` at the end of the range.
local Reader = {}
Reader.__index = Reader

function Reader.new(range, tree)
  return setmetatable({ range = range, tree = tree, offset = 0 }, Reader)
end

function Reader:get_remaining_size()
  return self.range:len() - self.offset
end

function Reader:read_range(size)
  if size <= 0 or size > self:get_remaining_size() then error(bad_length) end
  self.offset = self.offset + size
  return self.range(self.offset - size, size)
end

function Reader:read_field(name, size)
  local range = self:read_range(size)
  self.tree:add(fields[name], range)
  return range
end

function Reader:read_subtree(label, size)
  local range = self:read_range(size)
  return Reader.new(range, self.tree:add(range, label))
end

-- Frame bodies. Each function may return text for the Info column.

local function read_answer(reader)
  reader:read_field("token", 2)
end

local function read_phase_ack(reader)
  reader:read_field("countdown_us", 2)
  reader:read_field("load", 1)
  reader:read_field("drain_cost", 1)
  read_answer(reader)
end

local function read_strobe(reader, packet)
  packet.cols.dst = reader:read_field("destination", 3):uint()
  local range = reader:read_range(2)
  reader.tree:add(fields.frame_count, range, range:bitfield(0, 3) + 1)
  reader.tree:add(fields.data_channel, range, range:bitfield(3, 4))
  reader.tree:add(fields.flow, range, range:bitfield(7, 5))
end

local function read_padding(reader)
  if reader:get_remaining_size() > 0 then
    reader:read_field("padding", reader:get_remaining_size())
  end
end

local function read_broadcast_strobe(reader)
  local range = reader:read_range(1)
  reader.tree:add(fields.frame_count, range, range:bitfield(2, 2) + 1)
  reader.tree:add(fields.data_channel, range, range:bitfield(4, 4))
  local countdown_us = reader:read_field("countdown_us", 3):uint()
  read_padding(reader)
  return ("frame in %d us"):format(countdown_us)
end

local function read_advert(reader)
  local pump = reader:read_field("advert.pump", 3):uint()
  reader:read_field("advert.epoch", 3)
  reader:read_field("advert.counter", 3)
  reader:read_field("advert.rank", 2)
  local cost = reader:read_field("advert.cost", 2):uint()
  local is_retraction = cost == RETRACTED_COST
  local detail = reader:read_range(2)
  reader.tree:add(fields[is_retraction and "advert.out_of_scope" or "advert.in_use"], detail,
    detail:bitfield(0, 1))
  reader.tree:add(fields[is_retraction and "advert.search_s" or "advert.boot_tag"], detail,
    detail:bitfield(1, 15))
  if is_retraction then return ("pump %d retracted"):format(pump) end
  return ("pump %d at %.1f transmissions"):format(pump, cost / COST_PER_TRANSMISSION)
end

local function read_beacon(reader)
  reader:read_field("boot_id", 4)
  reader:read_field("counter", 4)
  reader:read_field("epoch", 3)
  reader:read_field("session_count", 1)
  reader:read_field("load", 1)
  reader:read_field("density", 1)
  reader:read_field("drain_cost", 1)
  reader:read_field("neighbor_filter", 24)
  local adverts = {}
  while reader:get_remaining_size() > TAG_BYTES do
    table.insert(adverts, read_advert(reader:read_subtree("Route advert", ADVERT_BYTES)))
  end
  reader:read_field("tag", TAG_BYTES)
  return #adverts > 0 and table.concat(adverts, ", ") or "no routes"
end

local function read_token(reader)
  local index = reader:read_field("token.index", 2):uint()
  reader:read_field("token.value", 10)
  return index
end

local function read_order_head(reader)
  local version = reader:read_field("order.version", 1):uint()
  reader:read_field("order.rotation_count", 3)
  local id_count = reader:read_field("order.id_count", 2):uint()
  if version > 1 then read_token(reader) end
  local flags = version == 5 and reader:read_field("order.flags", 1):uint() or 0
  if id_count >= 0x8000 then
    reader:read_field("order.table_version", 2)
    return
  end
  if flags >= 0x80 then reader:read_field("order.packed_word_count", 2) end
  local is_duty_order = flags % 32 >= 16
  if is_duty_order or flags % 16 >= 8 then
    reader:read_field("order.duty_serial", 2)
    local word_count = reader:read_field("order.duty_word_count", 2):uint()
    if is_duty_order then id_count = word_count end
  end
  if flags % 8 > 0 then
    reader:read_field("order.state_tag", 1)
    reader:read_field("order.final_commitment", 8)
    for _ = 1, flags % 8 do reader:read_field("order.seal", 16) end
  end
  -- A head that holds only the first ids has a hash after them, and stays undecoded.
  if reader:get_remaining_size() ~= 3 * id_count + SIGNATURE_BYTES then return end
  for _ = 1, id_count do reader:read_field("order.revoked", 3) end
  reader:read_field("signature", SIGNATURE_BYTES)
end

local function read_key_offer(reader)
  local epoch = reader:read_field("epoch", 3):uint()
  reader:read_field("commitment", 16)
  local receivers = {}
  while reader:get_remaining_size() > 0 do
    local wrap = reader:read_subtree("Key wrap", WRAP_BYTES)
    table.insert(receivers, wrap:read_field("wrap.receiver", 2):uint())
    wrap:read_field("wrap.key", 16)
  end
  return ("epoch %d for [%s]"):format(epoch, table.concat(receivers, " "))
end

local function read_order_broadcast(reader)
  reader:read_field("epoch", 3)
  reader:read_field("order.id", 8)
  local chunk_index = reader:read_field("order.chunk_index", 1):uint()
  local flags = reader:read_field("order.unverified_hop_count", 1)
  reader.tree:add(fields["order.is_streamed"], flags)
  if reader:get_remaining_size() == 0 then return ("advert for chunk %d"):format(chunk_index) end
  if chunk_index == 0 then read_order_head(reader) end
  if reader:get_remaining_size() > 0 then
    reader:read_field("order.chunk", reader:get_remaining_size())
  end
  return ("chunk %d"):format(chunk_index)
end

local function read_wake(reader)
  local index = read_token(reader)
  if reader:get_remaining_size() > 0 then
    reader:read_field("wake.padding", reader:get_remaining_size())
  end
  return ("token %d"):format(index)
end

local function read_certificate(reader)
  reader:read_field("certificate.version", 1)
  reader:read_field("certificate.id", 3)
  reader:read_field("certificate.role", 1)
  reader:read_field("certificate.public_key", 32)
  reader:read_field("signature", SIGNATURE_BYTES)
end

local function read_hello(reader)
  reader:read_field("nonce", 16)
  read_certificate(reader:read_subtree("Certificate", CERTIFICATE_BYTES))
  reader:read_field("demand", 1)
  reader:read_field("phase", 2)
  reader:read_field("session_name", 8)
  reader:read_field("epoch", 3)
end

local function read_hello_reply(reader)
  reader:read_field("nonce", 16)
  read_certificate(reader:read_subtree("Certificate", CERTIFICATE_BYTES))
  reader:read_field("session_name", 8)
  reader:read_field("epoch", 3)
  reader:read_field("tag", TAG_BYTES)
end

local function read_hello_confirm(reader)
  reader:read_field("nonce", 16)
  reader:read_field("tag", TAG_BYTES)
end

local function read_sealed_body(reader)
  local counter = reader:read_field("counter", 4):uint()
  local size = reader:get_remaining_size() - TAG_BYTES
  if size > 0 then reader:read_field("ciphertext", size) end
  reader:read_field("tag", TAG_BYTES)
  return ("counter %d, %d bytes"):format(counter, size)
end

-- The radio's own frames have no header.
local function read_update_advert(reader)
  reader:read_field("update.message_type", 1)
  reader:read_field("update.flags", 1)
  for _, kind in ipairs({ "Activation", "Image" }) do
    local position = reader:read_subtree(kind, 10)
    position:read_field("update.serial", 4)
    position:read_field("update.hash", 4)
    position:read_field("update.chunk_count", 2)
  end
end

local function read_update_greeting(reader)
  read_certificate(reader:read_subtree("Certificate", CERTIFICATE_BYTES))
  reader:read_field("nonce", 16)
end

local FRAME_TYPES = {
  [0x01] = { name = "update_advert", header = "broadcast", read_body = read_update_advert },
  [0x10] = { name = "update_hello", header = "unicast", read_body = read_update_greeting },
  [0x11] = { name = "update_reply", header = "unicast", read_body = read_update_greeting },
  [0x12] = { name = "update_sealed", header = "unicast", read_body = read_sealed_body },
  [0xE0] = { name = "link_ack", read_body = read_answer },
  [0xE1] = { name = "link_ack_sampled", read_body = read_phase_ack },
  [0xE2] = { name = "link_busy", read_body = read_answer },
  [0xE3] = { name = "strobe", read_body = read_strobe },
  [0xE4] = { name = "broadcast_strobe", read_body = read_broadcast_strobe },
  [0xE5] = { name = "preamble", read_body = read_padding },
  [0xE8] = { name = "beacon", header = "broadcast", read_body = read_beacon },
  [0xE9] = { name = "key_offer", header = "broadcast", read_body = read_key_offer },
  [0xEA] = { name = "order_broadcast", header = "broadcast", read_body = read_order_broadcast },
  [0xEB] = { name = "wake", header = "broadcast", read_body = read_wake },
  [0xEC] = { name = "hello", header = "unicast", read_body = read_hello },
  [0xED] = { name = "hello_reply", header = "unicast", read_body = read_hello_reply },
  [0xEE] = { name = "hello_confirm", header = "unicast", read_body = read_hello_confirm },
  [0xF0] = { name = "status", header = "unicast", read_body = read_sealed_body },
  [0xF1] = { name = "order_request", header = "unicast", read_body = read_sealed_body },
  [0xF3] = { name = "order_chunk", header = "unicast", read_body = read_sealed_body },
  [0xF5] = { name = "confirmation", header = "unicast", read_body = read_sealed_body },
  [0xF7] = { name = "update", header = "unicast", read_body = read_sealed_body },
  [0xF8] = { name = "packet", header = "unicast", read_body = read_sealed_body },
  [0xF9] = { name = "receipts", header = "unicast", read_body = read_sealed_body },
  [0xFA] = { name = "route_update", header = "unicast", read_body = read_sealed_body },
  [0xFB] = { name = "route_request", header = "unicast", read_body = read_sealed_body },
}

local type_names = {}
for value, frame_type in pairs(FRAME_TYPES) do type_names[value] = frame_type.name end

local function define_field(field_type, name, ...)
  fields[name] = ProtoField[field_type]("fieldmesh." .. name, ...)
end

define_field("uint8", "capture_version", "Capture version")
define_field("uint8", "channel", "Channel")
define_field("uint24", "transmitter", "Transmitter")
define_field("uint8", "type", "Type", base.HEX, type_names)
define_field("uint24", "source", "Source")
define_field("uint24", "destination", "Destination")
define_field("uint16", "key_id", "Key id", base.HEX)
define_field("uint32", "counter", "Counter")
define_field("bytes", "ciphertext", "Ciphertext")
define_field("bytes", "tag", "Tag")
define_field("bytes", "nonce", "Nonce")
define_field("bytes", "signature", "Signature")
define_field("uint16", "token", "End of the answered frame", base.HEX)
define_field("uint8", "flow", "Flow")
define_field("uint8", "frame_count", "Frame count")
define_field("uint8", "data_channel", "Data channel", base.DEC, nil, 0x0F)
define_field("uint24", "countdown_us", "Microseconds until the frame or sample")
define_field("uint32", "boot_id", "Boot id", base.HEX)
define_field("uint8", "drain_cost", "Drain cost")
define_field("uint8", "load", "Load")
define_field("bytes", "neighbor_filter", "Neighbour filter")
define_field("uint24", "advert.pump", "Pump")
define_field("uint24", "advert.epoch", "Sequence epoch")
define_field("uint24", "advert.counter", "Sequence counter")
define_field("uint16", "advert.rank", "Rank")
define_field("uint16", "advert.cost", "Cost")
define_field("uint8", "advert.in_use", "In use")
define_field("uint16", "advert.boot_tag", "Boot tag")
define_field("uint8", "advert.out_of_scope", "Out of scope")
define_field("uint16", "advert.search_s", "Search lifetime (s)")
define_field("uint32", "epoch", "Epoch")
define_field("bytes", "commitment", "Key commitment")
define_field("uint16", "token.index", "Token index")
define_field("bytes", "token.value", "Token")
define_field("uint8", "update.message_type", "Message type")
define_field("uint8", "update.flags", "Flags", base.HEX)
define_field("uint32", "update.serial", "Serial")
define_field("bytes", "update.hash", "Start of the first hash")
define_field("uint16", "update.chunk_count", "Stored chunks")
define_field("bytes", "padding", "Padding")
define_field("bytes", "wake.padding", "Padding")
define_field("bytes", "order.id", "Order id")
define_field("uint8", "order.chunk_index", "Chunk index")
define_field("uint8", "order.unverified_hop_count", "Unverified hop count", base.DEC, nil, 0x7F)
define_field("bool", "order.is_streamed", "Streamed", 8, nil, 0x80)
define_field("bytes", "order.chunk", "Chunk")
define_field("uint8", "order.version", "Version")
define_field("uint24", "order.rotation_count", "Rotation count")
define_field("uint16", "order.id_count", "Id count, plus 32768 with an assignment table")
define_field("uint8", "order.flags", "Seal count; 8 delegation, 16 duty, 32 evidence, 128 packed")
define_field("uint16", "order.duty_serial", "Serial of the duty key")
define_field("uint16", "order.duty_word_count", "Word count")
define_field("uint16", "order.packed_word_count", "Packed word count")
define_field("uint8", "order.state_tag", "First byte of the state digest")
define_field("bytes", "order.final_commitment", "Start of the final key's commitment")
define_field("bytes", "order.seal", "Seal of the final key")
define_field("uint16", "order.table_version", "Assignment table version")
define_field("uint24", "order.revoked", "Revoked id")
define_field("uint16", "wrap.receiver", "Receiver, low 16 bits")
define_field("bytes", "wrap.key", "Wrapped key")
define_field("uint8", "certificate.version", "Version")
define_field("uint24", "certificate.id", "Id")
define_field("uint8", "certificate.role", "Role", base.DEC, { "controller", "pump" })
define_field("bytes", "certificate.public_key", "Public key")
define_field("uint8", "demand", "Demand")
define_field("uint16", "phase", "Phase")
define_field("bytes", "session_name", "Session name")
define_field("uint8", "density", "Crowd level")
define_field("uint8", "session_count", "Session count, plus 128 in a renewal")
protocol.fields = fields

local function read_header(reader, packet, header, transmitter)
  local source = reader:read_field("source", 3):uint()
  if source ~= transmitter then reader.tree:add_proto_expert_info(spoofed_source) end
  packet.cols.dst = header == "unicast" and reader:read_field("destination", 3):uint() or header
  packet.cols.info:append((", key %04x"):format(reader:read_field("key_id", 2):uint()))
end

local function read_frame(reader, packet, transmitter)
  local frame_type = FRAME_TYPES[reader:read_field("type", 1):uint()]
  if not frame_type then error(unknown_type) end
  packet.cols.info = frame_type.name
  if frame_type.header then read_header(reader, packet, frame_type.header, transmitter) end
  local summary = frame_type.read_body(reader, packet)
  if summary then packet.cols.info:append(", " .. summary) end
  if reader:get_remaining_size() > 0 then error(bad_length) end
end

function protocol.dissector(buffer, packet, root)
  if buffer:len() < CAPTURE_HEADER_BYTES or buffer(0, 1):uint() ~= CAPTURE_VERSION then return 0 end
  local reader = Reader.new(buffer(), root:add(protocol, buffer()))
  reader:read_field("capture_version", 1)
  reader:read_field("channel", 1)
  local transmitter = reader:read_field("transmitter", 3):uint()
  packet.cols.protocol = "Fieldmesh"
  packet.cols.src = transmitter

  local _, failure = pcall(read_frame, reader, packet, transmitter)
  if failure == bad_length or failure == unknown_type then
    reader.tree:add_proto_expert_info(failure)
  elseif failure then
    error(failure)
  end
end

DissectorTable.get("wtap_encap"):add(wtap_encaps.USER0, protocol)

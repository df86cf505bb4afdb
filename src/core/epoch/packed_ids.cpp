#include "core/epoch/packed_ids.h"

#include <bit>

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr unsigned kMaxRiceParameter = 23;

std::uint32_t get_gap(std::span<const NodeId> ids, std::size_t index) {
  return to_underlying(ids[index]) - to_underlying(ids[index - 1]) - 1;
}

PackedSize measure_packed_ids(std::span<const NodeId> ids, unsigned parameter,
                              std::size_t max_byte_count) {
  std::size_t bit_count = 8 * kRiceHeaderBytes;
  std::size_t id_count = 1;
  for (; id_count < std::min(ids.size(), IdRun::capacity()); ++id_count) {
    const std::size_t code_bit_count = (get_gap(ids, id_count) >> parameter) + 1 + parameter;
    if (bit_count + code_bit_count > 8 * max_byte_count) break;
    bit_count += code_bit_count;
  }
  return {id_count, (bit_count + 7) / 8};
}

}  // namespace

PackedSize pack_ids(std::span<const NodeId> ids, std::size_t first_index, MutableByteView output) {
  ids = ids.subspan(first_index);
  PackedSize size;
  unsigned parameter = 0;
  for (unsigned candidate = 0; candidate <= kMaxRiceParameter; ++candidate) {
    const PackedSize other = measure_packed_ids(ids, candidate, output.size());
    if (other.id_count > size.id_count ||
        (other.id_count == size.id_count && other.byte_count < size.byte_count)) {
      size = other;
      parameter = candidate;
    }
  }
  ByteBuffer<kRiceHeaderBytes> header;
  Writer(header)
      .write_node_id(ids[0])
      .write_u16(static_cast<std::uint16_t>(first_index))
      .write_u8(static_cast<std::uint8_t>(size.id_count))
      .write_u8(static_cast<std::uint8_t>(parameter));
  std::ranges::copy(header, output.begin());
  std::size_t bit_index = 8 * kRiceHeaderBytes;
  const auto write_bit = [&](std::uint32_t bit) {
    output[bit_index / 8] |= static_cast<std::uint8_t>(bit << (7 - bit_index % 8));
    ++bit_index;
  };
  for (std::size_t index = 1; index < size.id_count; ++index) {
    const std::uint32_t gap = get_gap(ids, index);
    for (std::uint32_t quotient = gap >> parameter; quotient > 0; --quotient) write_bit(1);
    write_bit(0);
    for (unsigned shift = parameter; shift-- > 0;) write_bit(gap >> shift & 1U);
  }
  return size;
}

std::optional<std::size_t> unpack_ids(const RiceHeader& header, ByteView bits, IdRun& ids) {
  Reader reader(header);
  std::uint32_t id = reader.read_u24();
  const std::size_t first_index = reader.read_u16();
  ids.resize(reader.read_u8());
  const unsigned parameter = reader.read_u8();
  if (ids.empty() || parameter > kMaxRiceParameter) return std::nullopt;

  // The unread bits are the top `bit_count` of `window`, and the others are zeros.
  std::uint32_t window = 0;
  unsigned bit_count = 0;
  auto next_byte = bits.begin();
  const auto fill_window = [&] {
    for (; bit_count <= 23 && next_byte != bits.end(); bit_count += 8)
      window |= std::uint32_t{*next_byte++} << (24 - bit_count);
  };
  ids[0] = encode_id(id);
  for (std::size_t index = 1; index < ids.size(); ++index) {
    std::uint32_t quotient = 0;
    for (bool has_zero = false; !has_zero;) {
      fill_window();
      if (bit_count == 0) return std::nullopt;
      const auto one_count = static_cast<unsigned>(std::countl_one(window));
      has_zero = one_count < bit_count;
      quotient += one_count;
      const unsigned used_count = one_count + (has_zero ? 1 : 0);
      window <<= used_count;
      bit_count -= used_count;
    }
    if (bit_count < parameter) fill_window();
    if (bit_count < parameter || quotient > kMaxNodeId >> parameter) return std::nullopt;
    id += 1 + (quotient << parameter) + (window >> 1U >> (31 - parameter));
    window <<= parameter;
    bit_count -= parameter;
    if (id > kMaxNodeId) return std::nullopt;
    ids[index] = encode_id(id);
  }
  return first_index;
}

}  // namespace fieldmesh

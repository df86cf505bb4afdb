// Update messages, from the parser to the store.
#include "authority/authority.h"
#include "core/update/update_store.h"
#include "core/wire/codec.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/sparse_flash.h"

namespace fieldmesh::fuzz {
namespace {

const Authority& get_update_authority() {
  static const Authority kAuthority(RootSecret{}, {});
  return kAuthority;
}

SignedUpdate sign_fuzzed_image() {
  return get_update_authority().sign_update({.kind = UpdateKind::kImage, .serial = 1},
                                            ByteVector(500, 7));
}

/// The input is a series of messages, each after its size.
void run_update_input(ByteView input) {
  HostCrypto crypto;
  SparseFlash flash;
  UpdateStore store({&flash}, crypto, get_update_authority().get_root_key());
  for (Reader reader(input); reader.get_remaining_size() != 0;) {
    const ByteView bytes = reader.read_view(reader.read_u8());
    check_round_trip(bytes, parse_update_message, [](const UpdateMessage& message) {
      return std::visit([](const auto& value) { return encode_update_message(value); }, message);
    });
    const UpdateMessage message = parse_update_message(bytes).value_or(UpdateStatus{});
    if (const auto* manifest = std::get_if<UpdateManifest>(&message))
      std::ignore = store.add_manifest(*manifest);
    if (const auto* chunk = std::get_if<ChunkMessage>(&message))
      std::ignore = store.add_chunk(*chunk);
  }
  const UpdateSlot& slot = store.get_slot(UpdateKind::kImage);
  const std::vector<ChunkMessage> expected = list_chunk_messages(sign_fuzzed_image());
  for (std::size_t index = 0; index < slot.get_stored_chunk_count(); ++index)
    check_property(slot.read_chunk(index) == expected.at(index).chunk, "a forged chunk is stored");
}

Seeds generate_update_seeds() {
  Seeds seeds;
  ByteVector& seed = seeds.emplace_back();
  const auto add_message = [&seed](const auto& message) {
    const EncodedUpdateMessage bytes = encode_update_message(message);
    seed.push_back(static_cast<std::uint8_t>(bytes.size()));
    seed.insert(seed.end(), bytes.begin(), bytes.end());
  };
  const SignedUpdate image = sign_fuzzed_image();
  add_message(UpdateStatus{.is_request = true});
  add_message(image.manifest);
  for (const ChunkMessage& message : list_chunk_messages(image)) add_message(message);
  return seeds;
}

}  // namespace

const FuzzTarget kUpdateTarget{"update", run_update_input, generate_update_seeds};

}  // namespace fieldmesh::fuzz

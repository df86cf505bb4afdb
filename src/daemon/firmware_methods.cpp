#include "daemon/firmware_methods.h"

#include "client/firmware_progress.h"
#include "core/update/activation.h"
#include "core/wire/codec.h"
#include "host/signed_update.h"

namespace fieldmesh::daemon {
namespace {

/// Adds the serial of the image that a whole activation names, and the size of its selection.
void describe_activation(const UpdateSlot& slot, Json& json) {
  std::uint32_t image_serial = 0;
  std::map<ActivationRange::Type, std::uint64_t> id_counts;
  for (std::size_t index = 0; index < slot.get_stored_chunk_count(); ++index) {
    const auto chunk = slot.read_chunk(index);
    if (!chunk) return;
    Reader reader(get_content(*chunk));
    if (index == 0) image_serial = get_serial(Revision{reader.read_u64()});
    while (reader.get_remaining_size() != 0) {
      const ActivationRange range = read_activation_range(reader);
      id_counts[range.type] += to_underlying(range.last_id) + 1 - to_underlying(range.first_id);
    }
  }
  const std::uint64_t device_count = id_counts[ActivationRange::Type::kNodes];
  json["scope"] = {{"image_serial", image_serial},
                   {"all", device_count >= kMaxNodeId},
                   {"device_count", device_count},
                   {"pump_count", id_counts[ActivationRange::Type::kControllersOfPumps]}};
}

Json describe_update(const UpdateStore& store, UpdateKind kind) {
  const auto manifest = store.read_manifest(kind);
  if (!manifest) return nullptr;
  Json json{{"serial", manifest->serial},
            {"size_bytes", manifest->content_bytes},
            {"stored_bytes",
             std::min<std::size_t>(store.get_progress()[kind].chunk_count * kChunkContentBytes,
                                   manifest->content_bytes)}};
  if (manifest->kind == UpdateKind::kImage) {
    json["board"] = format_update_name(manifest->board);
    json["version"] = format_update_name(manifest->version);
  } else if (!store.has_unstored_manifest(kind) && store.get_slot(kind).is_complete()) {
    describe_activation(store.get_slot(kind), json);
  }
  return json;
}

void throw_on_update_error(NodeHost& host, const UpdateResult& result,
                           const UpdateManifest& manifest) {
  if (result) return;
  const Revision newest = host.get_updater().get_store().get_progress()[manifest.kind].revision;
  switch (result.error()) {
    case UpdateError::kNotAuthentic:
      throw RequestFailure("bad_signature",
                           "the file is altered, or another network's authority has signed it");
    case UpdateError::kOutdated:
      throw RequestFailure(client::kSuperseded,
                           fmt::format("the file has serial {}, but the node has {}; use a later "
                                       "file, or sign again with a higher --serial",
                                       manifest.serial, get_serial(newest)));
    case UpdateError::kTooLarge:
      throw RequestFailure(kLimitExceeded, fmt::format("the content has {} bytes; the limit is {}",
                                                       manifest.content_bytes,
                                                       get_max_content_bytes(manifest.kind)));
    default:
      throw RequestFailure(kStorageFailure, host.get_update_file().get_error());
  }
}

/// Applies the rules for new files, which a node does not apply to what its neighbours have.
UpdateResult submit_new_manifest(Updater& updater, const UpdateManifest& manifest) {
  const Revision newest = updater.get_store().get_progress()[manifest.kind].revision;
  // A report names only the serial, so a pump could not tell two such images apart.
  if (manifest.serial == get_serial(newest) && manifest.get_revision() != newest)
    return tl::unexpected(UpdateError::kOutdated);
  const std::int64_t limit =
      std::max<std::int64_t>(get_serial(newest), get_clock_serial()) + kMaxSerialStep;
  if (manifest.serial > limit) {
    throw RequestFailure(
        kLimitExceeded,
        fmt::format("the file has serial {}, but the limit by this node's clock and files is {}; "
                    "check the clocks, or sign again with a lower --serial",
                    manifest.serial, limit));
  }
  return updater.submit_manifest(manifest);
}

/// Such an activation would replace the one in force, and could start nothing.
void reject_superseded_activation(NodeHost& host, const UpdateManifest& manifest, ByteView chunks) {
  HostCrypto crypto;
  if (manifest.kind != UpdateKind::kActivation || chunks.empty() ||
      !verify_manifest(crypto, host.get_identity().root_key, manifest))
    return;
  const auto chunk = Reader(chunks).read_array<UpdateChunk>();
  const Revision named{Reader(get_content(chunk)).read_u64()};
  const UpdateStore& store = host.get_updater().get_store();
  const Revision newest = store.get_progress()[UpdateKind::kImage].revision;
  if (named >= newest) return;
  throw RequestFailure(
      client::kSuperseded,
      fmt::format("the activation names the image with serial {}, but the node has {} with serial "
                  "{}; activate a later image, or sign this one again",
                  get_serial(named), store.has_cancellation() ? "a cancellation" : "another image",
                  get_serial(newest)));
}

}  // namespace

Json get_firmware_status(NodeHost& host, const Request& request) {
  request.reject_unknown_fields();
  const Updater& updater = host.get_updater();
  const UpdateStore& store = updater.get_store();
  const std::string board = format_update_name(store.get_platform().board);
  const auto stored_at = host.get_image_stored_time();
  return {{"state", get_image_state_name(updater.get_report().state)},
          {"board", board.empty() ? Json() : Json(board)},
          {"image", describe_update(store, UpdateKind::kImage)},
          {"activation", describe_update(store, UpdateKind::kActivation)},
          {"stored_time_us", stored_at ? Json(client::to_microseconds(*stored_at)) : Json()}};
}

Json get_firmware_progress(PumpNode& node, const Request& request) {
  request.reject_unknown_fields();
  std::map<NodeId, FirmwareReport> reports;
  for (const ControllerStatus& controller : node.list_controllers()) {
    if (!controller.is_revoked && !controller.is_moved_away)
      reports.emplace(controller.id, controller.firmware);
  }
  return client::summarize_firmware_progress(node.find_updater()->get_report().serial, reports);
}

Json stage_firmware(NodeHost& host, Request& request) {
  const auto manifest = parse_manifest(request.take_required<ByteVector>("manifest"));
  const auto first_index = request.take_optional<std::uint64_t>("first_chunk").value_or(0);
  const auto chunks = request.take_optional<ByteVector>("chunks").value_or(ByteVector{});
  request.reject_unknown_fields();
  if (!manifest) throw RequestFailure(kBadRequest, "manifest is not an update's manifest");
  if (chunks.size() % sizeof(UpdateChunk) != 0 || first_index > manifest->get_chunk_count()) {
    throw RequestFailure(
        kBadRequest,
        fmt::format("chunks must be a multiple of {} bytes, and first_chunk at most {}",
                    sizeof(UpdateChunk), manifest->get_chunk_count()));
  }

  Updater& updater = host.get_updater();
  const UpdateStore& store = updater.get_store();
  const auto get_slot = [&]() -> const UpdateSlot& { return store.get_slot(manifest->kind); };
  // The reply confirms the chunks that the slot already has.
  if (first_index == 0) {
    updater.verify_slots();
    reject_superseded_activation(host, *manifest, chunks);
  }
  const auto stored = store.read_manifest(manifest->kind);
  UpdateResult result;
  if (!stored || encode_manifest(*stored) != encode_manifest(*manifest) ||
      store.has_unstored_manifest(manifest->kind))
    result = submit_new_manifest(updater, *manifest);
  Reader reader(chunks);
  for (std::size_t index = first_index; result && reader.get_remaining_size() != 0; ++index) {
    const ChunkMessage message{manifest->kind, static_cast<std::uint16_t>(index),
                               reader.read_array<UpdateChunk>()};
    if (index == get_slot().get_stored_chunk_count() && !get_slot().is_complete())
      result = updater.submit_chunk(message);
  }
  if (first_index == 0) host.run_timers();  // Writes a WithheldUpdateMarker before the reply.
  host.schedule_poll();
  throw_on_update_error(host, result, *manifest);
  return {{"next_chunk", get_slot().get_stored_chunk_count()},
          {"withheld", updater.is_withholding_parts() && manifest->content_bytes != 0}};
}

}  // namespace fieldmesh::daemon

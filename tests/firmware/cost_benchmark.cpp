// Runs the controller's hot paths and boots on the Cortex-M4. test_costs.py checks the output:
//
//   cost NAME INSTRUCTION_COUNT IMAGE_NS MODEL_NS     one operation, or the mean of several
//   boot NAME READY_MS STALL_MS                       until the main loop runs; its longest call

#include "core/storage/record_log.h"
#include "firmware/firmware_crypto.h"
#include "firmware/mps2/semihosting.h"
#include "firmware/mps2/startup.h"
#include "metered_mesh.h"

namespace fieldmesh::test {
namespace {

/// The mean degree of the reference field.
constexpr std::size_t kNeighborCount = 15;
constexpr Duration kReadingInterval = 30s;
/// Above the ids of the nodes.
constexpr std::uint32_t kFirstAbsentId = 1000;

struct Environment {
  firmware::FirmwareCrypto crypto;
  SeededEntropy entropy;
  TestAuthority authority{crypto, entropy};
};

void require_condition(bool condition, const char* description) {
  if (condition) return;
  mps2::print_line("error: expected that", description);
  mps2::exit_emulator(1);
}

void report_cost(const char* name, const Cost& cost, std::size_t operation_count = 1) {
  require_condition(operation_count > 0, "the measured operation has run");
  const auto divisor = static_cast<std::int64_t>(operation_count);
  mps2::print_line("cost", name, to_instruction_count(cost.ticks) / divisor,
                   cost.estimate_image_time().count() / divisor, cost.model_time.count() / divisor);
}

void report_handler(const char* name, const HandlerCost& handler) {
  report_cost(name, handler.cost.exclude_crypto(), handler.call_count);
}

void measure_cryptography(Environment& environment) {
  CostMeter meter(environment.crypto);
  const auto report = [&](const char* name, auto function) {
    report_cost(name, meter.measure_cost({}, function));
  };
  const auto text = environment.entropy.generate_array<Bytes<1024>>();
  const auto key = environment.entropy.generate_array<SymmetricKey>();
  const auto private_key = environment.entropy.generate_array<PrivateKey>();
  const PublicKey public_key = meter.derive_public_key(private_key);
  const ByteView frame = ByteView(text).first(kMaxFrameBytes - 18);
  const ByteView header = frame.first(10);
  const Signature signature = environment.authority.sign_message(frame);
  const RootPublicKey& root_key = environment.authority.get_root_key();

  report("signature_check", [&] {
    require_condition(meter.verify_signature(root_key, frame, signature), "the signature is valid");
  });
  report("x25519", [&] { meter.compute_shared_secret(private_key, public_key); });
  report("x25519_public_key", [&] { meter.derive_public_key(private_key); });
  std::vector<std::uint8_t> sealed(frame.size() + kTagBytes);
  std::vector<std::uint8_t> opened(frame.size());
  report("aes_ccm_seal_10_bytes", [&] { meter.seal_aead(key, {}, header, header, sealed); });
  report("aes_ccm_seal_frame", [&] { meter.seal_aead(key, {}, header, frame, sealed); });
  report("aes_ccm_open_frame", [&] {
    require_condition(meter.open_aead(key, {}, header, sealed, opened), "the tag is valid");
  });
  report("hash_32_bytes", [&] { meter.compute_hash({public_key}); });
  report("hash_1024_bytes", [&] { meter.compute_hash({text}); });
  report("prf_32_bytes", [&] { meter.compute_prf(key, {public_key}); });
  report("prf_frame", [&] { meter.compute_prf(key, {frame}); });
}

/// Lets `senders` take turns, one reading every `interval`, and waits for the last one to arrive.
void send_readings(MeteredMesh& mesh, MeteredDevice& pump, std::span<MeteredDevice*> senders,
                   std::size_t reading_count, Duration interval) {
  const auto count_stored = [&] {
    return to_underlying(pump.get_node().get_status().last_inbox_cursor);
  };
  const std::uint64_t expected_count = count_stored() + reading_count;
  for (std::size_t index = 0; index < reading_count; ++index) {
    require_condition(senders[index % senders.size()]->send_message(kPumpId),
                      "a reading is accepted");
    mesh.run_for(interval);
  }
  for (int second = 0; second < 60 && count_stored() < expected_count; ++second) mesh.run_for(1s);
  require_condition(count_stored() == expected_count, "the pump has stored every reading");
}

/// The measured node is the only path between the pump and its other neighbours.
void measure_relay(Environment& environment) {
  MeteredMesh mesh(environment.crypto, environment.entropy, environment.authority);
  MeteredDevice& pump = mesh.add_device(kPumpId, {});
  MeteredDevice& relay = mesh.add_device(NodeId{2}, {&pump});
  std::vector<MeteredDevice*> controllers{&relay};
  while (controllers.size() < kNeighborCount) {
    const NodeId id{static_cast<std::uint32_t>(controllers.size()) + 2};
    controllers.push_back(&mesh.add_device(id, {&relay}));
  }
  relay.take_costs();
  const Duration interval = kReadingInterval / int{kNeighborCount};
  send_readings(mesh, pump, controllers, 2 * kNeighborCount, interval);
  require_condition(relay.get_node().get_status().mesh.neighbor_count == kNeighborCount,
                    "the relay has every neighbour");
  report_cost("join_mesh", relay.take_costs().sum_costs());

  send_readings(mesh, pump, controllers, 10 * kNeighborCount, interval);
  const NodeCosts costs = relay.take_costs();
  report_handler("handle_frame", costs.frames);
  report_handler("handle_transmit_result", costs.transmit_results);
  report_handler("run_timers", costs.timers);

  constexpr std::size_t kReadingCount = 56;
  send_readings(mesh, pump, std::span(controllers).subspan(1), kReadingCount, 100ms);
  report_cost("forward_reading", relay.take_costs().sum_costs(), kReadingCount);
  send_readings(mesh, pump, std::span(controllers).first(1), kReadingCount, 100ms);
  report_cost("send_reading", relay.take_costs().sum_costs(), kReadingCount);

  pump.submit_order(environment.authority.sign_revocation(kFirstAbsentId, 1));
  mesh.run_for(1s);
  const MeshStatus status = controllers.back()->get_node().get_status().mesh;
  require_condition(status.state.epoch == Epoch{1} && status.key_commitment,
                    "the key has passed the relay");
  report_cost("relay_key", relay.take_costs().sum_costs());
}

/// The main loop handles frames once the node is constructed and has run its timers.
void measure_boot(const char* name, MeteredMesh& mesh, MeteredDevice& device) {
  device.take_costs();
  device.boot_node();
  const Cost cost = device.take_costs().sum_costs();
  report_cost(name, cost);
  mesh.run_for(10s);
  mps2::print_line("boot", name, cost.estimate_blocked_time() / 1ms,
                   device.take_costs().longest_time / 1ms);
}

/// Previews an order for one more id, and looks up the first ids of an order.
void measure_id_reads(const char* scan_name, const char* lookup_name, Environment& environment,
                      MeteredDevice& device, std::uint32_t first_id, std::uint32_t id_step) {
  CostMeter& meter = device.get_meter();
  const RevocationLog& log = *device.get_node().find_revocation_log();
  const auto order = environment.authority.sign_revocation(first_id - 1, 1);
  const OrderHead head = *parse_order(order);
  report_cost(scan_name, meter.measure_cost({}, [&] { log.preview_state(head); }));
  if (lookup_name == nullptr) return;
  constexpr std::uint32_t kLookupCount = 50;
  const Cost lookups = meter.measure_cost({}, [&] {
    for (std::uint32_t index = 0; index < kLookupCount; ++index) {
      require_condition(log.is_revoked(NodeId{first_id + 19 * index * id_step}),
                        "the id is revoked");
    }
  });
  report_cost(lookup_name, lookups, kLookupCount);
}

void measure_log_scan(MeteredDevice& device) {
  CostMeter& meter = device.get_meter();
  PageMap pages(meter);
  const RecordLog log(pages, kOutboxRegion, /*spare_page_count=*/0);
  std::size_t record_count = 0;
  const Cost cost = meter.measure_cost({}, [&] {
    for (auto record = log.find_record(0); record; record = log.find_record(record->get_end())) {
      ++record_count;
    }
  });
  report_cost("scan_log_record", cost, record_count);
}

/// Fills the controller's inbox, cuts it off from the pump, and fills its outbox.
void fill_logs(MeteredMesh& mesh, MeteredDevice& pump, MeteredDevice& controller) {
  constexpr std::uint64_t kCommandCount = 300;
  Node& node = controller.get_node();
  const std::uint64_t first_cursor = to_underlying(node.get_status().last_inbox_cursor);
  for (std::uint64_t index = 0; index < kCommandCount; ++index) {
    require_condition(pump.send_message(controller.get_id()), "the pump accepts a message");
    mesh.run_for(500ms);
    node.release_inbox(node.get_status().last_inbox_cursor);
  }
  require_condition(
      node.get_status().last_inbox_cursor == InboxCursor{first_cursor + kCommandCount},
      "the controller has stored every message");
  pump.neighbors.clear();
  controller.neighbors.clear();
  while (controller.send_message(kPumpId)) mesh.run_for(20ms);
  require_condition(node.get_status().queued_message_count >= 1200,
                    "the outbox has 10 hours of readings");
}

void measure_new_flash(Environment& environment) {
  MeteredMesh mesh(environment.crypto, environment.entropy, environment.authority);
  MeteredDevice& pump = mesh.add_device(kPumpId, {});
  std::array controllers{&mesh.add_device(NodeId{2}, {&pump})};
  MeteredDevice& controller = *controllers[0];
  measure_boot("boot_empty", mesh, controller);
  send_readings(mesh, pump, controllers, 1, 1s);
  fill_logs(mesh, pump, controller);
  measure_log_scan(controller);
  measure_boot("boot_full_new_flash", mesh, controller);
}

/// The outbox's laps leave a discarded page in each physical page that no log uses.
void measure_used_flash(Environment& environment) {
  MeteredMesh mesh(environment.crypto, environment.entropy, environment.authority);
  MeteredDevice& pump = mesh.add_device(kPumpId, {});
  std::array controllers{&mesh.add_device(NodeId{2}, {&pump})};
  MeteredDevice& controller = *controllers[0];
  mesh.run_for(10s);
  send_readings(mesh, pump, controllers, kFlashPageCount * kFlashPageBytes / 200, 50ms);
  fill_logs(mesh, pump, controller);
  measure_boot("boot_full_used_flash", mesh, controller);

  // The orders interleave, and no authority compacts them.
  constexpr std::uint32_t kOrderCount = 120;
  constexpr std::uint32_t kIdsPerOrder = 209;
  constexpr std::uint32_t kIdStep = 4 * kOrderCount;
  const auto submit_order = [&](std::uint32_t first_id, std::uint32_t id_count,
                                std::uint32_t id_step) {
    const auto order = environment.authority.sign_revocation(first_id, id_count, id_step);
    controller.take_costs();
    controller.submit_order(order);
    const Cost cost = controller.take_costs().sum_costs();
    mesh.run_for(5s);
    return cost;
  };
  for (std::uint32_t index = 0; index < kOrderCount; ++index) {
    submit_order(kFirstAbsentId + 4 * index, kIdsPerOrder, kIdStep);
    if (index == 4)
      measure_id_reads("scan_1000_ids", nullptr, environment, controller, kFirstAbsentId, 0);
    if (index != 37) continue;
    measure_id_reads("scan_8000_ids", nullptr, environment, controller, kFirstAbsentId, 0);
    report_cost("store_id_among_8000", submit_order(kFirstAbsentId + 1, 1, 1));
  }
  measure_id_reads("scan_25000_ids", nullptr, environment, controller, kFirstAbsentId, 0);
  report_cost("store_id_among_25000", submit_order(kFirstAbsentId + 2, 1, 1));
  measure_boot("boot_full_25000_ids", mesh, controller);

  // Four orders cover those, and five more nearly reach the limit.
  for (std::uint32_t index = 0; index < 4; ++index)
    submit_order(kFirstAbsentId + 4 * index, kOrderCount * kIdsPerOrder / 4 + 1, 16);
  for (std::uint32_t index = 0; index < 5; ++index) {
    const Cost cost = submit_order(120'000 + index, 7900, 24);
    if (index == 0) report_cost("store_7900_ids", cost);
  }
  report_cost("store_id_among_64000", submit_order(kFirstAbsentId + 3, 1, 1));
  measure_boot("boot_full_64000_ids", mesh, controller);
  submit_order(kIndexedIdLimit + 1, 940, 16);
  measure_id_reads("scan_unindexed_ids", "find_unindexed_id", environment, controller,
                   kIndexedIdLimit + 1, 16);
}

}  // namespace
}  // namespace fieldmesh::test

int fieldmesh::mps2::run_program() {
  test::Environment environment;
  test::measure_cryptography(environment);
  test::measure_relay(environment);
  test::measure_new_flash(environment);
  test::measure_used_flash(environment);
  return 0;
}

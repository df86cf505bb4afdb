#include "harness/cluster/scenario_medium.h"

#include "radio/udp/endpoint.h"

namespace fieldmesh::cluster {
namespace {

std::vector<NodeId> list_ids(const harness::Field& field) {
  std::vector<NodeId> ids;
  for (const harness::FieldNode& node : field.get_nodes()) ids.push_back(node.id);
  return ids;
}

harness::ConsumptionProbe create_probe(const radio::Medium& medium) {
  return [&medium](NodeIndex node) {
    const radio::RadioUsage usage = medium.get_usage(node);
    return harness::Consumption{usage.transmit_time, usage.get_charge_millicoulombs()};
  };
}

}  // namespace

ScenarioMedium::ScenarioMedium(const harness::ScenarioRun& run,
                               const asio::ip::udp::endpoint& listen_endpoint)
    : run_(run),
      radio_sampler_(run),
      charge_sampler_(run),
      medium_(io_context_, listen_endpoint, list_ids(run.get_field()), run.get_field().get_links(),
              get_medium_options(run.get_scenario())),
      address_(radio::format_endpoint(medium_.get_endpoint())) {
  medium_.get_medium().add_tap([this](const radio::Transmission& transmission) {
    const std::lock_guard lock(mutex_);
    tapped_frames_.push_back({transmission, ByteBuffer<kMaxFrameBytes>(transmission.bytes)});
  });
  thread_ = std::thread([this] { io_context_.run(); });
}

ScenarioMedium::~ScenarioMedium() {
  io_context_.stop();
  thread_.join();
}

Duration ScenarioMedium::get_transmit_time(NodeIndex node) {
  return call_medium([&](radio::Medium& medium) { return medium.get_usage(node).transmit_time; });
}

Result<> ScenarioMedium::start_capture(const std::filesystem::path& pcap_path) {
  pcap_file_.open(pcap_path, std::ios::binary);
  if (!pcap_file_) {
    return make_input_error("cannot create {}: {}", pcap_path.native(), describe_errno());
  }
  add_tap([this, writer = radio::PcapWriter(pcap_file_)](const auto& transmission) mutable {
    writer.write_transmission(transmission, run_.get_field().get_id(transmission.sender));
  });
  return {};
}

void ScenarioMedium::flush_taps() {
  std::unique_lock lock(mutex_);
  tapped_frames_.swap(flushed_frames_);
  lock.unlock();
  for (TappedFrame& frame : flushed_frames_) {
    frame.transmission.bytes = frame.bytes;
    for (const radio::Tap& tap : taps_) tap(frame.transmission);
  }
  flushed_frames_.clear();
}

void ScenarioMedium::apply_step(const harness::Step& step) {
  call_medium([&](radio::Medium& medium) { harness::apply_step_to_medium(step, medium); });
}

void ScenarioMedium::detach_nodes(std::span<const NodeIndex> nodes) {
  call_medium([&](radio::Medium&) {
    for (const NodeIndex node : nodes) medium_.detach_node(node);
  });
}

void ScenarioMedium::update_measurements(ScenarioTime now, harness::Measurements& measurements) {
  if (now >= radio_sampler_.get_next_time()) measurements.radio_samples.push_back(take_sample(now));
  if (now < charge_sampler_.get_next_time()) return;
  call_medium(
      [&](radio::Medium& medium) { charge_sampler_.take_sample(now, create_probe(medium)); });
  if (charge_sampler_.get_next_time() == harness::kMaxTime)
    measurements.usage = charge_sampler_.get_usage();
}

Result<> ScenarioMedium::finish_measurements(ScenarioTime now,
                                             harness::Measurements& measurements) {
  measurements.end_time = now;
  measurements.radio_samples.push_back(take_sample(now));
  const auto statistics = call_medium([&](radio::Medium&) { return medium_.get_statistics(); });
  measurements.extra["medium"] = {{"max_lag_s", harness::to_seconds(statistics.max_lag)},
                                  {"late_event_count", statistics.late_count},
                                  {"datagram_count", statistics.received_datagram_count}};
  flush_taps();
  if (!pcap_file_.flush()) return make_failure("cannot write the pcap file: {}", describe_errno());
  return {};
}

harness::RadioSample ScenarioMedium::take_sample(ScenarioTime now) {
  return call_medium([&](radio::Medium& medium) {
    return radio_sampler_.take_sample(now, medium.get_counters(), create_probe(medium));
  });
}

}  // namespace fieldmesh::cluster

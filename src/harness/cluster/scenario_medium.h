// The real-time medium of a scenario, on its own thread so that no other work delays it.
#pragma once

#include <asio/post.hpp>
#include <fstream>
#include <future>
#include <mutex>
#include <thread>

#include "harness/charge_sampler.h"
#include "harness/cluster/scenario_clock.h"
#include "radio/pcap_writer.h"
#include "radio/udp/real_time_medium.h"

namespace fieldmesh::cluster {

/// One other thread calls every method.
class ScenarioMedium {
 public:
  /// Throws std::system_error if `listen_endpoint` cannot be bound.
  ScenarioMedium(const harness::ScenarioRun& run, const asio::ip::udp::endpoint& listen_endpoint);
  ~ScenarioMedium();

  /// HOST:PORT.
  const std::string& get_address() const { return address_; }
  Duration get_transmit_time(NodeIndex node);

  /// `tap` runs in flush_taps(), on the caller's thread.
  void add_tap(radio::Tap tap) { taps_.push_back(std::move(tap)); }
  [[nodiscard]] Result<> start_capture(const std::filesystem::path& pcap_path);
  void flush_taps();

  void apply_step(const harness::Step& step);
  /// Powers off the radios of killed processes.
  void detach_nodes(std::span<const NodeIndex> nodes);

  /// Adds the radio sample and the usage that are due at `now`.
  void update_measurements(ScenarioTime now, harness::Measurements& measurements);
  /// Adds the last sample, the end time and the medium's lag, and closes the capture.
  [[nodiscard]] Result<> finish_measurements(ScenarioTime now, harness::Measurements& measurements);

 private:
  struct TappedFrame {
    radio::Transmission transmission;
    ByteBuffer<kMaxFrameBytes> bytes;
  };

  /// Runs `function` on the medium's thread and returns its result.
  template <typename Function>
  auto call_medium(Function function) {
    std::packaged_task task([&] { return function(medium_.get_medium()); });
    auto result = task.get_future();
    asio::post(io_context_, [owned_task = std::move(task)]() mutable { owned_task(); });
    return result.get();
  }

  harness::RadioSample take_sample(ScenarioTime now);

  const harness::ScenarioRun& run_;
  harness::RadioSampler radio_sampler_;
  harness::ChargeSampler charge_sampler_;
  asio::io_context io_context_;
  radio::RealTimeMedium medium_;
  std::string address_;
  std::mutex mutex_;
  std::vector<TappedFrame> tapped_frames_;  // Guarded by mutex_.
  /// The two buffers alternate, so that the medium's thread takes no page faults in a burst.
  std::vector<TappedFrame> flushed_frames_;
  std::vector<radio::Tap> taps_;
  std::ofstream pcap_file_;
  std::thread thread_;
};

}  // namespace fieldmesh::cluster

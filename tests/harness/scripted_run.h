// A back end for tests, which records the events that the test dictates.
#pragma once

#include <set>

#include "harness/outcome.h"

namespace fieldmesh::harness {

/// Pump 1 and controllers 2 to 5 in a line, where only adjacent nodes have a usable link.
std::string make_line_scenario(std::string_view tables = "");

/// `keys` has one key per line.
std::string format_event(double at_s, std::string_view action, std::string_view keys = "");

/// Throws on an invalid scenario.
std::unique_ptr<ScenarioRun> create_run(const std::string& toml_text);

/// Times are in seconds, and nodes are named by id. A start on an empty disk reports epoch 0.
class ScriptedRun {
 public:
  using Ids = std::vector<std::uint32_t>;

  explicit ScriptedRun(const std::string& toml_text);

  Offer make_offer(std::uint32_t source, std::uint32_t destination);
  Offer send_message(double time_s, std::uint32_t source, std::uint32_t destination = 1);
  Offer refuse_message(double time_s, std::uint32_t source);
  void deliver_message(double time_s, const Offer& offer,
                       MessageKind kind = MessageKind::kApplication);
  void complete_message(double time_s, const Offer& offer,
                        MessageState state = MessageState::kAcknowledged);
  /// Sends a reading that is delivered and acknowledged after `latency_s`.
  Offer exchange_message(double time_s, std::uint32_t source, double latency_s = 0.1);

  void submit_order(double time_s, std::uint32_t node, const Ids& revoked);
  void learn_revocations(double time_s, std::uint32_t node, const Ids& revoked);
  /// The nodes learn of `revoked` and adopt the key that `epoch` and `variant` identify.
  void adopt_key(double time_s, const Ids& nodes, std::uint32_t epoch, const Ids& revoked = {},
                 std::uint8_t variant = 0);

  NodeIndex get_index(std::uint32_t id) const;
  ScenarioRun& get_run() { return *run_; }
  History& get_history() { return run_->get_history(); }
  Measurements& get_measurements() { return measurements_; }

  Outcome finish_run(const std::filesystem::path& output_directory = {});
  std::set<std::string> list_failed_checks();

 private:
  std::unique_ptr<ScenarioRun> run_;
  Measurements measurements_;
  MessageNumber last_number_ = 0;
};

}  // namespace fieldmesh::harness

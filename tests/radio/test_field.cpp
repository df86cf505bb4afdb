#include "radio/test_field.h"

#include <cmath>
#include <stdexcept>

namespace fieldmesh::radio {

TestField::TestField(LinkTable links, const MediumOptions& options)
    : medium(std::move(links), options, *this),
      frames(medium.get_link_table().get_node_count()),
      results(frames.size()) {
  medium.add_tap([this](const Transmission& transmission) {
    records.push_back({transmission.start_time, transmission.sender, transmission.channel,
                       FrameType{transmission.bytes[0]},
                       transmission.bytes.size() + kChecksumBytes});
  });
  for (NodeIndex node = 0; node < frames.size(); ++node) {
    medium.power_on(node, {});
    medium.configure_listening(node, {.address = get_address(node)});
  }
  medium.advance_to(kStartTime);
}

LinkTable TestField::make_clique(std::size_t node_count) {
  return {std::vector<Position>(node_count), 268, 1};
}

LinkTable TestField::make_star(const std::vector<float>& snrs_db) {
  LinkTable links = make_clique(snrs_db.size() + 1);
  for (NodeIndex node = 1; node <= snrs_db.size(); ++node) {
    const double excess_db = links.get_snr_db(node, 0) - snrs_db[node - 1];
    const double distance_m = 5 * std::pow(10, excess_db / 35);
    links.move_node(node, {distance_m * std::cos(node), distance_m * std::sin(node)});
  }
  return links;
}

TransmitResult TestField::wait_for_result(NodeIndex node) {
  const std::size_t result_count = results[node].size();
  while (results[node].size() == result_count) {
    if (medium.get_next_event_time() == kMaxTime) throw std::logic_error("no result is pending");
    medium.advance_to(medium.get_next_event_time());
  }
  return results[node].back();
}

TransmitResult TestField::run_request(NodeIndex node, const TransmitRequest& request) {
  medium.start_transmit(node, request);
  return wait_for_result(node);
}

void TestField::isolate_senders() {
  for (NodeIndex sender = 0; sender < frames.size(); ++sender) {
    for (NodeIndex receiver = 1; receiver < frames.size(); ++receiver) {
      medium.set_link_blocked(sender, receiver, true);
    }
  }
}

std::vector<TestField::TapRecord> TestField::find_records(FrameType type) const {
  std::vector<TapRecord> matches;
  std::ranges::copy_if(records, std::back_inserter(matches),
                       [type](const TapRecord& record) { return record.type == type; });
  return matches;
}

void TestField::handle_frame_queued(NodeIndex node) {
  if (reads_frames) frames[node].push_back(medium.pop_frame(node).value());
}

void TestField::handle_transmit_result(NodeIndex node, const TransmitResult& result) {
  results[node].push_back(result);
}

}  // namespace fieldmesh::radio

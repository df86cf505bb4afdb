#pragma once

#include "radio/medium.h"
#include "radio/remote/radio_server.h"

namespace fieldmesh::radio {

/// One node's session with the medium. The node's radio has power while it exists.
class Attachment final : public RadioServer {
 public:
  Attachment(Medium& medium, NodeIndex node, const NodeMessage& first_message);
  ~Attachment() { medium_.power_off(node_); }

 private:
  Instant get_node_time() const override { return clock_.to_local_time(medium_.get_time()); }
  void step_node_time(Duration step) override;
  std::size_t get_frame_count() const override { return medium_.get_queued_frames(node_).size(); }
  QueuedFrame get_frame(std::size_t index) const override {
    return medium_.get_queued_frames(node_)[index];
  }
  void remove_frame() override { medium_.pop_frame(node_); }
  void configure_listening(const ListenSettings& settings) override {
    medium_.configure_listening(node_, settings);
  }
  void set_promiscuous(bool is_promiscuous) override {
    medium_.set_promiscuous(node_, is_promiscuous);
  }
  void start_transmit(const TransmitRequest& request) override {
    medium_.start_transmit(node_, request);
  }
  void cancel_transmit() override { medium_.cancel_transmit(node_); }

  Medium& medium_;
  NodeIndex node_;
  LocalClock clock_;
};

}  // namespace fieldmesh::radio

#pragma once

#include "core/observer.h"
#include "core/transport/message_store.h"
#include "core/transport/settings.h"

namespace fieldmesh {

/// A controller's durable copy of its settings. It only answers; the pump repeats what is lost.
class SettingsReceiver {
 public:
  /// Reports the stored settings to `observer`.
  SettingsReceiver(MessageStore& store, Observer& observer);

  const Settings& get_settings() const { return settings_; }
  SettingsDigest get_digest() const { return digest_; }

  /// `payload` is that of a SegmentType::kSettingsRequest from the controller's own pump.
  void handle_request(ByteView payload);
  bool is_report_due() const { return is_report_due_; }
  /// Returns the payload of a SegmentType::kSettingsReport.
  Payload take_report();

 private:
  void apply_settings(const Settings& settings);

  MessageStore& store_;
  Observer& observer_;
  Settings settings_;
  SettingsDigest digest_{};
  bool is_report_due_ = false;
};

}  // namespace fieldmesh

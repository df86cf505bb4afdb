#include "core/controller/settings_receiver.h"

namespace fieldmesh {

SettingsReceiver::SettingsReceiver(MessageStore& store, Observer& observer)
    : store_(store), observer_(observer) {
  const auto record = store.read_ledger_record(LedgerKind::kSettings);
  apply_settings((record ? parse_settings(*record) : std::nullopt).value_or(Settings{}));
}

void SettingsReceiver::handle_request(ByteView payload) {
  is_report_due_ = true;
  const auto replacement = parse_settings_replacement(payload);
  if (replacement && replacement->expected_digest == digest_ &&
      store_.save_ledger_record(LedgerKind::kSettings,
                                LedgerRecord(encode_settings(replacement->settings)))) {
    apply_settings(replacement->settings);
  }
}

Payload SettingsReceiver::take_report() {
  is_report_due_ = false;
  return encode_settings(settings_);
}

void SettingsReceiver::apply_settings(const Settings& settings) {
  settings_ = settings;
  digest_ = compute_settings_digest(settings);
  observer_.on_settings_changed(settings_);
}

}  // namespace fieldmesh

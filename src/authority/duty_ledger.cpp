#include "authority/duty_ledger.h"

#include <nlohmann/json.hpp>

#include "crypto/host_crypto.h"

namespace fieldmesh {

DutyLedger::DutyLedger(Records records, std::uint16_t void_serial, bool is_pending)
    : records_(std::move(records)), is_pending_(is_pending) {
  void_keys(void_serial);
}

const DutyRecord& DutyLedger::get_newest() const {
  static const DutyRecord no_record;
  return records_.empty() ? no_record : records_.rbegin()->second;
}

DutySummary DutyLedger::compute_summary() const {
  if (records_.empty()) return {};
  HostCrypto crypto;
  DutySummary summary = start_duty_summary(void_serial_, get_serial());
  for (const auto& [serial, record] : records_)
    record.state.add_to_summary(crypto, get_serial(), summary);
  return summary;
}

std::size_t DutyLedger::count_retired_bytes() const {
  const auto count_order_bytes = [](std::size_t word_count, std::size_t extension_size) {
    return count_stored_bytes(
        OrderLayout(word_count, OrderLayout::kDutyHeaderBytes, extension_size));
  };
  std::size_t byte_count = 0;
  for (const auto& [serial, record] : records_) {
    if (serial == get_serial()) continue;
    byte_count += count_order_bytes(Delegation::kWordCount + record.pump_ids.size(),
                                    OrderLayout::kMaxExtensionBytes);
    // Each stored order adds an id or closes the key, and may repeat all earlier ids.
    const std::size_t id_limit = record.state.get_delegation().id_limit;
    for (std::size_t id_count = 1; id_limit != 0 && id_count <= id_limit + 1; ++id_count)
      byte_count += count_order_bytes(id_count, OrderLayout::count_extension_bytes(0));
  }
  return byte_count;
}

void DutyLedger::merge_order(const OrderHead& head, ByteView order) {
  if (head.duty_serial <= void_serial_ ||
      (head.kind == OrderKind::kDuty && !records_.contains(head.duty_serial)))
    return;
  records_[head.duty_serial].merge_order(head, order);
  void_keys(parse_void_serial(head, head.duty_words));
}

void DutyLedger::merge_node_ledger(const DutyLedger& node_ledger) {
  const auto is_replaced = [&](const DutyRecord& record, const DutyRecord& node_record) {
    return !record.state.is_closed() &&
           record.state.get_delegation() != node_record.state.get_delegation();
  };
  is_pending_ = node_ledger.get_serial() < get_serial();
  // Only the newest delegation carries void_serial_, and it is not going to be repeated.
  if (!is_pending_) void_serial_ = node_ledger.void_serial_;
  for (const auto& [serial, node_record] : node_ledger.records_) {
    DutyRecord& record = records_.try_emplace(serial, node_record).first->second;
    if (node_record.state.is_closed() || is_replaced(record, node_record)) record = node_record;
    record.add_ids({node_record.state.get_ids().begin(), node_record.state.get_ids().end()});
  }
  void_keys(node_ledger.void_serial_);
}

void DutyLedger::add_delegation(const Delegation& delegation, const std::set<NodeId>& pump_ids,
                                std::uint16_t void_serial) {
  const auto serial = static_cast<std::uint16_t>(get_serial() + 1);
  DutyRecord& record = records_[serial] = {.pump_ids = pump_ids};
  record.state.add_delegation(serial, delegation);
  void_keys(void_serial);
}

void DutyLedger::void_keys(std::uint16_t void_serial) {
  void_serial_ = std::max(void_serial_, void_serial);
  records_.erase(records_.begin(), records_.upper_bound(void_serial_));
}

nlohmann::ordered_json encode_duty_ledger(const DutyLedger& ledger) {
  nlohmann::ordered_json json = encode_duty_record(ledger.get_newest());
  json["void_serial"] = ledger.get_void_serial();
  json["pending"] = ledger.is_pending();
  json["retired"] = nlohmann::ordered_json::array();
  for (const auto& [serial, record] : ledger.get_records()) {
    if (serial != ledger.get_serial()) json["retired"].push_back(encode_duty_record(record));
  }
  return json;
}

DutyLedger parse_duty_ledger(const nlohmann::ordered_json& json) {
  DutyLedger::Records records{{json.at("serial"), parse_duty_record(json)}};
  for (const auto& retired : json.at("retired"))
    records.emplace(retired.at("serial"), parse_duty_record(retired));
  return {std::move(records), json.at("void_serial"), json.value("pending", false)};
}

}  // namespace fieldmesh

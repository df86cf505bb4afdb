#include "core/controller/outbox_sender.h"

namespace fieldmesh {

OutboxSender::OutboxSender(const TransportContext& context, ControllerSession& session,
                           Outbox& outbox, CommandReceiver& receiver, DeviceReporter& reporter,
                           const SettingsReceiver& settings)
    : context_(context),
      session_(session),
      outbox_(outbox),
      receiver_(receiver),
      reporter_(reporter),
      settings_(settings),
      ranges_(context, session, outbox, *this),
      keepalive_interval_(context.add_jitter(kKeepaliveInterval)) {}

void OutboxSender::record_offer() {
  const Instant now = context_.clock.get_time();
  if (now - ranges_.get_window().get_offer_time() <= kMaxReadingIntervalWithoutKeepalive)
    offer_expected_until_ = now + kMaxReadingIntervalWithoutKeepalive;
  ranges_.record_offer();
}

void OutboxSender::handle_route_restored(Duration outage) {
  ranges_.handle_route_restored(outage);
  refresh_at_ = path_lost_at_ = context_.clock.get_time();
}

void OutboxSender::schedule_path_refresh() {
  const Duration spread = std::max(get_spread_interval(context_), kMinPathRefreshSpread);
  path_lost_at_ = context_.clock.get_time();
  refresh_at_ = path_lost_at_ + context_.generate_delay(spread);
}

Instant OutboxSender::get_deadline() const {
  if (!ranges_.is_idle()) return ranges_.get_deadline();
  const Instant sent_at = session_.get_last_send_time();
  return std::min({ranges_.get_deadline(), sent_at < path_lost_at_ ? refresh_at_ : kNever,
                   std::max(sent_at + ranges_.get_window().scale_interval(keepalive_interval_),
                            offer_expected_until_)});
}

void OutboxSender::send_next_segment() {
  if (ranges_.get_deadline() <= context_.clock.get_time()) return ranges_.send_next_segment();
  send_keepalive(SegmentPriority::kNormal);
}

void OutboxSender::send_keepalive(SegmentPriority priority) {
  UpControl control = receiver_.is_status_due() ? receiver_.take_status() : UpControl{};
  const MessageId head = ranges_.get_head();
  if (reporter_.is_report_due() || reporter_.is_report_outdated()) {
    control.report = take_report();
    control.settings_digest = settings_.get_digest();
    control.needs_confirmation = reporter_.is_unconfirmed();
    if (ranges_.is_range_open() && outbox_.is_of_this_boot(head.sequence))
      control.clock = ranges_.sample_clock();
  }
  const Payload payload = control.status || control.report ? encode_up_control(control) : Payload{};
  // The head's id shows a pump with an old disk what it lacks. While a page is in flight, the pump
  // may not know that id yet, and the page's answer shows the same.
  if (!ranges_.is_range_open())
    return session_.send_segment(SegmentType::kUpControl, {}, payload, priority);
  session_.send_segment(SegmentType::kKeepalive, head, payload, priority);
}

DeviceReport OutboxSender::take_report() {
  report_counter_ = session_.get_next_counter();
  if (reporter_.has_urgent_change()) change_counter_ = report_counter_;
  return reporter_.take_report();
}

void OutboxSender::confirm_report(std::uint32_t echo) {
  if (echo >= report_counter_) reporter_.confirm_report();
}

void OutboxSender::handle_page_answer(std::uint32_t first_counter) {
  if (change_counter_ > first_counter) return;
  reporter_.confirm_report();
  // The answer to a report gives the origin that a slow handshake could not.
  if (outbox_.get_clock_origin() == PumpTime{}) reporter_.request_report();
}

UpControl OutboxSender::take_page_control() {
  UpControl control = receiver_.take_status();
  control.report = take_report();
  control.settings_digest = settings_.get_digest();
  return control;
}

}  // namespace fieldmesh

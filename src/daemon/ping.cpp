#include "daemon/ping.h"

#include "pump/pump_node.h"
#include "pump_store/diagnostics.h"

namespace fieldmesh::daemon {
namespace {

constexpr std::chrono::seconds kMaxPingTimeout = 2min;
constexpr Duration kPingRepeatInterval = 3s;

class Ping final : public Stream {
 public:
  Ping(NodeHost& host, PumpNode& pump, NodeId controller, std::chrono::seconds timeout)
      : host_(host),
        pump_(pump),
        controller_(controller),
        timeout_(timeout),
        started_at_(host.get_uptime()) {}

  std::optional<Json> read_item() override {
    if (get_result()) return std::nullopt;
    const Instant now{host_.get_uptime()};
    if (now - started_at_ >= timeout_) {
      throw RequestFailure(
          "no_answer",
          fmt::format("controller {} has not answered in {} s{}", controller_, timeout_.count(),
                      sent_at_ ? "" : ": the pump has no path to it"));
    }
    if ((!sent_at_ || now - *sent_at_ >= kPingRepeatInterval) && pump_.send_ping(controller_)) {
      sent_at_ = now;
    }
    host_.schedule_poll();
    return std::nullopt;
  }

  std::optional<Json> get_result() const override {
    const std::optional<PingResult> result = pump_.find_ping_result(controller_);
    if (!result || result->sent_at + 1ms < started_at_) return std::nullopt;
    Json json{{"controller", controller_}, {"round_trip_ms", result->round_trip / 1ms}};
    json.update(encode_device_report_json(result->reply.report));
    json["neighbors"] = encode_neighbors(result->reply.links);
    return json;
  }

 private:
  NodeHost& host_;
  PumpNode& pump_;
  NodeId controller_;
  std::chrono::seconds timeout_;
  Instant started_at_;
  std::optional<Instant> sent_at_;
};

}  // namespace

std::unique_ptr<Stream> start_ping(NodeHost& host, Request& request) {
  auto* const pump = dynamic_cast<PumpNode*>(&host.get_node());
  if (!pump) throw RequestFailure(kBadRequest, "a controller has no method ping; use its pump");
  const auto controller = request.take_required<NodeId>("controller");
  const auto timeout = request.take_optional<std::chrono::seconds>("timeout_s")
                           .value_or(client::kDefaultPingTimeout);
  request.reject_unknown_fields();
  if (timeout < 1s || timeout > kMaxPingTimeout) {
    throw RequestFailure(kBadRequest,
                         fmt::format("timeout_s must be from 1 to {}", kMaxPingTimeout.count()));
  }
  if (pump->get_revocation_log().is_revoked(controller))
    throw RequestFailure(SendError::kDestinationRevoked);
  if (std::ranges::count(pump->list_controllers(), controller, &ControllerStatus::id) == 0) {
    throw RequestFailure("unknown_controller",
                         fmt::format("pump {} has never heard from controller {}",
                                     host.get_identity().get_id(), controller));
  }
  return std::make_unique<Ping>(host, *pump, controller, timeout);
}

}  // namespace fieldmesh::daemon

#include "daemon/controller_role.h"

#include "core/controller_node.h"

namespace fieldmesh::daemon {
namespace {

class ControllerRole final : public NodeRole {
 public:
  explicit ControllerRole(const RoleContext& context)
      : clock_(context.platform.clock),
        node_(context.platform, context.identity, context.settings, context.observer) {}

  Node& get_node() override { return node_; }

  std::optional<Json> execute_method(const std::string& method, Request& request) override {
    if (method != "valve_state") return std::nullopt;
    request.reject_unknown_fields();
    const Instant now = clock_.get_time();
    const std::chrono::duration<double> remaining =
        std::max(node_.get_valve_close_time().value_or(now), now) - now;
    return Json{{"open", remaining > 0s}, {"remaining_s", remaining.count()}};
  }

 private:
  Clock& clock_;
  ControllerNode node_;
};

}  // namespace

Result<std::unique_ptr<NodeRole>> create_controller_role(const RoleContext& context) {
  return std::make_unique<ControllerRole>(context);
}

}  // namespace fieldmesh::daemon

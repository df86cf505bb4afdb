#include "daemon/controller_role.h"

#include "client/settings_client.h"
#include "core/controller_node.h"
#include "daemon/cursor_range_file.h"
#include "daemon/high_water_mark_file.h"
#include "daemon/host_clock.h"
#include "daemon/inbox_archive.h"
#include "daemon/tag_archive_file.h"
#include "pump_store/valve_json.h"

namespace fieldmesh::daemon {
namespace {

class ControllerRole final : public NodeRole {
 public:
  ControllerRole(const RoleContext& context, TagArchiveFile tag_archive, bool is_solar)
      : clock_(context.platform.clock),
        identity_pump_id_(context.identity.pump_id),
        mark_file_(context.directory.get_high_water_mark_path()),
        tag_archive_(std::move(tag_archive)),
        node_(context.platform, context.identity, context.settings, context.observer,
              mark_file_.get_mark(), &tag_archive_),
        archive_(context.directory.get_inbox_archive_path(), node_),
        range_file_(context.directory.get_cursor_range_path(),
                    node_.get_status().last_inbox_cursor) {
    node_.set_solar(is_solar);
  }

  Node& get_node() override { return node_; }
  bool is_installation_due() override { return node_.is_installation_due(); }
  std::optional<NodeId> get_pump_id() const override { return node_.get_pump_id(); }
  std::optional<std::string> get_storage_error() const override {
    if (node_.is_control_log_full())
      return "the control log in flash.bin is full until a client reads the inbox";
    return archive_.get_error();
  }

  std::optional<InboxMessage> read_inbox(InboxCursor after) override {
    return archive_.read_message(after);
  }
  void release_inbox(InboxCursor cursor) override { archive_.release_messages(cursor); }
  void archive_inbox() override {
    mark_file_.save_mark(node_.get_high_water_mark());
    range_file_.retry_save(clock_.get_time());
    tag_archive_.retry_save(clock_.get_time());
    archive_.archive_messages(clock_.get_time());
  }

  std::optional<Json> execute_method(const std::string& method, Request& request) override {
    if (method == "send") return send_message(request);
    if (method == "valve_state") return get_valve_state(request);
    if (method == "config_show") return show_settings(request);
    if (method == "set_battery") return set_battery(request);
    if (method == "cursor_ranges") return list_cursor_ranges(range_file_.get_ranges(), request);
    return std::nullopt;
  }

 private:
  client::SendResult send_message(Request& request) {
    const NodeId destination =
        request.take_optional<NodeId>("destination").value_or(node_.get_pump_id());
    const auto payload = request.take_required<ByteVector>("payload");
    request.reject_unknown_fields();
    const client::Timestamp time = get_timestamp();
    const auto id = node_.send_message(destination, payload);
    if (!id) throw RequestFailure(id.error());
    mark_file_.save_mark(node_.get_high_water_mark());  // Before the reply.
    return {identity_pump_id_, *id, time, node_.get_pump_id()};
  }

  Json get_valve_state(const Request& request) {
    request.reject_unknown_fields();
    const Instant now = clock_.get_time();
    const std::chrono::duration<double> remaining =
        std::max(node_.get_valve_close_time().value_or(now), now) - now;
    return Json{{"open", remaining > 0s},
                {"remaining_s", remaining.count()},
                {"version", format_valve_version(node_.get_valve_version())}};
  }

  Json show_settings(const Request& request) const {
    request.reject_unknown_fields();
    return {{"settings", client::encode_setting_values(node_.get_settings())}};
  }

  Json set_battery(Request& request) {
    const auto percent = request.take_optional<std::uint64_t>("percent");
    request.reject_unknown_fields();
    if (percent && *percent > 100) {
      throw RequestFailure(kBadRequest, fmt::format("percent is {}, expected 0 to 100", *percent));
    }
    node_.set_battery_percent(percent ? std::optional(static_cast<std::uint8_t>(*percent))
                                      : std::nullopt);
    return Json::object();
  }

  Clock& clock_;
  NodeId identity_pump_id_;
  HighWaterMarkFile mark_file_;
  TagArchiveFile tag_archive_;
  ControllerNode node_;
  InboxArchive archive_;
  CursorRangeFile range_file_;
};

}  // namespace

Result<std::unique_ptr<NodeRole>> create_controller_role(const RoleContext& context,
                                                         bool is_solar) {
  FIELDMESH_TRY_ASSIGN(TagArchiveFile tag_archive,
                       TagArchiveFile::open_archive(context.directory.get_tag_archive_path()));
  context.directory.upgrade_manifest();
  return std::make_unique<ControllerRole>(context, std::move(tag_archive), is_solar);
}

}  // namespace fieldmesh::daemon

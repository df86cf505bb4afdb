#include "daemon/node_host.h"

#include <spdlog/spdlog.h>

#include "core/storage/page_map.h"
#include "core/wire/codec.h"

namespace fieldmesh::daemon {

NodeHost::NodeHost(asio::io_context& io_context, const Identity& identity, DataDirectory& directory,
                   FileFlash& flash, const asio::ip::udp::endpoint& medium)
    : identity_(identity),
      directory_(directory),
      flash_(flash),
      boot_id_{Reader(entropy_.generate_array<Bytes<8>>()).read_u64()},
      recorder_(boot_id_),
      radio_(io_context, medium, identity.get_id(), clock_,
             {[this](const ReceivedFrame& frame) {
                get_node().handle_frame(frame);
                run_timers();
              },
              [this](const TransmitResult& result) {
                get_node().handle_transmit_result(result);
                run_timers();
              }}),
      timer_(io_context) {}

Result<> NodeHost::start_node(const MeshSettings& settings, const RoleFactory& create_role) {
  restate_revocations();
  const Platform platform{clock_, entropy_, crypto_, flash_, radio_};
  FIELDMESH_TRY_ASSIGN(role_, create_role({platform, identity_, settings, recorder_, directory_}));
  // A full disk must not keep the node out of a key rotation. Without the record, a client that
  // resumes from this boot rereads the inbox.
  if (auto result = directory_.record_boot({boot_id_, get_node().get_status().last_inbox_cursor});
      !result) {
    spdlog::warn("{}", result.error().message);
  }
  run_timers();
  return {};
}

// Uses a log of its own, because the revocations must precede the key that the node reports during
// its construction.
void NodeHost::restate_revocations() {
  PageMap pages(flash_);
  const RevocationLog log(pages, crypto_, identity_.root_key, recorder_);
  for (auto id = log.find_next_revoked(kNoNode); id; id = log.find_next_revoked(*id)) {
    recorder_.on_revocation(*id);
  }
}

void NodeHost::run_timers() {
  schedule_timer(get_node().run_timers());
  update_storage_error();
  const std::optional<Changes> changes = recorder_.take_changes();
  if (changes && change_handler_) change_handler_(*changes);
}

// A deadline in the past also goes through the timer, which lets waiting frames and requests run.
void NodeHost::schedule_timer(Instant deadline) {
  if (std::exchange(timer_deadline_, deadline) == deadline) return;
  timer_.expires_at(clock_.to_host_time(deadline));
  timer_.async_wait([this](std::error_code error) {
    if (error) return;
    timer_deadline_ = kNever;
    run_timers();
  });
}

void NodeHost::update_storage_error() {
  auto error = flash_.get_error() ? flash_.get_error() : role_->get_storage_error();
  if (error == storage_error_) return;
  storage_error_ = std::move(error);
  if (storage_error_) {
    spdlog::error("storage failure: {}", *storage_error_);
  } else {
    spdlog::info("storage has recovered");
  }
}

}  // namespace fieldmesh::daemon

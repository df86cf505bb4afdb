#include "firmware/image_manager.h"

#include <tuple>

namespace fieldmesh::firmware {
namespace {

/// An image runs for this share of its trial before it confirms itself, so that an early crash
/// leads to a revert.
constexpr int kTrialShareDivisor = 4;
constexpr Duration kConfirmationRetryInterval = 1s;

}  // namespace

ImageManager::ImageManager(UpdateBoard* board, Crypto& crypto, const RootPublicKey& root_key)
    : board_(board) {
  if (board == nullptr) return;
  const ProgramStore& program = program_.emplace(board->get_program_flash(), crypto, root_key);
  const auto manifest = program.load_installed_manifest();
  if (!manifest) return;
  // A confirmation whose sync has failed is readable after a reset, but not after a power loss.
  const bool is_confirmed =
      manifest->serial <= program.read_confirmed_serial() && program.get_flash().sync_writes();
  platform_ = {.flash = &board->get_update_flash(),
               .board = board->get_name(),
               .running_revision = manifest->get_revision(),
               .is_on_trial = !is_confirmed};
  if (platform_.is_on_trial)
    confirm_at_ = Instant{Duration{1s} * manifest->trial_seconds / kTrialShareDivisor};
}

Instant ImageManager::run_timers(ControllerNode& node, Instant now) {
  Updater* updater = node.find_updater();
  if (updater == nullptr || !program_) return kNever;
  if (now >= confirm_at_) {
    if (!updater->has_reached_peer()) std::ignore = program_->record_missing_peer();
    const bool is_confirmed = updater->has_reached_peer() &&
                              program_->confirm_serial(get_serial(platform_.running_revision));
    confirm_at_ = is_confirmed ? kNever : now + kConfirmationRetryInterval;
    if (is_confirmed) {
      board_->stop_trial_timer();
      updater->end_trial();
      return now;
    }
  }
  if (node.is_installation_due() && updater->mark_image(UpdateSlot::Mark::kRequested))
    board_->reset_processor();
  return confirm_at_;
}

}  // namespace fieldmesh::firmware

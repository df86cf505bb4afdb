#include "daemon/installer.h"

#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "host/file.h"
#include "host/signed_update.h"

namespace fieldmesh::daemon {
namespace {

constexpr auto kInstallerPollInterval = 100ms;

void record_installation(Updater& updater, bool is_installed) {
  if (!updater.mark_image(is_installed ? UpdateSlot::Mark::kInstalled : UpdateSlot::Mark::kFailed))
    spdlog::warn("cannot record the installer's result");
}

}  // namespace

Installer::Installer(asio::io_context& io_context, std::filesystem::path program,
                     std::filesystem::path image_path, std::function<void()> on_change)
    : program_(std::move(program)),
      image_path_(std::move(image_path)),
      on_change_(std::move(on_change)),
      timer_(io_context) {}

void Installer::resolve_interrupted_run(Updater& updater) {
  using enum UpdateSlot::Mark;
  const UpdateSlot& slot = updater.get_store().get_slot(UpdateKind::kImage);
  const auto manifest = slot.read_manifest();
  if (!manifest || !slot.has_mark(kRequested) || slot.has_mark(kInstalled) ||
      slot.has_mark(kFailed))
    return;
  record_installation(updater, format_update_name(manifest->version) == FIELDMESH_VERSION);
}

void Installer::start_program(Updater& updater) {
  const UpdateSlot& slot = updater.get_store().get_slot(UpdateKind::kImage);
  const auto manifest = slot.read_manifest();
  if (!updater.mark_image(UpdateSlot::Mark::kRequested) || !manifest) return;
  const std::string version = format_update_name(manifest->version);
  const Result<> result =
      write_image(slot, *manifest).and_then([&] { return spawn_program(version); });
  if (!result) {
    spdlog::error("cannot install version {}: {}", version, result.error().message);
    return record_installation(updater, false);
  }
  spdlog::info("installing version {} with {}", version, program_.native());
  poll_program(updater, manifest->get_revision());
}

Result<> Installer::write_image(const UpdateSlot& slot, const UpdateManifest& manifest) const {
  std::string image;
  for (std::size_t index = 0; index < manifest.get_chunk_count(); ++index) {
    const auto chunk = slot.read_chunk(index);
    if (!chunk) return make_failure("chunk {} of the stored image is corrupt", index);
    const ByteView content = get_content(*chunk);
    image.append(content.begin(), content.end());
  }
  image.resize(manifest.content_bytes);
  return write_file_atomically(image_path_, image, {.mode = kSecretFileMode});
}

Result<> Installer::spawn_program(const std::string& version) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t all_signals;
  sigfillset(&all_signals);
  posix_spawnattr_setsigdefault(&attributes, &all_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGDEF);
  std::array<std::string, 3> words{program_, std::filesystem::absolute(image_path_), version};
  const std::array<char*, 4> arguments{words[0].data(), words[1].data(), words[2].data(), nullptr};
  pid_t process_id = 0;
  errno = posix_spawn(&process_id, arguments[0], &actions, &attributes, arguments.data(), environ);
  Result<> result =
      errno == 0 ? Result<>{} : make_failure("cannot run {}: {}", words[0], describe_errno());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (result) process_id_ = process_id;
  return result;
}

void Installer::poll_program(Updater& updater, Revision revision) {
  timer_.expires_after(kInstallerPollInterval);
  timer_.async_wait([this, &updater, revision](std::error_code error) {
    if (error) return;
    int status = -1;
    if (waitpid(process_id_, &status, WNOHANG) == 0) return poll_program(updater, revision);
    process_id_ = 0;
    if (status == 0) {
      spdlog::info("the installer has succeeded");
    } else if (WIFEXITED(status)) {
      spdlog::error("the installer has exited with status {}", WEXITSTATUS(status));
    } else {
      spdlog::error("signal {} has ended the installer", WTERMSIG(status));
    }
    std::error_code ignored_error;
    std::filesystem::remove(image_path_, ignored_error);
    if (updater.get_store().get_slot(UpdateKind::kImage).get_revision() == revision)
      record_installation(updater, status == 0);
    on_change_();
  });
}

}  // namespace fieldmesh::daemon

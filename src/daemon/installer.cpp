#include "daemon/installer.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstring>
#include <ctime>

#include "host/file.h"
#include "host/signed_update.h"

namespace fieldmesh::daemon {
namespace {

using Mark = UpdateSlot::Mark;
using Outcome = InstallerRecord::Outcome;

constexpr auto kInstallerPollInterval = 100ms;
constexpr auto kInstallerRetryInterval = 10s;
/// An image may itself be what ends each run, as by a reboot.
constexpr int kMaxStoppedRunCount = 3;
/// Includes the runs that have ended with their supervisor, as in a power cut.
constexpr int kMaxInstallerStartCount = 32;
constexpr UpdateName kDaemonVersion = to_update_name(FIELDMESH_VERSION);

/// A shutdown or a lack of memory sends these.
bool is_stop_signal(int number) {
  return number == SIGTERM || number == SIGKILL || number == SIGINT || number == SIGHUP;
}

/// Includes the run of `record`.
std::uint16_t count_stopped_runs(const InstallerRecord& record) {
  const bool is_stopped = record.outcome == Outcome::kSignalled;
  return static_cast<std::uint16_t>(record.earlier_stop_count + (is_stopped ? 1 : 0));
}

std::int64_t get_release_serial() {
  std::tm fields{};
  if (::strptime(FIELDMESH_RELEASE_DATE, "%d %b %Y %T %z", &fields) == nullptr) return 0;
  const auto offset_s = fields.tm_gmtoff;
  return to_update_serial(std::chrono::system_clock::from_time_t(::timegm(&fields) - offset_s));
}

/// Returns nullopt if the run proves nothing about the image with `version`.
std::optional<Mark> judge_run(const InstallerRecord& record, const UpdateName& version) {
  if (record.outcome == Outcome::kSucceeded) return Mark::kInstalled;
  if (record.outcome == Outcome::kExited || record.outcome == Outcome::kTimedOut ||
      (record.outcome == Outcome::kSignalled && !is_stop_signal(record.detail)))
    return Mark::kFailed;
  if (version == kDaemonVersion && version != record.daemon_version) return Mark::kInstalled;
  if (count_stopped_runs(record) >= kMaxStoppedRunCount ||
      record.start_count >= kMaxInstallerStartCount)
    return Mark::kFailed;
  return std::nullopt;
}

void log_outcome(const InstallerRecord& record) {
  switch (record.outcome) {
    case Outcome::kSucceeded:
      return spdlog::info("the installer has succeeded");
    case Outcome::kExited:
      return spdlog::error("the installer has exited with status {}", record.detail);
    case Outcome::kSignalled:
      return spdlog::error("signal {} has ended the installer", record.detail);
    case Outcome::kTimedOut:
      return spdlog::error("the installer has exceeded --installer-timeout, and was killed");
    case Outcome::kNotStarted:
      return spdlog::error("cannot run the installer: {}", std::strerror(record.detail));
    default:
      return spdlog::warn("the installer was interrupted");
  }
}

std::optional<std::string> read_image(const UpdateSlot& slot, const UpdateManifest& manifest) {
  std::string image;
  for (std::size_t index = 0; index < manifest.get_chunk_count(); ++index) {
    const auto chunk = slot.read_chunk(index);
    if (!chunk) return std::nullopt;
    const ByteView content = get_content(*chunk);
    image.append(content.begin(), content.end());
  }
  image.resize(manifest.content_bytes);
  return image;
}

}  // namespace

bool is_older_than_daemon(const UpdateManifest& manifest) {
  const std::string version = format_update_name(manifest.version);
  const bool is_numeric = version.find_first_of("0123456789") == 0;
  return manifest.board == to_update_name("fieldmeshd") && is_numeric &&
         ::strverscmp(version.c_str(), FIELDMESH_VERSION) < 0 &&
         manifest.serial < get_release_serial();
}

Installer::Installer(asio::io_context& io_context, std::filesystem::path image_path,
                     std::function<void()> on_timer)
    : image_path_(std::move(image_path)),
      record_path_(image_path_.native() + ".run"),
      on_timer_(std::move(on_timer)),
      timer_(io_context) {}

void Installer::set_program(std::filesystem::path program, std::chrono::seconds timeout) {
  program_ = std::move(program);
  timeout_ = timeout;
}

void Installer::run_step(Updater& updater, bool is_due) {
  if (is_paused_) return;
  storage_error_.reset();
  if (!is_run_unresolved_ && !is_due) return;
  if (is_installer_running(record_path_)) return pause_steps(kInstallerPollInterval);
  const bool has_run_ended = supervisor_id_ != 0;
  if (has_run_ended) finish_installer_run(std::exchange(supervisor_id_, 0));

  std::optional<InstallerRecord> record = read_installer_record(record_path_);
  if (record && record->revision != updater.get_store().get_slot(UpdateKind::kImage).get_revision())
    record.reset();
  if (!resolve_run(updater, record)) return pause_steps(storage_error_ ? 1s : 0s);
  if (has_run_ended) return pause_steps(kInstallerRetryInterval);
  if (!is_due) return;
  const Result<> result = start_run(updater, record.value_or(InstallerRecord{}));
  if (!result) storage_error_ = result.error().message;
  // The Updater may have new timers.
  pause_steps(result ? 0s : kInstallerRetryInterval);
}

bool Installer::resolve_run(Updater& updater, const std::optional<InstallerRecord>& record) {
  const UpdateSlot& slot = updater.get_store().get_slot(UpdateKind::kImage);
  const auto manifest = slot.read_manifest();
  const bool has_result = slot.has_mark(Mark::kInstalled) || slot.has_mark(Mark::kFailed);
  if (std::exchange(is_run_unresolved_, false)) {
    if (record && !has_result) log_outcome(*record);
    if (record) updater.resume_installation();
    std::error_code ignored_error;
    std::filesystem::remove(image_path_, ignored_error);
  }
  if (!manifest) return true;
  std::optional<Mark> mark;
  if (record) {
    mark = judge_run(*record, manifest->version);
  } else if (slot.has_mark(Mark::kRequested) && !has_result) {
    // A daemon up to 0.4.0 has started that run, and has kept no record.
    mark = judge_run({}, manifest->version);
  }
  if (!mark || (has_result && !slot.has_mark(*mark))) return true;
  if (!updater.mark_image(*mark)) {
    is_run_unresolved_ = true;
    storage_error_ = "cannot record the installer's result in update.bin";
  }
  return false;
}

Result<> Installer::start_run(Updater& updater, const InstallerRecord& previous) {
  const UpdateSlot& slot = updater.get_store().get_slot(UpdateKind::kImage);
  const auto manifest = slot.read_manifest();
  const auto image = manifest ? read_image(slot, *manifest) : std::nullopt;
  if (!manifest || !image) {
    spdlog::warn("the stored image is corrupt, and is fetched again");
    updater.verify_slots();
    return {};
  }
  FIELDMESH_TRY(write_file_atomically(image_path_, *image, {.mode = kSecretFileMode}));
  is_run_unresolved_ = true;
  const std::string version = format_update_name(manifest->version);
  const InstallerRecord record{.revision = manifest->get_revision(),
                               .daemon_version = kDaemonVersion,
                               .start_count = previous.start_count,
                               .earlier_stop_count = count_stopped_runs(previous)};
  FIELDMESH_TRY_ASSIGN(
      supervisor_id_,
      start_installer_run(record_path_, record,
                          {program_, std::filesystem::absolute(image_path_), version}, timeout_));
  spdlog::info("installing version {} with {}", version, program_.native());
  return {};
}

void Installer::pause_steps(Duration duration) {
  is_paused_ = true;
  timer_.expires_after(duration);
  timer_.async_wait([this](std::error_code error) {
    if (error) return;
    is_paused_ = false;
    on_timer_();
  });
}

}  // namespace fieldmesh::daemon

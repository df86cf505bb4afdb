#include "harness/sim/simulated_disk.h"

#include "core/storage/record_log.h"

namespace fieldmesh::harness {
namespace {

constexpr std::uint32_t kMaxCorruptedByteCount = 8;

bool is_order_record(ByteView bytes) {
  const RecordType type{bytes.front()};
  return type == RecordType::kOrderHead || type == RecordType::kOrderChunk;
}

}  // namespace

class SimulatedDisk::MeteredPumpStore final : public MemoryPumpStore {
 public:
  explicit MeteredPumpStore(SimulatedDisk& disk) : disk_(disk) {}

  MemoryPumpStore& get_contents() { return *this; }

  bool commit_batch(const PumpBatch& batch) override {
    disk_.begin_commit();
    return !disk_.is_full_ && MemoryPumpStore::commit_batch(batch);
  }

 private:
  SimulatedDisk& disk_;
};

SimulatedDisk::SimulatedDisk(const Scheduler& scheduler, Cpu& cpu, bool is_pump)
    : scheduler_(scheduler), cpu_(cpu) {
  if (is_pump) pump_store_ = std::make_unique<MeteredPumpStore>(*this);
}

SimulatedDisk::~SimulatedDisk() = default;

void SimulatedDisk::read_bytes(std::size_t address, MutableByteView output) {
  flash_.read_bytes(address, output);
  if (is_metering_reads_) cpu_.charge_computation(get_flash_read_cost(output.size()));
}

bool SimulatedDisk::write_bytes(std::size_t address, ByteView bytes) {
  save_checkpoint();
  const bool is_written = !is_full_ && flash_.write_bytes(address, bytes);
  count_operation();
  cpu_.charge_time(static_cast<int>(bytes.size() / kFlashWordBytes) * cpu_.get_costs().word_write);
  if (is_written) count_written_bytes(bytes);
  has_written_orders_ |= is_order_record(bytes);
  return is_written;
}

EraseProgress SimulatedDisk::step_erase(std::size_t page_index) {
  save_checkpoint();
  const EraseProgress progress = flash_.step_erase(page_index);
  count_operation();
  const CostModel& costs = cpu_.get_costs();
  if (progress == EraseProgress::kComplete) {
    cpu_.charge_time(costs.page_erase - int{kEraseStepCount - 1} * costs.erase_step);
    ++wear_.erase_count;
  } else {
    cpu_.charge_time(costs.erase_step);
  }
  return progress;
}

bool SimulatedDisk::sync_writes() {
  begin_commit();
  return flash_.sync_writes();
}

PumpStore& SimulatedDisk::get_pump_store() { return *pump_store_; }

DiskImage SimulatedDisk::capture_image() const {
  for (const Checkpoint& checkpoint : checkpoints_) {
    if (scheduler_.get_time() < checkpoint.valid_until) return checkpoint.image;
  }
  return copy_contents();
}

void SimulatedDisk::restore_image(DiskImage image, std::uint64_t tear_seed) {
  checkpoints_.clear();
  flash_ = std::move(image.flash);
  flash_.cycle_power(tear_seed);
  if (pump_store_) pump_store_->get_contents() = image.pump_store.value_or(MemoryPumpStore{});
}

void SimulatedDisk::corrupt_flash(radio::Random& random) {
  std::vector<std::uint8_t> contents(kFlashPageCount * kFlashPageBytes);
  flash_.read_bytes(0, contents);
  std::vector<std::size_t> programmed_addresses;
  for (std::size_t address = 0; address < contents.size(); ++address) {
    if (contents[address] != UINT8_MAX) programmed_addresses.push_back(address);
  }
  if (programmed_addresses.empty()) return;
  const auto address_count = static_cast<std::uint32_t>(programmed_addresses.size());
  for (std::uint32_t count = 1 + random.draw_below(kMaxCorruptedByteCount); count > 0; --count) {
    const std::size_t address = programmed_addresses[random.draw_below(address_count)];
    flash_.corrupt_byte(address, static_cast<std::uint8_t>(1 + random.draw_below(UINT8_MAX)));
  }
}

void SimulatedDisk::interrupt_operation(std::uint64_t skipped_count,
                                        std::function<void()> handler) {
  interrupted_operation_ = operation_count_ + skipped_count;
  interrupt_handler_ = std::move(handler);
}

DiskImage SimulatedDisk::copy_contents() const {
  DiskImage image{flash_};
  if (pump_store_) image.pump_store = pump_store_->get_contents();
  return image;
}

void SimulatedDisk::save_checkpoint() {
  std::erase_if(checkpoints_, [this](const Checkpoint& checkpoint) {
    return checkpoint.valid_until <= scheduler_.get_time();
  });
  const ScenarioTime time = cpu_.get_scenario_time();
  if (time > scheduler_.get_horizon()) checkpoints_.push_back({time, copy_contents()});
}

void SimulatedDisk::count_operation() {
  if (operation_count_++ != interrupted_operation_ || !interrupt_handler_) return;
  // Later operations may have the same virtual time, and the interrupt must not see them.
  checkpoints_.push_back({cpu_.get_scenario_time() + 1us, copy_contents()});
  cpu_.defer_effect(std::exchange(interrupt_handler_, nullptr));
}

void SimulatedDisk::begin_commit() {
  cpu_.charge_time(cpu_.get_costs().commit);
  save_checkpoint();
  count_operation();
}

void SimulatedDisk::count_written_bytes(ByteView bytes) {
  wear_.written_byte_count += bytes.size();
  if (RecordType{bytes.front()} == RecordType::kEpochKey) wear_.key_byte_count += bytes.size();
  if (is_order_record(bytes)) wear_.order_byte_count += bytes.size();
}

}  // namespace fieldmesh::harness

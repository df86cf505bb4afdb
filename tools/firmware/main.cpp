// A controller without its drivers: the node, medium access, cryptography and the main loop. A
// board port implements Board, calls run_controller(), and calls the two handlers from the radio's
// interrupts.

#include <mbedtls/memory_buffer_alloc.h>

#include <mutex>
#include <new>

#include "core/controller_node.h"
#include "core/mac/mac.h"
#include "core/mac/receive_queue.h"
#include "crypto/library_crypto.h"

namespace fieldmesh {

class Board : public Observer {
 public:
  virtual Clock& get_clock() = 0;
  virtual Entropy& get_entropy() = 0;
  virtual Flash& get_flash() = 0;
  virtual Phy& get_phy() = 0;
  /// Mask and unmask the radio's interrupts.
  virtual void lock() = 0;
  virtual void unlock() = 0;
  /// Returns at `deadline`, or as soon as an interrupt has run since the last call.
  virtual void sleep_until(Instant deadline) = 0;
  virtual std::optional<Payload> pop_reading() = 0;
  virtual void report_refusal(SendError error) = 0;

 protected:
  ~Board() = default;
};

namespace {

/// libsodium's portable implementations need no sodium_init(), which would need an operating
/// system.
class FirmwareCrypto final : public LibraryCrypto {
 public:
  FirmwareCrypto() {
    mbedtls_memory_buffer_alloc_init(context_buffer_.data(), context_buffer_.size());
  }

 private:
  Bytes<512> context_buffer_{};  // One AES key schedule at a time.
};

/// Connects the node, in the main loop, with medium access, in the radio's interrupts.
class MacRadio final : public Radio, private mac::MacListener {
 public:
  MacRadio(Board& board, const RadioProfile& profile)
      : board_(board), mac_(board.get_phy(), *this, profile) {}

  mac::Mac& get_mac() { return mac_; }

  void configure_listening(const ListenSettings& settings) override {
    const std::lock_guard lock(board_);
    mac_.configure_listening(settings);
  }
  void start_transmit(const TransmitRequest& request) override {
    request_ = request;
    const std::lock_guard lock(board_);
    mac_.start_transmit(request_);
  }
  void cancel_transmit() override {
    const std::lock_guard lock(board_);
    mac_.cancel_transmit();
  }

  std::optional<TransmitResult> pop_result() {
    const std::lock_guard lock(board_);
    return std::exchange(result_, std::nullopt);
  }
  std::optional<QueuedFrame> pop_frame() {
    const std::lock_guard lock(board_);
    if (popped_count_ == queued_count_) return std::nullopt;
    return frames_[popped_count_++ % frames_.size()];
  }

 private:
  bool is_queue_full() const override { return queued_count_ - popped_count_ == frames_.size(); }
  void queue_frame(const ReceivedFrame& frame) override {
    frames_[queued_count_++ % frames_.size()] = {FrameBuffer(frame.bytes), frame.snr_db,
                                                 frame.received_at};
  }
  void queue_result(const TransmitResult& result) override { result_ = result; }

  Board& board_;
  mac::Mac mac_;
  TransmitRequest request_;
  std::optional<TransmitResult> result_;
  std::array<QueuedFrame, kReceiveQueueCapacity> frames_;
  // Both may wrap, because the capacity is a power of two.
  std::size_t queued_count_ = 0;
  std::size_t popped_count_ = 0;
};

/// Constructs the only instance of `Object` in static memory. It is never destroyed.
template <typename Object, typename... Arguments>
Object& create_static(Arguments&... arguments) {
  alignas(Object) static std::array<std::byte, sizeof(Object)> storage;
  return *new (storage.data()) Object(arguments...);
}

MacRadio* interrupt_radio = nullptr;

}  // namespace

void abort_on_crypto_failure(const char* /*description*/) { __builtin_trap(); }

extern "C" void handle_radio_timer(PhyTimer timer) {
  interrupt_radio->get_mac().handle_timer(timer);
}

extern "C" void handle_radio_frame(const ByteView& bytes, const RadioInstant& start_time,
                                   std::uint8_t channel, std::int8_t snr_db) {
  interrupt_radio->get_mac().handle_frame(
      {mac::parse_air_frame(bytes), start_time, channel, snr_db});
}

extern "C" [[noreturn]] void run_controller(Board& board, const Identity& identity,
                                            const MeshSettings& settings) {
  auto& radio = create_static<MacRadio>(board, settings.profile);
  interrupt_radio = &radio;
  const Platform platform{board.get_clock(), board.get_entropy(), create_static<FirmwareCrypto>(),
                          board.get_flash(), radio};
  auto& node = create_static<ControllerNode>(platform, identity, settings, board);
  while (true) {
    const Instant deadline = node.run_timers();
    if (const auto result = radio.pop_result()) {
      node.handle_transmit_result(*result);
    } else if (const auto frame = radio.pop_frame()) {
      node.handle_frame(frame->get_view());
    } else if (const auto reading = board.pop_reading()) {
      const auto id = node.send_message(identity.pump_id, *reading);
      if (!id) board.report_refusal(id.error());
    } else {
      board.sleep_until(deadline);
    }
  }
}

}  // namespace fieldmesh

// The libraries' versions of these functions need the heap or an operating system.
extern "C" void sodium_misuse() { __builtin_trap(); }
extern "C" void abort() { __builtin_trap(); }
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" void __assert_func(const char*, int, const char*, const char*) { __builtin_trap(); }

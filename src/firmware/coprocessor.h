// A radio co-processor: medium access for a node at the other end of a serial line.
#pragma once

#include "core/platform/platform.h"
#include "firmware/mac_radio.h"
#include "firmware/serial_link.h"
#include "radio/remote/radio_server.h"

namespace fieldmesh::firmware {

/// What a co-processor's board implements, besides its RadioDriver.
class CoprocessorBoard {
 public:
  /// The clock of Phy::to_node_time().
  virtual Clock& get_clock() = 0;
  virtual Entropy& get_entropy() = 0;
  virtual SerialPort& get_serial_port() = 0;
  /// Returns at `deadline`, or as soon as an input or an interrupt has occurred since the last
  /// call.
  virtual void sleep_until(Instant deadline) = 0;

 protected:
  ~CoprocessorBoard() = default;
};

class Coprocessor {
 public:
  Coprocessor(CoprocessorBoard& board, MacRadio& radio)
      : board_(board), radio_(radio), link_(board.get_serial_port()) {}

  /// Does the pending work. Returns when to call it again, unless an input or an interrupt occurs.
  Instant run_step();

 private:
  /// Converts between the node's clock and the board's.
  class Session final : public radio::RadioServer {
   public:
    Session(Coprocessor& coprocessor, const radio::NodeMessage& first_message,
            std::uint64_t attachment_id);

    void finish_request(TransmitResult result);

   private:
    Instant get_node_time() const override;
    void step_node_time(Duration step) override { offset_ += step; }
    std::size_t get_frame_count() const override;
    QueuedFrame get_frame(std::size_t index) const override;
    void remove_frame() override;
    void configure_listening(const ListenSettings& settings) override;
    /// Only a simulated thief uses it.
    void set_promiscuous(bool /*is_promiscuous*/) override {}
    void start_transmit(const TransmitRequest& request) override;
    void cancel_transmit() override;

    Coprocessor& coprocessor_;
    /// The node's time minus the board's.
    Duration offset_;
  };

  /// Returns true if a reply is due.
  bool apply_message(const radio::NodeMessage& message, Instant now);
  void end_session();
  void send_reply(Instant now);

  CoprocessorBoard& board_;
  MacRadio& radio_;
  SerialLink link_;
  std::optional<Session> session_;
  /// A request can outlive its session, until the MAC has cancelled it.
  bool has_request_ = false;
  Instant session_end_time_{};
  Instant retransmit_time_{};
};

/// The co-processor's main loop.
extern "C" [[noreturn]] void run_coprocessor(CoprocessorBoard& board, MacRadio& radio);

}  // namespace fieldmesh::firmware

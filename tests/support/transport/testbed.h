// One controller's and one pump's transport in virtual time, with real stores and cryptography.
#pragma once

#include <gmock/gmock.h>

#include <list>
#include <memory>
#include <numeric>
#include <set>

#include "authority/authority.h"
#include "core/controller/controller_transport.h"
#include "core/wire/codec.h"
#include "flash/memory_flash.h"
#include "pump/memory_pump_store.h"
#include "pump/pump_transport.h"
#include "support/auditing_crypto.h"
#include "support/transport/fake_network.h"

namespace fieldmesh::test {

inline constexpr NodeId kPumpId{1};
inline constexpr NodeId kControllerId{2};

/// Identifies a test message. Numbers increase in send order.
using MessageNumber = std::uint32_t;
using MessageNumbers = std::vector<MessageNumber>;

inline MessageNumbers make_numbers(MessageNumber first, MessageNumber end) {
  MessageNumbers numbers(end - first);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

inline bool is_strictly_increasing(const MessageNumbers& numbers) {
  return std::adjacent_find(numbers.begin(), numbers.end(), std::greater_equal{}) == numbers.end();
}

inline Payload make_payload(MessageNumber number) {
  Payload payload;
  while (!payload.full()) Writer(payload).write_u32(number);
  return payload;
}

struct TestEnvironment final : Clock, WallClock, Entropy {
  explicit TestEnvironment(std::uint64_t seed)
      : random(seed), path(*this, seed), authority(*this) {}

  Instant get_time() override { return now; }
  WallTime get_wall_time() override {
    return wall_origin + std::chrono::floor<WallTime::duration>(now.time_since_epoch());
  }
  void fill_random(MutableByteView output) override {
    for (std::uint8_t& byte : output) byte = static_cast<std::uint8_t>(random());
  }

  Instant now{};
  WallTime wall_origin{500'000h};
  std::mt19937_64 random;
  FakePath path;
  AuditingCrypto crypto;
  Authority authority;
};

struct Disk {
  MemoryFlash flash;
  MemoryPumpStore pump_store;
};

/// Runs one node's transport and records what it reports.
template <typename Transport>
class TestNode final : public Clock, private Observer {
 public:
  static constexpr bool kIsPump = std::is_same_v<Transport, PumpTransport>;
  static constexpr NodeId kPeerId = kIsPump ? kControllerId : kPumpId;

  explicit TestNode(TestEnvironment& environment, NodeId id = kIsPump ? kPumpId : kControllerId)
      : identity(environment.authority.issue_identity(environment, id,
                                                      kIsPump ? Role::kPump : Role::kController,
                                                      kIsPump ? kNoNode : kPumpId)),
        environment_(environment),
        network_(environment.path, identity.get_id()) {
    restart_node();
  }

  /// Cuts the power and starts again, from `replacement` if given.
  void restart_node(const std::optional<Disk>& replacement = {}) {
    if (replacement) {
      record_stored_messages();
      recorded_cursor_ = {};
      disk = *replacement;
    }
    transport.reset();
    is_paused = false;
    held_datagrams_.clear();
    disk.flash.cycle_power(environment_.random());
    booted_at_ = environment_.now;
    first_boot_number = next_number_;
    is_valve_open = false;
    revocations.emplace(disk.flash, environment_.crypto, identity.root_key, get_observer());
    if constexpr (kIsPump) {
      environment_.path.boot_tags[identity.get_id()] = BootTag{++boot_count_};
      transport.emplace(make_context(), disk.pump_store, environment_);
    } else {
      transport.emplace(make_context(), disk.flash);
    }
  }

  FakeNetwork& get_network() { return network_; }
  TransportContext make_context() {
    return {*this,        environment_, environment_.crypto, identity,
            *revocations, network_,     get_observer()};
  }

  tl::expected<MessageId, SendError> send_message() {
    const MessageNumber number = next_number_++;
    send_times.push_back(environment_.now);
    const auto id = transport->send_message(kPeerId, make_payload(number));
    failed_write_count += !id && id.error() != SendError::kOutboxFull;
    if (id) {
      EXPECT_TRUE(accepted.emplace(*id, number).second) << "a message id was reused";
    }
    return id;
  }
  void send_messages(std::size_t count) {
    while (count-- > 0) ASSERT_TRUE(send_message());
  }

  void apply_order(const SignedOrder& order) {
    if (revocations->add_order(order.bytes) == OrderOutcome::kApplied) {
      transport->handle_state_change();
    }
  }

  std::vector<InboxMessage> read_messages(MessageKind kind = MessageKind::kApplication) const {
    std::vector<InboxMessage> messages;
    for (auto message = transport->read_inbox({}); message;
         message = transport->read_inbox(message->cursor)) {
      if (message->kind == kind) messages.push_back(*message);
    }
    return messages;
  }
  MessageNumbers read_numbers(MessageKind kind = MessageKind::kApplication) const {
    MessageNumbers numbers;
    for (const InboxMessage& message : read_messages(kind)) {
      numbers.push_back(Reader(message.payload).read_u32());
      EXPECT_TRUE(is_equal_constant_time(message.payload, make_payload(numbers.back())));
    }
    return numbers;
  }

  /// True if any of this node's disks has held the message.
  bool has_stored(MessageNumber number, MessageKind kind) {
    if (!stored_.contains({number, kind})) record_stored_messages();
    return stored_.contains({number, kind});
  }

  void handle_datagram(const Datagram& datagram) {
    if (disk.flash.has_lost_power()) return;
    if (is_paused) {
      held_datagrams_.push_back(datagram);
    } else if (datagram.is_receipt) {
      transport->handle_receipt(datagram.origin, Reader(datagram.bytes).read_array<Receipt>());
    } else {
      transport->handle_segment(datagram.origin, datagram.bytes);
      if (segment_observer) segment_observer();
    }
  }
  /// Returns the next deadline on the environment's clock. Restarts after a scheduled power loss.
  Instant run_timers() {
    if (is_paused) return kNever;
    for (const Datagram& datagram : std::exchange(held_datagrams_, {})) handle_datagram(datagram);
    if (disk.flash.has_lost_power()) restart_node();
    if constexpr (!kIsPump) {
      if (reads_inbox) transport->release_inbox(recorded_cursor_);
    }
    transport->run_timers();
    if (disk.flash.has_lost_power()) return environment_.now;
    const Instant deadline = transport->get_deadline();
    return deadline == kNever ? kNever : booted_at_ + deadline.time_since_epoch();
  }
  Instant get_time() override {
    if (disk.flash.get_counters().written_word_count != word_count_at_stall_)
      environment_.now += std::exchange(stall_duration_, {});
    return Instant{environment_.now - booted_at_};
  }
  /// The next write to the flash takes `duration`, in which no node runs.
  void stall_next_write(Duration duration) {
    word_count_at_stall_ = disk.flash.get_counters().written_word_count;
    stall_duration_ = duration;
  }

  Identity identity;
  Disk disk;
  std::optional<RevocationLog> revocations;
  std::optional<Transport> transport;

  // Kept across restarts.
  std::map<MessageId, MessageNumber> accepted;
  /// On the environment's clock, by MessageNumber.
  std::vector<Instant> send_times;
  std::set<MessageNumber> acknowledged;
  std::set<MessageNumber> unordered;
  std::set<MessageNumber> failed;
  std::size_t failed_write_count = 0;
  /// Called for each acknowledgement.
  std::function<void(NodeId, MessageNumber, MessageKind)> acknowledgement_check;
  /// Called after each segment that the transport has handled.
  std::function<void()> segment_observer;
  /// The number of the first message of this boot.
  MessageNumber first_boot_number = 0;
  bool reads_inbox = true;
  /// No timer runs, and datagrams wait. A restart ends the pause.
  bool is_paused = false;
  bool is_valve_open = false;
  std::size_t valve_open_count = 0;

 private:
  Observer& get_observer() { return *this; }
  void record_stored_messages() {
    while (const auto message = transport->read_inbox(recorded_cursor_)) {
      recorded_cursor_ = message->cursor;
      if (message->kind != MessageKind::kValve)
        stored_.emplace(Reader(message->payload).read_u32(), message->kind);
    }
  }
  void on_message_completed(NodeId destination, MessageId id, MessageState state) override {
    const auto entry = accepted.find(id);
    if (entry == accepted.end()) return;
    if (state == MessageState::kFailed) {
      failed.insert(entry->second);
      return;
    }
    (state == MessageState::kUnordered ? unordered : acknowledged).insert(entry->second);
    acknowledgement_check(
        destination, entry->second,
        state == MessageState::kUnordered ? MessageKind::kUnordered : MessageKind::kApplication);
  }
  void on_valve_changed(bool is_open) override {
    is_valve_open = is_open;
    valve_open_count += is_open;
  }

  TestEnvironment& environment_;
  FakeNetwork network_;
  Instant booted_at_{};
  Duration stall_duration_{};
  std::uint64_t word_count_at_stall_ = 0;
  std::uint16_t boot_count_ = 0;
  /// What has arrived while `is_paused`.
  std::vector<Datagram> held_datagrams_;
  MessageNumber next_number_ = 0;
  std::set<std::pair<MessageNumber, MessageKind>> stored_;
  InboxCursor recorded_cursor_{};
};

/// Fails the test if a message is acknowledged before its destination has stored it.
struct Testbed {
  explicit Testbed(std::uint64_t seed = 1);

  void run_for(Duration duration);
  std::vector<TestNode<PumpTransport>*> list_pumps();
  void deliver_datagram(const Datagram& datagram);
  /// Restarts the controller with `pump_ids` as the standbys in its identity.
  void enable_failover(std::initializer_list<NodeId> pump_ids);
  /// Hands a new order for `id` to both nodes.
  void revoke_node(NodeId id);

  TestEnvironment environment;
  FakePath& path = environment.path;
  TestNode<PumpTransport> pump{environment};
  TestNode<ControllerTransport> controller{environment};
  std::optional<TestNode<PumpTransport>> second_pump;
  std::list<TestNode<PumpTransport>> further_pumps;
};

/// Starts with an open session and an empty history.
struct SessionTest : testing::Test, Testbed {
  SessionTest() {
    run_for(10s);
    path.history.clear();
  }
};

inline bool drop_all(const Datagram& /*datagram*/) { return true; }
inline bool drop_upward(const Datagram& datagram) { return datagram.destination == kPumpId; }
inline bool drop_downward(const Datagram& datagram) { return datagram.origin == kPumpId; }

}  // namespace fieldmesh::test

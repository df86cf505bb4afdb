#include "station/publish_progress.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace fieldmesh::station {
namespace {

constexpr std::chrono::seconds kDelay = PublishProgress::kBrokerWriteDelay;

/// The broker has just acknowledged messages 11 to 20 on connection 1.
struct PublishProgressTest : testing::Test {
  std::pair<int, int> get_cursors() const {
    const PublishPosition& position = progress.get_position();
    return {static_cast<int>(position.cursor), static_cast<int>(position.acknowledged_cursor)};
  }

  void answer_for(std::chrono::seconds duration) {
    for (const auto end = now + duration; now < end; now += 1s)
      progress.record_confirmation(now, now);
    progress.record_confirmation(now, now);
  }

  PublishProgress::Clock::time_point now;
  PublishProgress progress{{{}, InboxCursor{10}, InboxCursor{20}, ConnectionId{1}}};
};

TEST_F(PublishProgressTest, UptimeAccumulatesAcrossShortConnections) {
  for (std::uint64_t id = 2; id <= 6; ++id) {
    EXPECT_EQ(get_cursors().first, 10);
    progress.start_connection(ConnectionId{id}, ConnectionId{id - 1});
    progress.record_acknowledgement(InboxCursor{20 + id});
    answer_for(kDelay / 4 - 1s);
  }
  EXPECT_EQ(get_cursors(), std::pair(22, 26));
}

TEST_F(PublishProgressTest, UptimeAccumulatesAcrossRestartsOfTheStation) {
  const TemporaryDirectory root;
  const PumpDirectory directory(root.get_path());
  for (std::uint64_t id = 2; id <= 7; ++id) {
    EXPECT_EQ(get_cursors().first, 10);
    replace_publish_position(directory, progress.get_position());
    progress = PublishProgress(read_publish_position(directory));
    progress.start_connection(ConnectionId{id}, ConnectionId{id - 1});
    progress.record_acknowledgement(InboxCursor{20 + id});
    answer_for(kDelay / 6);
  }
  EXPECT_EQ(get_cursors(), std::pair(22, 27));
}

TEST_F(PublishProgressTest, CrashOfTheBrokerDiscardsTheSavedUptime) {
  answer_for(kDelay - 10s);
  progress = PublishProgress(progress.get_position());
  progress.start_connection(ConnectionId{2}, std::nullopt);
  answer_for(kDelay);
  EXPECT_EQ(get_cursors(), std::pair(10, 10));
}

TEST_F(PublishProgressTest, MissingOrOlderWillDiscardsTheAcknowledgements) {
  for (const auto will_id : {std::optional<ConnectionId>(), std::optional(ConnectionId{1})}) {
    progress.record_acknowledgement(InboxCursor{20});
    answer_for(kDelay - 1s);
    progress.start_connection(ConnectionId{2}, will_id);
    answer_for(kDelay);
    EXPECT_EQ(get_cursors(), std::pair(10, 10));
  }
}

TEST_F(PublishProgressTest, TimeWithoutAnswersDoesNotCount) {
  answer_for(1s);
  progress.record_confirmation(now, now + 1h);
  for (auto age = 1s; age < 1h; ++age) progress.record_confirmation(now + age, now + 1h);
  now += 2h;
  answer_for(kDelay - 10s);
  EXPECT_EQ(get_cursors().first, 10);
  answer_for(10s);
  EXPECT_EQ(get_cursors().first, 20);
}

TEST_F(PublishProgressTest, RestoreDiscardsTheAcknowledgementsOfReusedCursors) {
  progress.change_boot(client::BootId{2}, InboxCursor{15});
  answer_for(kDelay);
  EXPECT_EQ(get_cursors(), std::pair(15, 15));
}

TEST_F(PublishProgressTest, WillOfAnAbortedAttemptRewindsToTheCheckpoint) {
  progress.record_acknowledgement(InboxCursor{20}, 7);
  progress.start_connection(ConnectionId{3}, ConnectionId{2}, {{}, InboxCursor{30}, 9});
  EXPECT_EQ(progress.get_checkpoint(), (PublishCheckpoint{{}, InboxCursor{20}, 7}));
  progress.start_connection(ConnectionId{5}, ConnectionId{4}, {{}, InboxCursor{15}, 6});
  EXPECT_EQ(progress.get_checkpoint(), (PublishCheckpoint{{}, InboxCursor{15}, 6}));
  answer_for(kDelay);
  EXPECT_EQ(get_cursors(), std::pair(15, 15));
}

TEST_F(PublishProgressTest, CrashRewindsToTheCheckpointOfTheLastSave) {
  answer_for(30min);
  progress.start_connection(ConnectionId{2}, std::nullopt, {{}, InboxCursor{15}, 0});
  EXPECT_EQ(get_cursors(), std::pair(10, 15));
}

TEST_F(PublishProgressTest, CheckpointOfAnotherBootIsIgnored) {
  progress.record_acknowledgement(InboxCursor{20}, 7);
  progress.start_connection(ConnectionId{3}, ConnectionId{2},
                            {client::BootId{2}, InboxCursor{20}, 7});
  EXPECT_EQ(progress.get_checkpoint(), (PublishCheckpoint{{}, InboxCursor{10}, 0}));
}

TEST_F(PublishProgressTest, ChangeSerialLastsForOneBoot) {
  progress.record_acknowledgement(InboxCursor{20}, 7);
  progress.change_boot({}, InboxCursor{20});
  EXPECT_EQ(progress.get_position().acknowledged_change_serial, 7);
  progress.change_boot(client::BootId{2}, InboxCursor{20});
  EXPECT_EQ(progress.get_position().acknowledged_change_serial, 0);
}

}  // namespace
}  // namespace fieldmesh::station

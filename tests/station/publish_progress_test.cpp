#include "station/service/publish_progress.h"

#include <gtest/gtest.h>

namespace fieldmesh::station {
namespace {

/// The broker has just acknowledged messages 11 to 20 on connection 1.
struct PublishProgressTest : testing::Test {
  std::pair<int, int> get_cursors() const {
    const PublishPosition& position = progress.get_position();
    return {static_cast<int>(position.cursor), static_cast<int>(position.acknowledged_cursor)};
  }

  PublishProgress progress{{{}, InboxCursor{10}, InboxCursor{20}, ConnectionId{1}}};
};

TEST_F(PublishProgressTest, UptimeAccumulatesAcrossShortConnections) {
  for (std::uint64_t id = 2; id <= 6; ++id) {
    EXPECT_EQ(get_cursors().first, 10);
    progress.start_connection(ConnectionId{id}, ConnectionId{id - 1});
    progress.record_acknowledgement(InboxCursor{20 + id});
    progress.add_broker_uptime(20s);
  }
  EXPECT_EQ(get_cursors(), std::pair(22, 26));
}

TEST_F(PublishProgressTest, MissingOrOlderWillDiscardsTheAcknowledgements) {
  for (const auto will_id : {std::optional<ConnectionId>(), std::optional(ConnectionId{1})}) {
    progress.record_acknowledgement(InboxCursor{20});
    progress.add_broker_uptime(89s);
    progress.start_connection(ConnectionId{2}, will_id);
    progress.add_broker_uptime(90s);
    EXPECT_EQ(get_cursors(), std::pair(10, 10));
  }
}

TEST_F(PublishProgressTest, RestoreDiscardsTheAcknowledgementsOfReusedCursors) {
  progress.change_boot(client::BootId{2}, InboxCursor{15});
  progress.add_broker_uptime(90s);
  EXPECT_EQ(get_cursors(), std::pair(15, 15));
}

}  // namespace
}  // namespace fieldmesh::station

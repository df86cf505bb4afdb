#include "daemon/event_log.h"

#include <gmock/gmock.h>

#include "client/protocol_json.h"

namespace fieldmesh::daemon {
namespace {

using namespace client;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr BootId kBoot{5};

/// Returns each event's JSON without its boot and time, after a round trip through the codec.
std::vector<std::string> read_events(const EventLog& log, EventPosition position = {}) {
  std::vector<std::string> lines;
  while (const auto event = log.find_next_event(position, Timestamp{})) {
    position = event->position;
    Json json = Json(*event).get<Event>();
    json.erase("boot");
    json.erase("time_us");
    lines.push_back(json.dump());
  }
  return lines;
}

TEST(EventLogTest, ReplaysFromAnyPositionWithOriginalTimes) {
  EventLog log(kBoot);
  EXPECT_THAT(read_events(log), IsEmpty());
  log.append_event(RouteEvent{true}, Timestamp{1s});
  log.append_event(RetireEvent{Epoch{3}}, Timestamp{2s});

  EXPECT_EQ(log.find_next_event({}, Timestamp{9s}).value().time, Timestamp{1s});
  EXPECT_THAT(read_events(log, {kBoot, 1}),
              ElementsAre(R"({"event":"retire","sequence":2,"epoch":3})"));
  EXPECT_THAT(read_events(log, {kBoot, 2}), IsEmpty());
}

TEST(EventLogTest, PositionFromAnotherBootYieldsGapAndAllEvents) {
  EventLog log(kBoot);
  log.append_event(RouteEvent{true}, {});
  EXPECT_THAT(read_events(log, {BootId{4}, 1}),
              ElementsAre(R"({"event":"gap","sequence":0})",
                          R"({"event":"route","sequence":1,"reachable":true})"));
}

TEST(EventLogTest, CompactionKeepsEveryRevocationAndTheLastEpoch) {
  EventLog log(kBoot, /*capacity=*/1);
  log.append_event(RevocationEvent{{NodeId{7}, NodeId{8}}}, {});
  log.append_event(EpochEvent{Epoch{2}}, {});
  log.append_event(RevocationEvent{{NodeId{9}}}, {});
  log.append_event(EpochEvent{Epoch{3}, {0xAB}}, {});
  for (const bool is_reachable : {true, false, true})
    log.append_event(RouteEvent{is_reachable}, {});

  EXPECT_THAT(read_events(log),
              ElementsAre(R"({"event":"gap","sequence":2})",
                          R"({"event":"revocation","sequence":3,"revoked":[7,8,9]})",
                          R"({"event":"epoch","sequence":4,"epoch":3,"key_id":"ab00000000000000"})",
                          R"({"event":"gap","sequence":5})",
                          R"({"event":"route","sequence":6,"reachable":false})",
                          R"({"event":"route","sequence":7,"reachable":true})"));
}

}  // namespace
}  // namespace fieldmesh::daemon

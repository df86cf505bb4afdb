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
  EventReader reader(log, position);
  while (const auto event = reader.read_event(Timestamp{})) {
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
              ElementsAre(R"({"event":"gap","sequence":0})",
                          R"({"event":"revocation","sequence":3,"revoked":[7,8,9]})",
                          R"({"event":"epoch","sequence":4,"epoch":3,"key_id":"ab00000000000000"})",
                          R"({"event":"route","sequence":6,"reachable":false})",
                          R"({"event":"route","sequence":7,"reachable":true})"));
  for (const std::uint64_t sequence : {1, 4})
    EXPECT_EQ(read_events(log, {kBoot, sequence}), read_events(log)) << sequence;
}

TEST(EventLogTest, ReaderThatFallsBehindAgainGetsAnotherGap) {
  EventLog log(kBoot, /*capacity=*/1);
  log.append_event(RevocationEvent{{NodeId{7}}}, {});
  EventReader reader(log, {kBoot, 1});
  for (int round = 0; round < 2; ++round) {
    for (const bool is_reachable : {true, false, true})
      log.append_event(RouteEvent{is_reachable}, {});
    std::vector<std::string> names;
    while (const auto event = reader.read_event({})) names.push_back(Json(*event).at("event"));
    EXPECT_THAT(names, ElementsAre("gap", "revocation", "route", "route"));
  }
}

}  // namespace
}  // namespace fieldmesh::daemon

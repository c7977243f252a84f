// The demo is worth something only if its checks can fail.

#include "replay/checks.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "fixture.h"

namespace hollowmere::lab {
namespace {

// A status that takes e1's only lane in one slot.
void tell(RevisionChecker& checker, const std::string& id, Revision revision, int slot) {
  const std::string line = fmt::format(
      R"({{"id": "{0}", "state": "running", "revision": {1},
           "spec": {{"id": "{0}", "source": "cam", "sink": "cam", "deadline_us": 9000, "bytes": 1, "stages": []}},
           "grants": [{{"release_us": 0, "hops": [{{"node": "e1", "runs": [[{2}, 1, 1]]}}]}}]}})",
      id, revision, slot);
  checker.see(boost::json::parse(line), line);
}

TEST(RevisionChecker, SeesOverbookingThatLastsOneRevision) {
  RevisionChecker checker(two_edge_plant());
  tell(checker, "a", 1, 5);
  tell(checker, "b", 2, 85);  // the same slot, a period later
  tell(checker, "a", 3, 6);
  tell(checker, "b", 4, 5);
  EXPECT_EQ(checker.findings().overbooked, 1);
  EXPECT_EQ(checker.findings().disorders, 0);
}

TEST(RevisionChecker, SeesControllersThatDisagreeOrSkip) {
  RevisionChecker checker(two_edge_plant());
  tell(checker, "a", 1, 5);
  tell(checker, "a", 1, 5);
  EXPECT_EQ(checker.findings().disorders, 0);
  tell(checker, "b", 1, 5);
  EXPECT_EQ(checker.findings().disorders, 1);
  tell(checker, "a", 3, 5);
  EXPECT_EQ(checker.findings().disorders, 2);
}

TEST(BrokenAnswers, NamesWhatWasLostRolledBackOrRevived) {
  const std::vector<Event> events{put("kept"),
                                  put("kept", 999),
                                  put("lost"),
                                  put("rolled back", 200),
                                  {.op = Event::Op::retire, .id = "revived"},
                                  put("revoked silently")};
  Recording recording{two_edge_plant(), events};
  recording.outcomes.resize(events.size(), {.revision = 1});
  recording.outcomes[1] = {.reason = "no_room"};
  const auto chain = [](const char* id, State state = State::running) {
    return std::make_shared<const Chain>(Chain{{spec_of(id), state}, {2}});
  };
  const std::vector ledger{chain("kept"), chain("rolled back"), chain("revived"),
                           chain("revoked silently", State::revoked)};
  EXPECT_THAT(broken_answers(recording, ledger),
              testing::UnorderedElementsAre("lost", "rolled back", "revived", "revoked silently"));
}

}  // namespace
}  // namespace hollowmere::lab

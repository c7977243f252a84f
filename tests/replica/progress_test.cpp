#include "replica/progress.h"

#include <gtest/gtest.h>

#include "replica/tally.h"

namespace hollowmere::replica {
namespace {

using simulation::bytes_of;

// The leader's entries 2 and 3 are of term 2, and 4 is a large one of term 4. The follower's entry 3 is of term 3.
class BranchedFollower : public testing::Test {
 protected:
  BranchedFollower() {
    log.put({2, 2, bytes_of("")});
    log.put({3, 2, bytes_of("")});
    log.put({4, 4, bytes_of(std::string(250, 'x'))});
    progress.pump(log, {}, 4, true, sent);
  }

  const Options options{.members = 3, .chunk_bytes = 100};
  Log log{1, 1};
  Progress progress{options, 3};
  std::vector<Body> sent;
};

TEST_F(BranchedFollower, IsHeardThoughALargeEntryFollowedWhatDidNotFit) {
  progress.on(AppendReject{std::get<Append>(sent.front()).round, 1, 1}, log);
  EXPECT_EQ(progress.next(), 2);
}

TEST_F(BranchedFollower, SendsTheLeaderBackOnceForAllThatWasOnItsWay) {
  progress.on(AppendReject{std::get<Append>(sent.front()).round, 1, 1}, log);
  progress.on(AppendReject{std::get<Append>(sent.back()).round, 3, 3}, log);
  EXPECT_EQ(progress.next(), 2);
}

}  // namespace
}  // namespace hollowmere::replica

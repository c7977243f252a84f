#include "agent/host_post.h"

#include <gtest/gtest.h>

#include "agent/host_checks.h"

namespace hollowmere::agent {
namespace {

// N1570
TEST(HostPost, ShutsOutARevokedHostOnceItHasHadTimeToRenew) {
  Ways ways;
  ways.set_contact({0, "here"});
  ways.set_contact({1, "there"});
  HostPost here(ways);
  HostPost there(ways);
  here.set_routes({{0, 1}});
  there.set_routes({{1, 0}});
  std::vector<dataplane::Datagram> sent;
  there.send({.from = 1, .to = 0}, 0, sent);
  const std::string word = std::exchange(sent, {}).at(0).bytes;
  ASSERT_TRUE(HostPost::is_word(word));
  EXPECT_FALSE(here.open("elsewhere", word));

  ways.set_contact({.node = 1, .address = "there", .is_revoked = true});
  here.follow_contacts();
  EXPECT_TRUE(here.open("there", word));
  for (Micros now = 0; now < 4 * kSecond; now += 10 * kMillisecond) here.poll(now, true);
  EXPECT_FALSE(here.open("there", word));
  here.send({.from = 0, .to = 1}, 0, sent);
  EXPECT_TRUE(sent.empty());
}

// N2160
TEST(HostChecks, ABadAnswerAddsAHostThatIsNoNodeOfThePlant) {
  const Ways ways;
  protocol::Slice slice{.nodes = {{0}, {1, {.hosts = {0}}}, {2, {.hosts = {0}}}}};
  HostChecks checks(ways);
  checks.follow({.epoch = 1, .revision = 7}, slice);
  protocol::HostCheck answer{.epoch = 1, .revision = 6, .hosts = {0}, .devices = {2}, .is_answer = true};
  EXPECT_FALSE(checks.heed(answer, slice)) << "it is about an earlier table";
  answer.revision = 7;
  EXPECT_TRUE(checks.heed(answer, slice));
  EXPECT_FALSE(checks.heed(answer, slice));
  EXPECT_EQ(slice.nodes[1].node.hosts.size(), 1U);
  EXPECT_GT(slice.nodes[2].node.hosts.at(1), 1U << 28);
}

}  // namespace
}  // namespace hollowmere::agent

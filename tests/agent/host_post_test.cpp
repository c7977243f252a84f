#include "agent/host_post.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace hollowmere::agent

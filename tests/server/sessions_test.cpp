#include "server/sessions.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "net/issuer.h"
#include "protocol/management.h"
#include "support/scratch.h"

namespace hollowmere::server {
namespace {

using testing::ElementsAre;

std::string hello(std::vector<std::string> nodes) {
  return encode(protocol::ToController(protocol::Hello{.nodes = std::move(nodes)}));
}

// One agent, whose certificate names sw-1 and edge-1.
class SessionsTest : public testing::Test {
 protected:
  SessionsTest() {
    sessions_.start([](const std::exception& error) { FAIL() << error.what(); });
    agent_ = net::connect(loop_, {"127.0.0.1", listener_.port()}, net::Channel::agent,
                          net::Credentials(issuer_.agent("a", {"sw-1", "edge-1"})), {.connect_us = 60 * kSecond},
                          {.on_frame = [this](std::string_view frame) { answers_.emplace_back(frame); },
                           .on_close = [this](const std::string&) { closed_ = true; }});
  }

  void run_until(const std::function<bool()>& reached) {
    const Micros patience = monotonic_now() + 60 * kSecond;
    while (!reached() && monotonic_now() < patience) loop_.turn(monotonic_now() + kMillisecond);
    ASSERT_TRUE(reached());
  }

  controller::SessionId greet() {
    agent_->send(hello({"edge-1"}));
    run_until([&] { return !frames_.empty(); });
    return session_;
  }

  Scratch scratch_;
  net::Issuer issuer_{scratch_ / "certs", 1};
  net::Loop loop_;
  Cuts cuts_{3};
  controller::SessionId session_ = 0;
  std::vector<std::optional<std::string>> frames_;
  Micros last_beat_us_ = 0;
  Sessions sessions_{2, 1, cuts_, loop_, [this](std::span<const Sessions::Arrival> arrivals) {
                       for (const Sessions::Arrival& arrival : arrivals) {
                         session_ = arrival.session;
                         frames_.push_back(arrival.frame);
                         if (arrival.beat) last_beat_us_ = arrival.beat->local_us;
                       }
                     }};
  net::Listener listener_{loop_, {"127.0.0.1", 0}, net::Credentials(issuer_.controller(0, {})), [this](net::Channel) {
                            return sessions_.route();
                          }};
  net::ConnectionPtr agent_;
  std::vector<std::string> answers_;
  bool closed_ = false;
};

TEST_F(SessionsTest, SendTheLastFramesBeforeClosing) {
  const controller::SessionId session = greet();
  sessions_.send({feed::order::Tell{session, "one"}, feed::order::Tell{session, "two"}, feed::order::Close{session}});
  run_until([&] { return closed_ && frames_.size() == 2; });
  EXPECT_THAT(answers_, ElementsAre("onetwo"));
  EXPECT_THAT(frames_, ElementsAre(hello({"edge-1"}), std::nullopt));
}

TEST_F(SessionsTest, AnswerHeartbeatsAndPassOnTheLatest) {
  greet();
  sessions_.send({protocol::StandingAnswer{.at = host_time(monotonic_now()), .until = host_time(kNever)}});
  for (std::size_t count = 1; count <= 20; ++count) {
    agent_->send(encode(protocol::ToController(protocol::Beat{static_cast<Micros>(count), {}, true})));
    run_until([&] { return answers_.size() == count; });
  }
  run_until([&] { return last_beat_us_ == 20; });
}

TEST_F(SessionsTest, LetAnAgentSpeakOnlyForItsOwnNodes) {
  agent_->send(hello({"sw-1"}) + hello({"sw-1", "edge-2"}));
  run_until([&] { return closed_ && !frames_.empty(); });
  EXPECT_THAT(frames_, ElementsAre(std::nullopt));
  ASSERT_EQ(answers_.size(), 1);
  EXPECT_THAT(std::get<protocol::Rejected>(decode<protocol::ToAgent>(answers_[0])).message,
              testing::HasSubstr("edge-2"));
}

// N1648: each connection can hold a large frame, so their number is bounded too.
TEST_F(SessionsTest, EndTheOldestOfACertificateThatHasTooMany) {
  greet();
  const net::Credentials same(issuer_.agent("a", {"sw-1", "edge-1"}));
  std::vector<net::ConnectionPtr> others;
  std::vector<int> ended;
  for (int number = 0; number < 7; ++number) {
    frames_.clear();
    others.push_back(net::connect(loop_, {"127.0.0.1", listener_.port()}, net::Channel::agent, same,
                                  {.connect_us = 60 * kSecond},
                                  {.on_frame = [](std::string_view) {},
                                   .on_close = [&ended, number](const std::string&) { ended.push_back(number); }}));
    others.back()->send(hello({"sw-1"}));
    run_until([&] { return std::ranges::count(frames_, std::optional(hello({"sw-1"}))) > 0; });
  }
  run_until([&] { return !ended.empty(); });
  EXPECT_THAT(ended, ElementsAre(0));
  for (const net::ConnectionPtr& other : others) other->close();
}

TEST_F(SessionsTest, AreSilentDuringACutAndEndAfterIt) {
  const controller::SessionId session = greet();
  cuts_.obey("cut agents");
  agent_->send(hello({"sw-1"}));
  sessions_.send({feed::order::Tell{session, "lost"}, feed::order::Close{session}});
  const Micros restore_at = monotonic_now() + 300 * kMillisecond;
  run_until([&] { return monotonic_now() >= restore_at; });
  EXPECT_FALSE(closed_);
  EXPECT_EQ(frames_.size(), 1);
  EXPECT_TRUE(answers_.empty());
  cuts_.obey("restore");
  sessions_.cuts_changed();
  run_until([&] { return closed_; });
}

}  // namespace
}  // namespace hollowmere::server

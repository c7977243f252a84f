#include "net/postcard.h"

#include <gmock/gmock.h>

#include "net/connection.h"
#include "net/issuer.h"
#include "net/letterbox.h"
#include "support/scratch.h"

namespace hollowmere::net {
namespace {

using ::testing::ElementsAre;

TEST(PostcardSeals, OpenOnlyWhatTheOtherEndHasSealed) {
  const PostcardSeal dialer("one connection", 1, true);
  const PostcardSeal listener("one connection", 1, false);
  Postcard::Packet sealed{};
  const std::size_t length = dialer.seal({7, 3, false, "a beat"}, sealed);
  const auto opens = [](const PostcardSeal& seal, Postcard::Packet packet, std::size_t bytes) {
    return seal.open(packet, bytes).has_value();
  };
  EXPECT_FALSE(opens(dialer, sealed, length));
  EXPECT_FALSE(opens(PostcardSeal("another", 1, false), sealed, length));
  for (std::size_t place = 0; place < length; ++place) {
    Postcard::Packet altered = sealed;
    altered[place] ^= 1;
    EXPECT_FALSE(opens(listener, altered, length)) << place;
    EXPECT_FALSE(opens(listener, sealed, place)) << place;
  }
  EXPECT_EQ(PostcardSeal::label_in(sealed), listener.label());
  const Postcard opened = listener.open(sealed, length).value();
  EXPECT_EQ(std::tuple(opened.number, opened.frames_before, opened.frame), std::tuple(7, 3, "a beat"));
}

TEST(PostcardTrusts, HoldFromTheFirstReplyUntilTwoTriesHaveHadNone) {
  PostcardTrust trust(0);
  EXPECT_FALSE(trust.holds(0));
  const std::uint64_t first = trust.next(0);
  EXPECT_FALSE(trust.note_reply(first + 1, 100));
  EXPECT_TRUE(trust.note_reply(first, 100));
  EXPECT_FALSE(trust.note_reply(first, 100));
  EXPECT_TRUE(trust.holds(9 * kSecond));
  EXPECT_GT(trust.next(9 * kSecond), first);
  EXPECT_FALSE(trust.is_overdue(9'029 * kMillisecond));
  EXPECT_TRUE(trust.is_overdue(9'031 * kMillisecond));
  EXPECT_TRUE(trust.holds(9'059 * kMillisecond));
  EXPECT_FALSE(trust.holds(9'060 * kMillisecond));
}

TEST(PostcardTrusts, NeverGiveANumberTwice) {
  PostcardTrust trust(kSecond);
  std::uint64_t last = 0;
  for (const Micros now : {kSecond, kSecond, kSecond - 1, 2 * kSecond, Micros{0}}) {
    const std::uint64_t number = trust.next(now);
    EXPECT_GT(number, std::exchange(last, number));
  }
}

TEST(PostcardTrusts, N2765SendNothingTwiceOnAWayThatIsOnlySlow) {
  constexpr Micros kBeat = 100 * kMillisecond;
  PostcardTrust trust(0);
  std::vector<std::uint64_t> numbers;
  for (std::size_t beat = 0; beat < 50; ++beat) {
    const Micros now = static_cast<Micros>(beat) * kBeat;
    if (beat >= 3) {
      EXPECT_TRUE(trust.note_reply(numbers[beat - 3], now));
      EXPECT_TRUE(trust.holds(now + kBeat));
    }
    numbers.push_back(trust.next(now));
    EXPECT_EQ(trust.is_overdue(now + kBeat), beat < 3);
  }
  for (Micros now = 5 * kSecond; now < 7 * kSecond; now += kBeat) trust.note_reply(trust.next(now), now);
  EXPECT_TRUE(trust.is_overdue(7 * kSecond - kBeat + 30 * kMillisecond)) << "the way is quick again";
}

TEST(PostcardTrusts, SeldomTryAWayThatIsClosed) {
  PostcardTrust trust(0);
  int tries = 0;
  for (Micros now = 0; now < 60 * kSecond; now += 100 * kMillisecond)
    tries += trust.is_worth_a_try(now) && trust.next(now) > 0 ? 1 : 0;
  EXPECT_EQ(tries, 8 + 10);
}

// The far end answers each frame with "re", and its postcards come to the second of two letterboxes.
class Postcards : public ::testing::Test {
 protected:
  Postcards() {
    listen();
    near_ = connect(loop_, listener_->address(), Channel::agent, agent_, {.connect_us = 60 * kSecond},
                    {.on_frame = [this](std::string_view frame) { answers_.emplace_back(frame); },
                     .on_close = [this](const std::string&) { is_closed_ = true; }});
  }

  void run_until(const std::function<bool()>& reached) {
    for (const Micros patience = monotonic_now() + 60 * kSecond; !reached(); loop_.turn(0)) {
      ASSERT_LT(monotonic_now(), patience);
      far_loop_.turn(0);
    }
  }

  // That takes two exchanges, and more if the test is stalled. Returns the answer.
  std::string ask_until_by_postcard() {
    for (const Micros patience = monotonic_now() + 60 * kSecond; monotonic_now() < patience;) {
      near_->ask("ask");
      run_until_answers(1);
      std::string answer = std::exchange(answers_, {}).at(0);
      if (std::exchange(heard_, {}) == std::vector<std::string>{"postcard ask"}) return answer;
    }
    ADD_FAILURE() << "no postcard has come";
    return {};
  }

  void run_until_answers(std::size_t count) {
    run_until([&] { return answers_.size() >= count; });
  }

  // The number of a free TCP port may be in use for UDP.
  void listen() {
    for (int tries = 0; tries < 100 && box_->number() == 0; ++tries) {
      listener_.emplace(far_loop_, Address{"127.0.0.1", 0}, controller_, [this](Channel) { return route(); });
      try {
        Letterbox::open_all(std::array{&other_box_, &*box_}, listener_->address());
      } catch (const std::runtime_error&) {
        continue;
      }
    }
  }

  Route route() {
    const auto adopt = [this](const ConnectionPtr& connection) {
      far_ = connection;
      const auto on_frame = [this](std::string_view frame) {
        heard_.push_back("stream " + std::string(frame));
        far_->send("re");
      };
      const auto on_postcard = [this](std::string_view frame) {
        heard_.push_back("postcard " + std::string(frame));
        return reply_;
      };
      return Handlers{.on_frame = on_frame, .on_postcard = on_postcard};
    };
    return {.loop = &far_loop_, .adopt = adopt, .letterbox = &*box_};
  }

  Scratch scratch_;
  Issuer issuer_{scratch_ / "certs", 1};
  Credentials agent_{issuer_.agent("a", {"edge-1"})};
  Credentials controller_{issuer_.controller(0, {})};
  Loop loop_;
  Loop far_loop_;
  Letterbox other_box_{far_loop_};
  std::optional<Letterbox> box_{std::in_place, far_loop_};
  std::optional<Listener> listener_;
  ConnectionPtr near_;
  ConnectionPtr far_;
  bool is_closed_ = false;
  std::string reply_ = "re";
  std::vector<std::string> heard_;
  std::vector<std::string> answers_;
};

TEST_F(Postcards, TakeOverFromTheStream) {
  for (const std::string& reply : {std::string("re"), std::string(Postcard::kLongestFrame + 1, 'x')}) {
    reply_ = reply;
    EXPECT_EQ(ask_until_by_postcard(), reply);
  }
}

TEST_F(Postcards, NeverOvertakeAFrame) {
  ask_until_by_postcard();
  const std::string large(3'000'000, 'x');
  near_->send(large);
  near_->ask("ask");
  run_until_answers(2);
  EXPECT_TRUE(heard_.front() == "stream " + large);

  answers_.clear();
  far_->send(large);
  near_->ask("ask");
  run_until_answers(2);
  EXPECT_TRUE(answers_.front() == large);
}

TEST_F(Postcards, GoOnTheStreamIfTheirReplyIsOverdue) {
  ask_until_by_postcard();
  box_.emplace(far_loop_);  // which is closed
  near_->ask("ask");
  run_until([&] {
    near_->ask_again_if_overdue(monotonic_now());
    return !answers_.empty();
  });
  EXPECT_THAT(heard_, ElementsAre("stream ask"));
}

TEST_F(Postcards, OfARevokedKeyAreNotTaken) {
  ask_until_by_postcard();
  controller_.revoke({far_->identity().key_sha256});
  near_->ask("ask");
  run_until([&] { return is_closed_; });
  EXPECT_THAT(heard_, ElementsAre());
}

}  // namespace
}  // namespace hollowmere::net

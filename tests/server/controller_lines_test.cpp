#include "server/controller_lines.h"

#include <gmock/gmock.h>

#include "net/certificates.h"
#include "support/scratch.h"

namespace hollowmere::server {
namespace {

// One controller, which echoes what it gets.
class Spares : public testing::Test {
 protected:
  net::Credentials certified() {
    const net::Issued authority = net::make_authority(1);
    const net::Issued issued = net::issue(authority, "both", {.controller = true}, {}, 1);
    net::write_private(scratch / net::kSecretFile, "the-cluster's-own-secret");
    net::write_private(scratch / net::kAuthorityFile, authority.certificate);
    net::write_private(scratch / net::kCertificateFile, issued.certificate);
    net::write_private(scratch / net::kKeyFile, issued.key);
    return net::Credentials(scratch / "");
  }

  net::Handlers adopt(const net::ConnectionPtr& connection) {
    accepted.push_back(connection);
    return {.on_frame = [connection = connection.get()](std::string_view frame) { connection->send(frame); }};
  }

  void run_until(const std::function<bool()>& reached, Micros ahead = 0) {
    for (const Micros patience = monotonic_now() + 60 * kSecond; !reached(); loop.turn(0)) {
      ASSERT_LT(monotonic_now(), patience);
      if (ahead > 0) lines.open_spares(monotonic_now() + ahead);
    }
  }

  void await_spare(std::size_t number) {
    run_until([&] { return accepted.size() == number; }, 10 * kSecond);
  }

  void use() {
    lines.take_up(0);
    lines.send(0, "hello");
    const std::size_t before = heard.size();
    run_until([&] { return heard.size() > before; });
  }

  Scratch scratch;
  net::Loop loop;
  net::Credentials credentials = certified();
  std::vector<net::ConnectionPtr> accepted;
  std::vector<std::string> heard;
  net::Listener listener{loop, {"127.0.0.1", 0}, credentials, [this](net::Channel) {
                           return net::Route{&loop, {}, std::bind_front(&Spares::adopt, this)};
                         }};
  std::vector<net::Address> controllers{{"127.0.0.1", listener.port()}};
  ControllerLines lines{loop,
                        controllers,
                        credentials,
                        {[this](std::uint32_t, std::string_view frame) { heard.emplace_back(frame); },
                         [this](std::uint32_t, const std::string&) { heard.emplace_back("closed"); }}};
};

TEST_F(Spares, AnAgentNeedsNoHandshakeWhenItTurnsToAController) {
  await_spare(1);
  use();
  EXPECT_EQ(accepted.size(), 1);
  accepted[0]->close();
  run_until([&] { return heard.size() == 2; });
  EXPECT_THAT(heard, testing::ElementsAre("hello", "closed"));
  lines.hang_up(0);
  use();
  EXPECT_EQ(accepted.size(), 2);
}

TEST_F(Spares, OneThatClosesOrSpeaksUnaskedIsReplacedWithoutAWord) {
  await_spare(1);
  accepted[0]->close();
  await_spare(2);
  accepted[1]->send("unasked");
  await_spare(3);
  use();
  EXPECT_THAT(heard, testing::ElementsAre("hello"));
}

}  // namespace
}  // namespace hollowmere::server

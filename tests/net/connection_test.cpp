#include "net/connection.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <deque>

#include "base/error.h"
#include "net/certificates.h"
#include "net/handshakes.h"
#include "support/scratch.h"

namespace hollowmere::net {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

struct End {
  ConnectionPtr connection;
  bool open = false;
  std::vector<std::string> frames;
  std::optional<std::string> closed;

  Handlers handlers() {
    return {[this] { open = true; }, [this](std::string_view frame) { frames.emplace_back(frame); },
            [this](const std::string& why) { closed = why; }};
  }
};

class Connections : public testing::Test {
 protected:
  Credentials with_secret(const std::string& name, const std::string& secret = "the-cluster's-own-secret") {
    fs::create_directory(scratch_ / name);
    write_private(scratch_ / name / kSecretFile, secret);
    return Credentials(scratch_ / name);
  }

  Credentials with_certificate(const std::string& name, const Identity& identity, const Issued& signer) {
    with_secret(name);
    const Issued issued = issue(signer, name, identity, {}, 1);
    write_private(scratch_ / name / kAuthorityFile, authority_.certificate);
    write_private(scratch_ / name / kCertificateFile, issued.certificate);
    write_private(scratch_ / name / kKeyFile, issued.key);
    return Credentials(scratch_ / name);
  }

  Credentials controller() { return with_certificate("controller", {.controller = true}, authority_); }

  void join(const Credentials& listening, const Credentials& dialing, Channel channel = Channel::agent) {
    listener_.emplace(far_loop_, Address{"127.0.0.1", 0}, listening, [this](Channel) {
      return Route{&far_loop_, far_limits_, [this](const ConnectionPtr& connection) {
                     far_.connection = connection;
                     return far_.handlers();
                   }};
    });
    near_.connection = connect(loop_, {"localhost", listener_->port()}, channel, dialing, limits_, near_.handlers());
    run_until([&] { return (near_.open && far_.open) || near_.closed; });
  }

  void run_until(const std::function<bool()>& reached) {
    const Micros patience = monotonic_now() + 60 * kSecond;
    while (!reached()) {
      ASSERT_LT(monotonic_now(), patience);
      loop_.turn(0);
      far_loop_.turn(0);
    }
  }

  void expect_frames_in_order() {
    std::vector<std::string> sent;
    for (const std::size_t size : {0, 1, 4091, 4092, 4093, 3'000'000, 7, 70'000, 0}) sent.push_back(random_bytes(size));
    for (const std::string& frame : sent) near_.connection->send(frame);
    far_.connection->send("back");
    run_until([&] { return !near_.frames.empty(); });
    near_.connection->finish();
    run_until([&] { return far_.closed.has_value(); });
    EXPECT_TRUE(far_.frames == sent);
    EXPECT_THAT(near_.frames, testing::ElementsAre("back"));
  }

  void expect_refusal(const std::string& cause = {}) {
    EXPECT_THAT(near_.closed, testing::Optional(HasSubstr(cause)));
    EXPECT_FALSE(near_.open);
    EXPECT_EQ(far_.connection, nullptr);
  }

  Scratch scratch_;
  Issued authority_ = make_authority(1);
  Loop loop_;
  Loop far_loop_;
  Limits limits_{.connect_us = 60 * kSecond};
  Limits far_limits_;
  std::optional<Listener> listener_;
  End near_;
  End far_;
};

TEST_F(Connections, CarryFramesWholeAndInOrder) {
  join(with_secret("a"), with_secret("b"));
  expect_frames_in_order();
}

TEST_F(Connections, CarryFramesOverTls) {
  join(controller(), controller(), Channel::replica);
  expect_frames_in_order();
}

TEST_F(Connections, K27AskTheKernelToSendALostPacketAgainSoon) {
  constexpr int kTcpRtoMinUs = 45;
  join(with_secret("a"), with_secret("b"), Channel::replica);
  int ends = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd")) {
    const auto option = [socket = std::stoi(entry.path().filename())](int name) {
      int value = 0;
      socklen_t size = sizeof value;
      return getsockopt(socket, IPPROTO_TCP, name, &value, &size) == 0 ? std::optional(value) : std::nullopt;
    };
    if (option(TCP_KEEPIDLE) != 1) continue;
    ++ends;
    EXPECT_EQ(option(TCP_THIN_LINEAR_TIMEOUTS), 1);
    EXPECT_LE(option(kTcpRtoMinUs).value_or(0), 20 * kMillisecond);
  }
  EXPECT_EQ(ends, 2);
}

TEST_F(Connections, CarryNoFrameOfARevokedKey) {
  const Credentials listening = controller();
  const Credentials agent = with_certificate("agent", {.nodes = {"sw"}}, authority_);
  const std::string key = agent.in_use().back().key_sha256;
  join(listening, agent);
  listening.revoke({key});
  near_.connection->send("too late");
  run_until([&] { return far_.closed && near_.closed; });
  EXPECT_THAT(far_.closed, testing::Optional(HasSubstr("revoked")));
  EXPECT_THAT(far_.frames, testing::IsEmpty());
  near_ = far_ = {};
  join(listening, agent);
  expect_refusal();
}

TEST_F(Connections, TellAnAgentWhichControllersAreRevoked) {
  const Credentials honest = controller();
  const Credentials stolen = with_certificate("stolen", {.controller = true}, authority_);
  const Credentials agent = with_certificate("agent", {.nodes = {"sw"}}, authority_);
  agent.revoke({honest.in_use().front().key_sha256});
  honest.revoke({stolen.in_use().back().key_sha256});
  join(honest, agent);
  expect_frames_in_order();
  EXPECT_EQ(honest.revoked().size(), 1U) << "an agent revokes nothing";
  near_ = far_ = {};
  join(stolen, agent);
  expect_refusal("revoked");
}

TEST_F(Connections, GoOnWithTheOldFilesUnlessTheNewOnesWouldDo) {
  const Credentials agent = with_certificate("agent", {.nodes = {"sw"}}, authority_);
  EXPECT_FALSE(agent.reload());
  const auto refuses = [&](const char* why) {
    EXPECT_THAT([&] { agent.reload(); }, testing::ThrowsMessage<InputError>(HasSubstr(why)));
  };
  with_certificate("agent", {.nodes = {"sw"}}, make_authority(1));
  refuses("does not vouch");
  with_certificate("agent", {.nodes = {"other"}}, authority_);
  refuses("another process's");
  write_private(scratch_ / "agent" / kKeyFile, authority_.key);
  refuses("key.pem");
  join(controller(), agent);
  EXPECT_FALSE(far_.connection->identity().speaks_for("other"));
  fs::remove_all(scratch_ / "agent");
  with_certificate("agent", {.nodes = {"other", "sw"}}, authority_);
  EXPECT_TRUE(agent.reload());
}

TEST_F(Connections, GoOnWithTheOldFilesIfTheNewOnesAreAnotherClusters) {
  const Credentials agent = with_certificate("agent", {.nodes = {"sw"}}, authority_);
  with_certificate("agent", {.nodes = {"sw"}}, authority_);
  with_secret("agent", "another-cluster's-secret");
  EXPECT_THAT([&] { agent.reload(); }, testing::ThrowsMessage<InputError>(HasSubstr("secret")));
  authority_ = make_authority(1);
  with_certificate("agent", {.nodes = {"sw"}}, authority_);
  EXPECT_THAT([&] { agent.reload(); }, testing::ThrowsMessage<InputError>(HasSubstr("none of the authorities")));
}

TEST_F(Connections, CloseRatherThanWaitForAStalledReader) {
  limits_.queue_bytes = 1 << 20;
  join(with_secret("a"), with_secret("b"));
  for (int sent = 0; sent < 10'000 && !near_.closed; ++sent) {
    near_.connection->send(std::string(50'000, 'x'));
    loop_.turn(0);
  }
  EXPECT_THAT(near_.closed, testing::Optional(HasSubstr("too slowly")));
}

TEST_F(Connections, RefuseAFramePastTheLimit) {
  far_limits_.frame_bytes = 100;
  join(with_secret("a"), with_secret("b"));
  near_.connection->send(std::string(100, 'x'));
  near_.connection->send(std::string(101, 'x'));
  run_until([&] { return far_.closed.has_value(); });
  EXPECT_EQ(far_.frames.size(), 1);
  EXPECT_THAT(*far_.closed, HasSubstr("101 bytes"));
}

TEST_F(Connections, CarryAFrameThatIsLongerThanTheirLimitsInParts) {
  limits_.frame_bytes = far_limits_.frame_bytes = 1'000;
  limits_.queue_bytes = 1'500;
  join(with_secret("a"), with_secret("b"));
  for (const std::size_t size : {1'001, 2'000, 300'000}) {
    const std::vector<std::string> sent{"before", random_bytes(size), "", "after"};
    for (const std::string& frame : sent) near_.connection->send(frame);
    run_until([&] { return far_.frames.size() == sent.size() || near_.closed; });
    loop_.turn(0);
    ASSERT_EQ(std::exchange(far_.frames, {}), sent) << size;
  }
}

TEST_F(Connections, RefuseAFrameWhosePartsPassTheLimit) {
  limits_.frame_bytes = 100;
  far_limits_.whole_bytes = 250;
  join(with_secret("a"), with_secret("b"));
  near_.connection->send(std::string(251, 'x'));
  run_until([&] { return far_.closed.has_value(); });
  EXPECT_THAT(*far_.closed, HasSubstr("more than 250 bytes"));
}

TEST_F(Connections, NeedTheSameSecret) {
  join(with_secret("a"), with_secret("b", "another-cluster's-secret"));
  expect_refusal();
}

TEST_F(Connections, NeedACertificateWhereOneIsUsed) {
  join(controller(), with_secret("b"));
  expect_refusal("uses certificates");
}

TEST_F(Connections, NeedTheClustersOwnAuthority) {
  join(controller(), with_certificate("stranger", {.controller = true}, make_authority(1)));
  expect_refusal();
}

TEST_F(Connections, TellWhichNodesAnAgentSpeaksFor) {
  join(controller(), with_certificate("agent", {.nodes = {"sw,1", "kühler 2"}}, authority_));
  ASSERT_TRUE(far_.open);
  const Identity& agent = far_.connection->identity();
  EXPECT_TRUE(agent.speaks_for("kühler 2") && agent.speaks_for("sw,1"));
  EXPECT_FALSE(agent.speaks_for("sw") || agent.controller);
}

// The line has no thread, so it moves only when the test serves it.
class HandshakeLine : public Connections {
 protected:
  HandshakeLine() {
    listener_.emplace(far_loop_, Address{"127.0.0.1", 0}, controller(), [this](Channel) {
      const auto adopt = [this](const ConnectionPtr&) { return far_.handlers(); };
      return Route{&far_loop_, far_limits_, adopt, &line_};
    });
  }

  End& get_in_line(Rank rank) {
    const std::size_t before = line_.waiting();
    End& agent = agents_.emplace_back();
    agent.connection =
        connect(loop_, {"127.0.0.1", listener_->port()}, Channel::agent, agent_, limits_, agent.handlers(), rank);
    agent.connection->send(std::to_string(rank));
    run_until([&] { return line_.waiting() > before; });
    return agent;
  }

  // A handshake has two steps, and the second must go before all that wait.
  void let_one_in() {
    const std::size_t waiting = line_.waiting();
    const std::size_t heard = far_.frames.size();
    ASSERT_TRUE(line_.run_next());
    run_until([&] { return line_.waiting() == waiting; });
    line_.run_next();
    run_until([&] { return far_.frames.size() > heard || line_.waiting() == waiting; });
    ASSERT_GT(far_.frames.size(), heard);
  }

  Credentials agent_ = with_certificate("agent", {.nodes = {"sw-1"}}, authority_);
  std::deque<End> agents_;
  Handshakes line_{0};
};

TEST_F(HandshakeLine, LetsAgentsInByRank) {
  get_in_line(3);
  let_one_in();
  for (const Rank rank : {2, 0, 1, 0}) get_in_line(rank);
  for (int agent = 0; agent < 4; ++agent) let_one_in();
  EXPECT_THAT(far_.frames, testing::ElementsAre("3", "0", "0", "1", "2"));
}

TEST_F(HandshakeLine, HoldsUpNobodyWhoIsInAlready) {
  const End& first = get_in_line(0);
  let_one_in();
  const End& second = get_in_line(0);
  first.connection->send("heartbeat");
  run_until([&] { return far_.frames.size() == 2; });
  EXPECT_EQ(far_.frames.back(), "heartbeat");
  EXPECT_FALSE(second.open);
}

TEST_F(HandshakeLine, BeginsNoHandshakeWithOneWhoIsAboutToGiveUp) {
  far_limits_.handshake_us = kSecond;
  const End& late = get_in_line(0);
  std::this_thread::sleep_for(std::chrono::milliseconds(810));
  line_.run_next();
  run_until([&] { return late.closed || line_.waiting() > 0; });
  EXPECT_EQ(line_.waiting(), 0);
}

TEST_F(HandshakeLine, LetsGoOfOneWhoHasHungUpBeforeItsTurn) {
  far_limits_.handshake_us = 600 * kSecond;
  const auto open_files = [] { return std::distance(fs::directory_iterator("/proc/self/fd"), {}); };
  const End& gone = get_in_line(0);
  const auto before = open_files();
  gone.connection->close();
  run_until([&] { return open_files() == before - 2; });
}

TEST_F(Connections, NeverTakeAnAgentForAPeer) {
  join(controller(), with_certificate("agent", {.nodes = {"sw-1"}}, authority_), Channel::replica);
  expect_refusal();
}

TEST_F(Connections, NeverTakeAnAgentForAController) {
  const Credentials agent = with_certificate("agent", {.nodes = {"sw-1"}}, authority_);
  join(agent, agent);
  expect_refusal();
}

TEST_F(Connections, StayOnLoopbackWithoutCertificates) {
  EXPECT_NO_THROW(with_secret("a").require_safe({"::1", 1}));
  EXPECT_THROW(with_secret("a").require_safe({"0.0.0.0", 1}), InputError);
  EXPECT_THROW(with_secret("a").require_safe({"localhost.example", 1}), InputError);
  EXPECT_NO_THROW(controller().require_safe({"0.0.0.0", 1}));
}

TEST_F(Connections, RefuseASecretThatIsShortOrOpenToAll) {
  EXPECT_THROW(with_secret("short", "hunter2"), InputError);
  with_secret("open");
  fs::permissions(scratch_ / "open" / kSecretFile, fs::perms::others_read, fs::perm_options::add);
  EXPECT_THROW(Credentials(scratch_ / "open"), InputError);
}

}  // namespace
}  // namespace hollowmere::net

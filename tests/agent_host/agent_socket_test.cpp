#include "agent_host/agent_socket.h"

#include <gmock/gmock.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

namespace hollowmere::agent_host {
namespace {

namespace asio = boost::asio;

// Two neighbours on loopback, each of which has sent to the other.
class AgentSockets : public testing::Test {
 protected:
  AgentSockets() {
    send(near_, far_, "hello");
    send(far_, near_, "hello");
    read_until("hello");
  }

  static void send(AgentSocket& from, const AgentSocket& to, std::string bytes) {
    from.send(std::array{agent::Datagram{to.contact(), std::move(bytes)}});
  }

  std::vector<std::string> read_until(std::string_view last) {
    std::vector<std::string> read;
    while (read.empty() || read.back() != last)
      near_.drain(kNever, [&](std::string_view, std::string_view bytes, Micros) { read.emplace_back(bytes); });
    return read;
  }

  net::Loop loop_;
  net::KeyPair near_keys_;
  net::KeyPair far_keys_;
  AgentSocket near_{loop_, {"127.0.0.1", 0}, std::nullopt, {}, near_keys_};
  AgentSocket far_{loop_, {"127.0.0.1", 0}, std::nullopt, {}, far_keys_};
};

TEST_F(AgentSockets, EachDatagramFromNoNeighbourIsCountedOnceAndGoesNoFurther) {
  const std::vector<std::string> junk{"", "\n", std::string(16, '\0') + far_.address(), std::string(9'000, '\xff')};
  const net::Address near = net::parse_address(near_.address(), 0);
  asio::ip::udp::socket stranger(loop_.context(), asio::ip::udp::v4());
  for (const std::string& bytes : junk)
    stranger.send_to(asio::buffer(bytes), {asio::ip::make_address(near.host), near.port});
  while (near_.unopened() < junk.size()) near_.drain(kNever, [](auto, auto, auto) { FAIL(); });
  send(far_, near_, "genuine");
  EXPECT_THAT(read_until("genuine"), testing::ElementsAre("genuine"));
  EXPECT_EQ(near_.unopened(), junk.size());
}

TEST_F(AgentSockets, AFloodIsReadOnlyUntilTheTimeIsUp) {
  constexpr std::size_t kFlood = 100;
  for (std::size_t sent = 1; sent <= kFlood; ++sent) send(far_, near_, std::to_string(sent));
  std::size_t read = 0;
  EXPECT_FALSE(near_.drain(0, [&](auto, auto, auto) { ++read; }));
  EXPECT_EQ(read + read_until(std::to_string(kFlood)).size(), kFlood);
}

TEST_F(AgentSockets, AKeepAlivePassesAFloodThatOutrunsTheReader) {
  const net::Address near = net::parse_address(near_.address(), 0);
  asio::ip::udp::socket stranger(loop_.context(), asio::ip::udp::v4());
  const auto flood = [&, junk = std::string(1'400, 'x')] {
    for (int sent = 0; sent < 8'000; ++sent)
      stranger.send_to(asio::buffer(junk), {asio::ip::make_address(near.host), near.port});
  };
  flood();
  near_.drain(kNever, [](auto, auto, auto) { FAIL(); });
  flood();
  send(far_, near_, std::string(1'300, 'k'));
  int heard = 0;
  EXPECT_TRUE(near_.drain(0, [&](auto, auto, auto) { ++heard; }));
  EXPECT_EQ(heard, 1);
}

}  // namespace
}  // namespace hollowmere::agent_host

// Parcels on hosts that are not set up for them. Each test has a network namespace of its own.

#include "agent_host/payload_socket.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <sched.h>
#include <sys/socket.h>

#include <array>
#include <cstdlib>
#include <optional>
#include <string>

#include "carrier/message.h"
#include "carrier/segments.h"

namespace hollowmere::agent_host {
namespace {

constexpr Micros kPatience = 20 * kSecond;

struct End {
  End() { socket.open(keys, contact); }

  net::Loop loop;
  net::KeyPair keys;
  PayloadSocket socket{loop, {"127.0.0.1", 0}};
  std::string contact = net::Contact{{"127.0.0.1", 1}, socket.port(), keys.public_key()}.text();
};

class Payloads : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "this user may not make network namespaces";
    shell("ip link set lo up");
    near.emplace();
    far.emplace();
    near->socket.set_neighbours({far->contact});
    far->socket.set_neighbours({near->contact});
  }
  void TearDown() override { setns(outside_.get(), CLONE_NEWNET); }

  // NOLINTNEXTLINE(concurrency-mt-unsafe, cert-env33-c)
  static void shell(const char* command) { ASSERT_EQ(std::system(command), 0) << command; }

  void send(int parcels) {
    for (int count = 0; count < parcels; ++count)
      near->socket.send(far->contact, "head", std::as_bytes(std::span(payload)));
  }
  // Returns how many have come whole, once that many have or nothing more can.
  int receive(int parcels) {
    int whole = 0;
    const Micros began = monotonic_now();
    while (whole + static_cast<int>(near->socket.unsent()) < parcels && monotonic_now() < began + kPatience) {
      near->socket.poll(began);  // so that nothing grows stale on a host that stalls
      far->socket.read(
          [&](auto /*from*/, std::string_view bytes, auto /*waited*/) { whole += bytes == "head" + payload; });
    }
    return whole;
  }
  void send_raw(std::string_view datagram) const {
    const sockaddr_in to{AF_INET, htons(far->socket.port()), {htonl(INADDR_LOOPBACK)}};
    const Descriptor from(socket(AF_INET, SOCK_DGRAM, 0));
    sendto(from.get(), datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
  }
  // Returns how many of so many stray datagrams would have woken the reader.
  int flood(int datagrams, const std::string& mark = "") {
    int wakes = 0;
    for (int count = 0; count < datagrams; ++count) {
      send_raw(mark + std::string(count % 3 * 100, 'x'));
      pollfd watched{far->socket.descriptor(), POLLIN};
      wakes += poll(&watched, 1, 0);
      far->socket.read([](auto...) { ADD_FAILURE(); });
    }
    return wakes;
  }

  std::optional<End> near;
  std::optional<End> far;
  const std::string payload = std::string(carrier::kMostParcelPayload, 'p');

 private:
  Descriptor outside_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
};

TEST_F(Payloads, CrossALinkWithASmallerMtu) {
  shell("ip link set lo mtu 1280");
  for (int round = 0; round < 3; ++round) {
    send(1);
    EXPECT_EQ(receive(1), 1);
  }
}

// The kernel refuses that without checksums, as it does on some ports and under IPsec.
TEST_F(Payloads, CrossALinkForWhichTheKernelCutsNoDatagrams) {
  const int on = 1;
  ASSERT_EQ(setsockopt(near->socket.descriptor(), SOL_SOCKET, SO_NO_CHECK, &on, sizeof on), 0);
  send(2);
  EXPECT_EQ(receive(2), 2);
}

TEST_F(Payloads, ThatFindAStockSendBufferFullWaitForRoom) {
  const int stock = 212'992;
  ASSERT_EQ(setsockopt(near->socket.descriptor(), SOL_SOCKET, SO_SNDBUF, &stock, sizeof stock), 0);
  shell("tc qdisc add dev lo root tbf rate 40mbit burst 70kb limit 10mb");
  // So that the test may stall.
  const int most = 64 << 20;
  setsockopt(far->socket.descriptor(), SOL_SOCKET, SO_RCVBUFFORCE, &most, sizeof most);
  send(17);
  EXPECT_EQ(receive(17), 17);
}

TEST_F(Payloads, PassAFloodThatTheReaderDoesNotSee) {
  EXPECT_LT(flood(5'000), 1'000);
  send(1);
  EXPECT_EQ(receive(1), 1);
}

// The kernel cannot tell these from real ones, so they cost time. docs/security.md states that limit.
TEST_F(Payloads, ThatAreForgedWithTheRightMarkAreNeverHandedOn) {
  const std::string mark(reinterpret_cast<const char*>(far->keys.public_key().data()), 4);
  EXPECT_GT(flood(5'000, mark), 1'000);  // so they reach the reader, and flood() fails if it hands one on
  send(1);
  EXPECT_EQ(receive(1), 1);
}

}  // namespace
}  // namespace hollowmere::agent_host

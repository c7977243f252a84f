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

#include "frames/message.h"
#include "support/known.h"
#include "wire/packets.h"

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
      near->socket.send(far->contact, route, "head", std::as_bytes(std::span(payload)));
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
  // What somebody who can read the link sees of the next parcel. It does not reach the reader.
  std::string overhear() {
    send(1);
    std::string datagram(carrier::datagram_bytes(kFramePayload), 0);
    recv(far->socket.descriptor(), datagram.data(), datagram.size(), 0);
    while (recv(far->socket.descriptor(), nullptr, 0, MSG_DONTWAIT) >= 0) continue;
    return datagram;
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
  // Until the reader has noticed, and as many again that it has yet to read.
  void flood_with_copies() {
    const std::string copied = overhear();
    const auto outrun_the_reader = [&] {
      for (int count = 0; count < 8'000; ++count) send_raw(copied);
    };
    outrun_the_reader();
    for (int reads = 0; reads < 1'000; ++reads) far->socket.read([](auto...) { ADD_FAILURE(); });
    outrun_the_reader();
  }

  std::optional<End> near;
  std::optional<End> far;
  net::DatagramRoute route;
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

TEST_F(Payloads, ThatAreForgedWithALinksLabelAreNeverHandedOnAndLetItsOwnPass) {
  EXPECT_LT(flood(5'000, overhear().substr(0, 4)), 1'000);  // and flood() fails if the reader hands one on
  send(1);
  EXPECT_EQ(receive(1), 1);
}

TEST_F(Payloads, OfOtherLinksPassAFloodThatCopiesOneLinksPackets) {
  End other;
  other.socket.set_neighbours({far->contact});
  far->socket.set_neighbours({near->contact, other.contact});
  flood_with_copies();
  other.socket.send(far->contact, {}, "head", {});
  int heard = 0;
  far->socket.read([&](std::string_view from, auto...) { heard += from == other.contact; });
  EXPECT_EQ(heard, 1);
}

TEST_F(Payloads, OfThatLinkItselfPassItToo) {
  flood_with_copies();
  send(1);
  int heard = 0;
  for (const Micros end = monotonic_now() + kSecond; monotonic_now() < end;)
    far->socket.read([&](auto...) { ++heard; });
  send(1);
  EXPECT_EQ(receive(1), 1) << "once the flood is over";
  expected_failure("K5", heard == 1);
}

// The next parcel's number used to be one more, so a single forged packet spoiled it.
TEST_F(Payloads, CannotBeSpoiledByAPacketThatIsSentAhead) {
  std::string forged = overhear();
  for (int guess = 0; guess < 100; ++guess) {
    ++forged[4];
    send_raw(forged);
  }
  send(1);
  EXPECT_EQ(receive(1), 1);
}

TEST_F(Payloads, ThatTheReaderIsTooSlowForAreCountedAsItsOwnLoss) {
  const int small = 100'000;
  ASSERT_EQ(setsockopt(far->socket.descriptor(), SOL_SOCKET, SO_RCVBUF, &small, sizeof small), 0);
  send(10);
  for (int reads = 0; reads < 10; ++reads) far->socket.read([](auto...) {});
  EXPECT_EQ(far->socket.overflows(), 0);  // those that have been read came before the loss
  send(1);
  EXPECT_EQ(receive(1), 1);
  EXPECT_GT(far->socket.overflows(), 0);
}

TEST_F(Payloads, ThatAreMarkedNeverWaitForRoom) {
  const int stock = 212'992;
  ASSERT_EQ(setsockopt(near->socket.descriptor(), SOL_SOCKET, SO_SNDBUF, &stock, sizeof stock), 0);
  shell("tc qdisc add dev lo root tbf rate 1mbit burst 70kb limit 10mb");
  route.dscp = 46;
  send(17);
  EXPECT_GT(near->socket.unsent(), 0);
  EXPECT_EQ(near->socket.next_poll(monotonic_now()), kNever);
}

TEST_F(Payloads, ThatAreReservedShareAWriteAndComeOutOneByOne) {
  route = {.dscp = 46, .is_reserved = true};
  const std::size_t full = carrier::body_bytes(route.mtu) - net::kSealBytes;
  std::vector<std::string> sent;
  for (char letter = '0'; letter <= 'z'; ++letter)
    near->socket.send(far->contact, route, sent.emplace_back(letter == '5' ? 100 : full, letter), {});
  near->socket.flush();
  std::vector<std::string> read;
  for (int reads = 0; reads < 10; ++reads)
    far->socket.read([&](auto /*from*/, std::string_view bytes, auto /*waited*/) { read.emplace_back(bytes); });
  EXPECT_TRUE(read == sent);
}

TEST_F(Payloads, TakeTheAddressesTheMarkAndThePacketSizeOfTheirRoute) {
  shell("for host in 1 2 3; do ip address add 10.9.0.$host dev lo; done");
  const Descriptor tap(socket(AF_INET, SOCK_DGRAM, 0));
  const sockaddr_in far_end{AF_INET, htons(7'000), {htonl(0x0a090002)}};
  const int on = 1;
  ASSERT_EQ(bind(tap.get(), reinterpret_cast<const sockaddr*>(&far_end), sizeof far_end), 0);
  ASSERT_EQ(setsockopt(tap.get(), SOL_IP, IP_RECVTOS, &on, sizeof on), 0);
  const std::string contact = net::Contact{{"10.9.0.3", 1}, 7'000, far->keys.public_key()}.text();
  near->socket.set_neighbours({contact});
  for (const std::uint8_t dscp : {46, 0}) {
    near->socket.send(contact, {0x0a090001, 0x0a090002, 9'000, dscp}, std::string(9'000, 'x'), {});
    sockaddr_in from{};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
    msghdr message{
        .msg_name = &from, .msg_namelen = sizeof from, .msg_control = &control, .msg_controllen = control.size()};
    ASSERT_EQ(recvmsg(tap.get(), &message, MSG_TRUNC | MSG_DONTWAIT), 9'000 - carrier::kIpAndUdpBytes);
    EXPECT_EQ(ntohl(from.sin_addr.s_addr), 0x0a090001);
    EXPECT_EQ(*CMSG_DATA(CMSG_FIRSTHDR(&message)), dscp << 2);
    EXPECT_GT(recv(tap.get(), nullptr, 0, MSG_TRUNC | MSG_DONTWAIT), 0);
  }
}

}  // namespace
}  // namespace hollowmere::agent_host

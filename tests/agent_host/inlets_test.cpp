// Large frames that wire threads take in, over loopback.

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "agent_host/payload_socket.h"
#include "base/codec.h"

namespace hollowmere::agent_host {
namespace {

using attachment::Buffer;

constexpr std::size_t kPictureBytes = 140'001;
constexpr std::size_t kParcelBytes = 50'000;

struct Station {
  net::Loop loop;
  net::KeyPair keys;
  PayloadSocket socket{loop, {"127.0.0.1", 0}};
  std::string contact = net::Contact{{"127.0.0.1", 1}, socket.port(), keys.public_key()}.text();
};

std::string picture(GrantId grant, Micros release_us) {
  std::string bytes(kPictureBytes, 0);
  for (std::size_t at = 0; at < bytes.size(); ++at) bytes[at] = static_cast<char>((at + grant + 7 * release_us) % 251);
  return bytes;
}

// The camera with index N has the grant N + 1.
class WireThreads : public testing::Test {
 protected:
  ~WireThreads() override { server.socket.close(); }

  void set_up(std::size_t count, std::size_t threads = 3) {
    server.socket.open(server.keys, server.contact, threads, [this](const attachment::Program&, std::size_t size) {
      const std::scoped_lock lock(mutex_);
      gatherers_.insert(std::this_thread::get_id());
      return Buffer(size);
    });
    while (cameras.size() < count) {
      Station& camera = cameras.emplace_back();
      camera.socket.open(camera.keys, camera.contact);
      camera.socket.set_neighbours({server.contact});
      contacts.push_back(camera.contact);
    }
    server.socket.set_neighbours(contacts);
  }
  void expect(GrantId grant, std::size_t bytes = kPictureBytes) {
    server.socket.expect({grant, 1, contacts[grant - 1], bytes, attachment::Program{}});
  }
  void send_parcel(GrantId grant, Micros release_us, std::uint32_t offset, std::size_t size = kParcelBytes) {
    const std::string payload = picture(grant, release_us).substr(offset, size);
    std::string head =
        encode(carrier::ParcelHead{{{.grant = grant, .hop = 1, .release_us = release_us}}, kPictureBytes, offset});
    Encoder(head).put(payload.size());
    cameras[grant - 1].socket.send(server.contact, {}, head, std::as_bytes(std::span(payload)));
  }
  void send(GrantId grant, Micros release_us) {
    for (std::uint32_t offset = 0; offset < kPictureBytes; offset += kParcelBytes)
      send_parcel(grant, release_us, offset);
  }
  void send_raw(std::string_view datagram) const {
    const sockaddr_in to{AF_INET, htons(server.socket.port()), {htonl(INADDR_LOOPBACK)}};
    const Descriptor from(socket(AF_INET, SOCK_DGRAM, 0));
    sendto(from.get(), datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
  }
  // Returns the first datagram of a parcel that has yet to be read, while the camera has no inlet.
  std::string overhear(GrantId grant) {
    send_parcel(grant, 0, 0, 100);
    std::string datagram(1'500, 0);
    datagram.resize(recv(server.socket.descriptor(), datagram.data(), datagram.size(), MSG_PEEK));
    return datagram;
  }
  // As the carrier's thread, it takes the wire threads' parcels only when they ring.
  bool read_until(const auto& condition) {
    for (const Micros end = monotonic_now() + 60 * kSecond; !condition();) {
      if (monotonic_now() > end) return false;
      server.socket.read([this](auto...) { ++read_here; });
      pollfd bell{server.socket.inlets_descriptor(), POLLIN};
      if (poll(&bell, 1, 1) == 1) server.socket.read_inlets(true, [this](const auto& one) { take(one); });
    }
    return true;
  }
  bool was_gathered_here() {
    const std::scoped_lock lock(mutex_);
    return gatherers_.contains(std::this_thread::get_id());
  }

  Station server;
  std::deque<Station> cameras;
  std::vector<std::string> contacts;
  std::size_t intact = 0;
  std::map<GrantId, Micros> last_intact;
  std::size_t read_here = 0;  // parcels
  std::size_t gathered = 0;
  std::set<std::size_t> inlets;

 private:
  void take(const carrier::Gathered& one) {
    ++gathered;
    inlets.insert(one.reading.inlet);
    const carrier::Parcel& parcel = one.parcel.value();
    const protocol::Frame& frame = parcel.head.label.frame;
    EXPECT_EQ(*one.from, contacts[frame.grant - 1]);
    if (parcel.head.offset + parcel.payload.size() < kPictureBytes ||
        parcel.message.text() != picture(frame.grant, frame.release_us))
      return;
    ++intact;
    last_intact[frame.grant] = frame.release_us;
  }

  std::mutex mutex_;
  std::set<std::thread::id> gatherers_;
};

TEST_F(WireThreads, PutTogetherThePicturesOfMoreNeighboursThanThereAreInlets) {
  set_up(40);
  for (GrantId grant = 1; grant <= 40; ++grant) expect(grant);
  for (Micros release_us = 1; release_us <= 10; ++release_us) {
    for (GrantId grant = 1; grant <= 40; ++grant) {
      send(grant, release_us);
      // A stock buffer holds one picture, and the last eight share theirs.
      if (grant % 8 != 0) continue;
      ASSERT_TRUE(read_until([&] { return intact == 40 * (release_us - 1) + grant; }));
    }
  }
  EXPECT_EQ(inlets.size(), 32);
  EXPECT_EQ(read_here, 0);
  EXPECT_FALSE(was_gathered_here());
}

TEST_F(WireThreads, LeaveSmallFramesToTheCarriersThread) {
  set_up(2);
  expect(1);
  expect(2, 1'000);
  send_parcel(2, 1, 0, 1'000);
  send(1, 1);
  EXPECT_TRUE(read_until([&] { return intact == 1 && read_here == 1; }));
}

TEST_F(WireThreads, AreNotStartedOnASingleCore) {
  set_up(1, 0);
  expect(1);
  send(1, 1);
  EXPECT_TRUE(read_until([&] { return read_here == 3; }));
  EXPECT_EQ(server.socket.inlets_descriptor(), -1);
}

TEST_F(WireThreads, DoNotOpenAParcelThatTheCarriersThreadHasOpened) {
  set_up(1);
  const std::string copy = overhear(1);
  expect(1);
  ASSERT_TRUE(read_until([&] { return read_here == 1; }));
  send_raw(copy);
  send(1, 1);
  ASSERT_TRUE(read_until([&] { return intact == 1; }));
  EXPECT_EQ(gathered, 3);
  EXPECT_EQ(server.socket.unopened(), 1);
}

TEST_F(WireThreads, HaveAFloodSetAsideAndGoOnForTheOtherNeighbours) {
  set_up(2);
  const std::string forged = overhear(1) + "x";
  expect(1);
  expect(2);
  ASSERT_TRUE(read_until([&] {
    send_raw(forged);
    return server.socket.side_descriptor(kNever) >= 0;
  }));
  send(2, 1);
  EXPECT_TRUE(read_until([&] { return intact == 1; }));
}

TEST_F(WireThreads, GoOnWhileGrantsAndNeighboursComeAndGo) {
  set_up(2);
  expect(1);
  for (std::size_t round = 1; round <= 100; ++round) {
    const auto release_us = static_cast<Micros>(round);
    expect(2);
    send(2, release_us);
    send(1, release_us);
    server.socket.forget(2);
    server.socket.set_neighbours({contacts[0]});
    server.socket.set_neighbours(contacts);
    ASSERT_TRUE(read_until([&] { return last_intact[1] == release_us; }));
  }
  EXPECT_LE(inlets.size(), 2);
}

}  // namespace
}  // namespace hollowmere::agent_host

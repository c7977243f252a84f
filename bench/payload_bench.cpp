// The payload rate for each core over one loopback link: two agents' carriers, and two kinds of bare UDP.
//
// One thread plays both ends and never waits, and its processor time is measured, so the figures leave out waking.
// The carriers run in virtual time, on real sockets. All datagrams fit a 1,500-byte packet.

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <vector>

#include "agent_host/payload_socket.h"
#include "base/check.h"
#include "carrier/carrier.h"
#include "net/datagram_sender.h"
#include "wire/packets.h"

namespace hollowmere::bench {
namespace {

using attachment::Buffer;

constexpr std::size_t kBytesInRound = 1'000'000'000;
constexpr int kRounds = 5;
constexpr std::int32_t kPeriod = 100 * kMillisecond;
constexpr std::int32_t kSlot = 125;
constexpr std::int32_t kSlotBytes = 156'250;  // 10 Gbit/s

Buffer filled(std::size_t size) {
  Buffer buffer(size);
  for (std::size_t i = 0; i < size; ++i) buffer.data()[i] = static_cast<std::byte>(i % 251);
  return buffer;
}

// Each read lands where it belongs in the message, and nothing is checked or sealed.
class Bare {
 public:
  Bare(std::size_t size, bool offloads)
      : piece_(offloads ? kBatch * kDatagram : kDatagram), in_(size), out_(filled(size)) {
    sender_.connect(receiver_.local_endpoint());
    const int on = 1;
    const int segment = kDatagram;
    CHECK(!offloads || (setsockopt(receiver_.native_handle(), SOL_UDP, UDP_GRO, &on, sizeof on) == 0 &&
                        setsockopt(sender_.native_handle(), SOL_UDP, UDP_SEGMENT, &segment, sizeof segment) == 0));
  }
  ~Bare() { CHECK(std::ranges::equal(in_.bytes(), out_.bytes())); }

  void carry_one() {
    for (std::size_t at = 0; at < out_.size(); at += kBatch * kDatagram) {
      const int count = point_at(out_, at);
      CHECK(sendmmsg(sender_.native_handle(), messages_.data(), count, 0) == count);
      CHECK(recvmmsg(receiver_.native_handle(), messages_.data(), point_at(in_, at), 0, nullptr) == count);
    }
  }

 private:
  static constexpr std::size_t kDatagram = carrier::datagram_bytes(kFramePayload);
  static constexpr std::size_t kBatch = carrier::kMostPackets;

  int point_at(const Buffer& buffer, std::size_t at) {
    int count = 0;
    for (const std::size_t end = std::min(buffer.size(), at + kBatch * kDatagram); at < end; at += piece_, ++count) {
      parts_[count] = {buffer.data() + at, std::min(piece_, end - at)};
      messages_[count].msg_hdr = {.msg_iov = &parts_[count], .msg_iovlen = 1};
    }
    return count;
  }

  std::size_t piece_;
  Buffer in_;
  Buffer out_;
  net::Loop loop_;
  boost::asio::ip::udp::socket sender_ = net::bind_datagrams(loop_, {"127.0.0.1", 0});
  boost::asio::ip::udp::socket receiver_ = net::bind_datagrams(loop_, {"127.0.0.1", 0});
  std::array<iovec, kBatch> parts_{};
  std::array<mmsghdr, kBatch> messages_{};
};

// An agent whose only program answers at once, from memory that it keeps.
struct End final : carrier::Host, carrier::Network {
  explicit End(Buffer bytes) : memory(std::move(bytes)) { socket.open(keys, contact); }

  void send(const std::string& to, const net::DatagramRoute& route, std::string_view head,
            std::span<const std::byte> payload) override {
    socket.send(to, route, head, payload);
    has_sent = true;
  }
  Micros flush() override { return 0; }  // nothing is paced here
  Buffer buffer_for(const attachment::Program& /*program*/, std::size_t /*size*/) override { return memory; }
  void call(const attachment::Program& /*program*/, attachment::Turn turn) override {
    answers.done.push_back({.tag = turn.tag, .output = memory});
  }
  void deliver(const attachment::Program& /*sink*/, attachment::Result result) override {
    CHECK(result.cause == attachment::Cause::none);
    ++results;
    answers.taken.push_back({result.tag});
  }

  Buffer memory;
  net::Loop loop;
  net::KeyPair keys;
  agent_host::PayloadSocket socket{loop, {"127.0.0.1", 0}};
  std::string contact = net::Contact{{"127.0.0.1", socket.port()}, socket.port(), keys.public_key()}.text();
  carrier::Carrier core{{}, *this, *this};
  attachment::Events answers;
  std::uint64_t results = 0;
  bool has_sent = false;
};

class Carried {
 public:
  explicit Carried(std::size_t size) : source_(filled(size)), sink_(Buffer(size)) {
    const Spec spec{
        .id = "c", .sink = 1, .deadline_us = kPeriod, .bytes = static_cast<std::int32_t>(size), .period_us = kPeriod};
    const Grant grant{.period_us = kPeriod, .hops = {{link_resource(0, false), {{0, 400, kSlotBytes}}}}};
    const protocol::Install install{{1, 1, std::make_shared<Spec>(spec), std::make_shared<Grant>(grant)}, {0, 1}};
    for (const NodeIndex node : {0, 1}) {
      End& end = node == 0 ? source_ : sink_;
      const std::string& far = (node == 0 ? sink_ : source_).contact;
      const protocol::Slice slice{.timing = {kPeriod, kSlot, kPeriod},
                                  .nodes = {{node, {}}},
                                  .ports = {{node, 0, {.a = 0, .b = 1, .slot_bytes = kSlotBytes}, far}}};
      end.socket.set_neighbours({far});
      for (const auto& order : std::vector<carrier::Order>{carrier::SetClock{.serving = true}, slice, install})
        end.core.obey(order, 0);
    }
    source_.core.obey(carrier::Start{1, kPeriod}, 0);
  }
  ~Carried() { CHECK(std::ranges::equal(source_.memory.bytes(), sink_.memory.bytes())); }

  void carry_one() {
    for (const std::uint64_t before = sink_.results; sink_.results == before;) {
      const Micros now = source_.core.next_step();
      while (source_.core.step(now)) source_.core.on_programs(std::exchange(source_.answers, {}), now);
      if (!std::exchange(source_.has_sent, false)) continue;
      sink_.socket.read(
          [&](std::string_view from, std::string_view bytes, Micros) { sink_.core.on_parcel(from, bytes, now); });
      while (sink_.core.step(now)) sink_.core.on_programs(std::exchange(sink_.answers, {}), now);
      sink_.core.report() = {};
    }
  }

 private:
  End source_;
  End sink_;
};

double thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

template <class Way>
double gigabits_a_second(Way& way, std::size_t size) {
  const std::size_t messages = kBytesInRound / std::max<std::size_t>(size, 20'000);
  const double start = thread_seconds();
  for (std::size_t i = 0; i < messages; ++i) way.carry_one();
  return 8e-9 * static_cast<double>(messages * size) / (thread_seconds() - start);
}

void run() {
  fmt::print("Gbit/s for each core, sender and receiver together: the median and range of {} rounds, in turn.\n",
             kRounds);
  fmt::print("{:>9} {:>22} {:>22} {:>22}\n", "bytes", "sendmmsg and recvmmsg", "with GSO and GRO", "agents");
  for (const std::size_t size : {1'000, 60'000, 4 << 20}) {
    Bare batched(size, false);
    Bare offloaded(size, true);
    Carried carried(size);
    std::array<std::array<double, kRounds>, 3> rates{};
    for (int round = 0; round < kRounds; ++round) {
      rates[0][round] = gigabits_a_second(batched, size);
      rates[1][round] = gigabits_a_second(offloaded, size);
      rates[2][round] = gigabits_a_second(carried, size);
    }
    fmt::print("{:>9}", size);
    for (auto& way : rates) {
      std::ranges::sort(way);
      fmt::print(" {:>22}", fmt::format("{:.1f} ({:.1f} to {:.1f})", way[kRounds / 2], way.front(), way.back()));
    }
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace hollowmere::bench

int main() { hollowmere::bench::run(); }

#include "agent_host/payload_socket.h"

#include <absl/container/flat_hash_map.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <deque>

#include "agent_host/flood_guard.h"
#include "base/check.h"
#include "frames/message.h"
#include "model/timers.h"
#include "net/credentials.h"
#include "net/datagram_sender.h"
#include "wire/packets.h"

namespace hollowmere::agent_host {
namespace {

constexpr std::size_t kBatch = 4;
// Either is about 0.1 ms of work, after which a timer gets its turn.
constexpr std::size_t kMostBatches = 12;
constexpr std::size_t kEnoughBytes = 100'000;
constexpr std::size_t kMostRead = 65'536;
// A stock buffer holds 0.3 ms of a link of 10 Gbit/s.
constexpr Micros kRetryAfter = 100;
// As for a host that does not answer. No frame that is so late is still of use.
constexpr Micros kLongestWait = micros(timers::kMaxLag);

static_assert(carrier::kSealOverheadBytes == net::kSealBytes);
static_assert(kFramePayload - carrier::body_bytes(kFramePayload) + net::kSealBytes + carrier::kUsualParcelHead ==
              kPacketHeaders);
static_assert(carrier::kMostParcelHead + carrier::kMostParcelPayload + net::kSealBytes <= carrier::kMostSealedBytes);

struct alignas(cmsghdr) Control {
  std::array<char, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> bytes;
};

// What the kernel says of one read.
struct Remarks {
  std::size_t datagram_bytes = 0;  // of the datagrams that it has joined
  Micros waited_us = 0;
  std::uint32_t overflows = 0;  // of its socket, until it came
};

Remarks remarks_on(mmsghdr& message) {
  Remarks remarks{message.msg_len};
  for (cmsghdr* one = CMSG_FIRSTHDR(&message.msg_hdr); one != nullptr; one = CMSG_NXTHDR(&message.msg_hdr, one)) {
    if (one->cmsg_level == SOL_UDP) {
      int bytes = 0;
      std::memcpy(&bytes, CMSG_DATA(one), sizeof bytes);
      remarks.datagram_bytes = bytes;
    } else if (one->cmsg_type == SO_RXQ_OVFL) {
      std::memcpy(&remarks.overflows, CMSG_DATA(one), sizeof remarks.overflows);
    } else {
      timespec came{};
      timespec now{};
      std::memcpy(&came, CMSG_DATA(one), sizeof came);
      clock_gettime(CLOCK_REALTIME, &now);
      // The stamp is by the wall clock, which may have stepped. That can only excuse a host's lateness, or fail to.
      const Micros waited_us = (now.tv_sec - came.tv_sec) * kSecond + (now.tv_nsec - came.tv_nsec) / 1'000;
      remarks.waited_us = std::clamp<Micros>(waited_us, 0, kSecond);
    }
  }
  return remarks;
}

}  // namespace

struct PayloadSocket::Neighbour {
  struct Waiting {
    std::string packets;
    net::DatagramRoute route;
    Micros since = 0;
  };

  net::Sealer::Peer* peer = nullptr;
  std::string address;
  std::deque<Waiting> backlog;
  std::size_t backlog_bytes = 0;
};

struct PayloadSocket::Write {
  std::string address;
  net::DatagramRoute route;
  std::string packets;
  std::uint64_t parcels = 0;
};

struct PayloadSocket::Open {
  Open(net::KeyPair& keys, const std::string& contact, int descriptor, const std::string& host)
      : sealer(keys, contact, net::Purpose::payloads),
        sender(loop, descriptor, boost::asio::ip::make_address(host)),
        guard(descriptor) {}

  net::Loop loop;  // never turned: it only owns the sender's sockets
  net::Sealer sealer;
  net::DatagramSender sender;
  FloodGuard guard;
  absl::flat_hash_map<std::string, Neighbour> neighbours;
  std::vector<Write> writes;  // they keep their memory, so only the first few are in use
  std::size_t writes_in_use = 0;
  Micros retry_at = kNever;
  carrier::Reassembly reassembly;
  carrier::Reassembly side_reassembly;  // so that a flood's unfinished parcels push out no others
  std::array<char, carrier::kMostSealedBytes> sealed;
  std::array<char, carrier::kMostCutBytes> cut;
  std::array<std::array<char, kMostRead>, kBatch> packets;
};

PayloadSocket::PayloadSocket(net::Loop& loop, const net::Address& listen) {
  boost::asio::ip::udp::socket socket = net::bind_datagrams(loop, listen);
  host_ = socket.local_endpoint().address().to_string();
  port_ = socket.local_endpoint().port();
  descriptor_ = Descriptor(socket.release());
}

PayloadSocket::~PayloadSocket() = default;

void PayloadSocket::open(net::KeyPair& keys, const std::string& own_contact) {
  open_ = std::make_unique<Open>(keys, own_contact, descriptor(), host_);
  const int on = 1;
  CHECK(setsockopt(descriptor(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) == 0);
  CHECK(setsockopt(descriptor(), SOL_SOCKET, SO_RXQ_OVFL, &on, sizeof on) == 0);
  // Without it, each packet comes by itself.
  setsockopt(descriptor(), SOL_UDP, UDP_GRO, &on, sizeof on);
}

void PayloadSocket::set_neighbours(const std::vector<std::string>& contacts) {
  auto former = std::exchange(open_->neighbours, {});
  for (const std::string& text : contacts) {
    open_->neighbours.insert(former.extract(text));
    const std::optional<net::Contact> contact = net::parse_contact(text);
    if (net::Sealer::Peer* peer = contact ? open_->sealer.meet(text) : nullptr) {
      const net::Address address{contact->address.host, contact->payload_port};
      open_->neighbours.try_emplace(text, Neighbour{peer, address.text()});
      open_->guard.add_neighbour(net::Sealer::label_of(*peer));
    }
  }
  for (const auto& [text, neighbour] : former) {
    open_->guard.remove_neighbour(net::Sealer::label_of(*neighbour.peer));
    open_->sealer.forget(text);
  }
}

void PayloadSocket::send(const std::string& to, const net::DatagramRoute& route, std::string_view head,
                         std::span<const std::byte> payload) {
  Open& open = *open_;
  const auto neighbour = open.neighbours.find(to);
  if (neighbour == open.neighbours.end()) return void(++unsent_);
  Neighbour& far = neighbour->second;
  const std::array parts{head, std::string_view(reinterpret_cast<const char*>(payload.data()), payload.size())};
  const auto sealed = std::span(open.sealed).first(open.sealer.seal(*far.peer, parts, open.sealed));
  const std::string_view packets(open.cut.data(), carrier::cut_into_packets(sealed, route.mtu, open.cut));
  if (route.is_reserved) return gather(far.address, route, packets);
  const Micros now = monotonic_now();
  const bool may_wait = route.dscp == 0;
  if (may_wait) send_backlog(far, now);
  const std::optional<std::size_t> left =
      may_wait && !far.backlog.empty()
          ? packets.size()
          : open.sender.send_cut(far.address, route, packets, carrier::datagram_bytes(route.mtu), now);
  if (left == 0U) return;
  if (!left || !may_wait || far.backlog_bytes + *left > net::kDatagramBufferBytes) return void(++unsent_);
  far.backlog.push_back({std::string(packets.substr(packets.size() - *left)), route, now});
  far.backlog_bytes += *left;
  open.retry_at = std::min(open.retry_at, now + kRetryAfter);
}

void PayloadSocket::gather(const std::string& address, const net::DatagramRoute& route, std::string_view packets) {
  std::vector<Write>& writes = open_->writes;
  std::size_t index = 0;
  while (index < open_->writes_in_use && (writes[index].route != route || writes[index].address != address)) ++index;
  if (index == open_->writes_in_use) {
    writes.resize(std::max(writes.size(), ++open_->writes_in_use));
    writes[index].address = address;
    writes[index].route = route;
  }
  Write& write = writes[index];
  if (write.packets.size() + packets.size() > carrier::kMostCutBytes) finish(write);
  write.packets += packets;
  ++write.parcels;
  if (packets.size() % carrier::datagram_bytes(route.mtu) != 0) finish(write);
}

void PayloadSocket::finish(Write& write) {
  if (write.parcels == 0) return;
  if (open_->sender.send_cut(write.address, write.route, write.packets, carrier::datagram_bytes(write.route.mtu),
                             monotonic_now()) != 0U)
    unsent_ += write.parcels;
  write.packets.clear();
  write.parcels = 0;
}

void PayloadSocket::flush() {
  for (Write& write : std::span(open_->writes).first(std::exchange(open_->writes_in_use, 0))) finish(write);
}

void PayloadSocket::send_backlog(Neighbour& to, Micros now) {
  for (; !to.backlog.empty(); to.backlog.pop_front()) {
    auto& [packets, route, since] = to.backlog.front();
    const std::optional<std::size_t> left =
        now - since > kLongestWait
            ? std::nullopt
            : open_->sender.send_cut(to.address, route, packets, carrier::datagram_bytes(route.mtu), now);
    if (!left) ++unsent_;
    const std::size_t done = packets.size() - left.value_or(0);
    to.backlog_bytes -= done;
    if (!packets.erase(0, done).empty()) return;
  }
}

void PayloadSocket::poll(Micros now) {
  open_->guard.poll(now);
  if (std::exchange(open_->retry_at, kNever) == kNever) return;
  for (auto& [contact, neighbour] : open_->neighbours) {
    send_backlog(neighbour, now);
    if (!neighbour.backlog.empty()) open_->retry_at = now + kRetryAfter;
  }
}

Micros PayloadSocket::next_poll(Micros now) const { return std::min(open_->retry_at, open_->guard.next_poll(now)); }

int PayloadSocket::side_descriptor(Micros now) const { return open_->guard.side_socket(now); }

void PayloadSocket::read(Take take) {
  read_from(descriptor(), take);
  open_->guard.read_aside([&](int socket) { read_from(socket, take); });
  open_->guard.poll(monotonic_now());
}

void PayloadSocket::read_from(int socket, Take take) {
  std::size_t bytes = 0;
  for (std::size_t batch = 0; batch < kMostBatches && bytes < kEnoughBytes; ++batch) {
    if (!read_batch(socket, take, bytes)) return;
  }
}

bool PayloadSocket::read_batch(int socket, Take take, std::size_t& bytes) {
  Open& open = *open_;
  std::array<iovec, kBatch> parts{};
  std::array<Control, kBatch> controls{};
  std::array<mmsghdr, kBatch> messages{};
  for (std::size_t i = 0; i < kBatch; ++i) {
    parts[i] = {open.packets[i].data(), kMostRead};
    messages[i].msg_hdr = {
        .msg_iov = &parts[i], .msg_iovlen = 1, .msg_control = &controls[i], .msg_controllen = sizeof(Control)};
  }
  const int count = recvmmsg(socket, messages.data(), kBatch, MSG_DONTWAIT, nullptr);
  for (int i = 0; i < count; ++i) {
    bytes += messages[i].msg_len;
    const auto [step, waited_us, overflows] = remarks_on(messages[i]);
    if (socket == descriptor()) overflows_ = overflows;
    std::span rest = std::span(open.packets[i]).first(messages[i].msg_len);
    do {
      const std::span datagram = rest.first(std::min(rest.size(), step));
      rest = rest.subspan(datagram.size());
      take_datagram(socket, datagram, waited_us, take);
    } while (!rest.empty());
  }
  return count == static_cast<int>(kBatch);
}

void PayloadSocket::take_datagram(int socket, std::span<char> datagram, Micros waited_us, Take take) {
  const FloodGuard::Label label = FloodGuard::label_of(datagram);
  const auto [parcel, continues_a_parcel] =
      (socket == descriptor() ? open_->reassembly : open_->side_reassembly).add(datagram);
  if (!continues_a_parcel) open_->guard.note_message(label);
  if (parcel.empty()) return;
  const auto opened = open_->sealer.open(parcel);
  if (!opened) return void(++unopened_);
  open_->guard.vouch(FloodGuard::label_of(parcel), opened->newly_sent);
  take(opened->from, {opened->bytes.data(), opened->bytes.size()}, waited_us);
}

}  // namespace hollowmere::agent_host

#include "agent_host/payload_socket.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <deque>

#include "agent_host/flood_guard.h"
#include "agent_host/inlets.h"
#include "agent_host/parcel_reader.h"
#include "frames/message.h"
#include "model/timers.h"
#include "net/credentials.h"
#include "net/datagram_sender.h"
#include "wire/packets.h"

namespace hollowmere::agent_host {
namespace {

// A stock buffer holds 0.3 ms of a link of 10 Gbit/s.
constexpr Micros kRetryAfter = 100;
// As for a host that does not answer. No frame that is so late is still of use.
constexpr Micros kLongestWait = micros(timers::kMaxLag);

static_assert(carrier::kSealOverheadBytes == net::kSealBytes);
static_assert(kFramePayload - carrier::body_bytes(kFramePayload) + net::kSealBytes + carrier::kUsualParcelHead ==
              kPacketHeaders);
static_assert(carrier::kMostParcelHead + carrier::kMostParcelPayload + net::kSealBytes <= carrier::kMostSealedBytes);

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
  std::vector<char> packets = std::vector<char>(carrier::kMostCutBytes);
  std::size_t bytes = 0;  // of those that are in use
  std::uint64_t parcels = 0;
};

struct PayloadSocket::Open {
  Open(net::KeyPair& keys, const std::string& contact, int descriptor, const std::string& host,
       std::size_t wire_threads, carrier::Gatherer::BufferFor buffer_for)
      : sealer(keys, contact, net::Purpose::payloads),
        sender(loop, descriptor, boost::asio::ip::make_address(host)),
        guard(descriptor),
        inlets(sealer, guard, wire_threads, std::move(buffer_for)),
        main{descriptor} {}

  net::Loop loop;  // never turned: it only owns the sender's sockets
  net::Sealer sealer;
  net::DatagramSender sender;
  FloodGuard guard;
  Inlets inlets;
  Inlets::Haul haul;
  absl::flat_hash_map<std::string, Neighbour> neighbours;
  std::vector<Write> writes;  // they keep their memory, so only the first few are in use
  std::size_t writes_in_use = 0;
  Micros retry_at = kNever;
  ParcelReader reader{sealer};
  ParcelReader::Socket main;
  ParcelReader::Socket side;  // a flood's unfinished parcels push out no others
  std::array<char, carrier::kMostSealedBytes> sealed;
  std::array<char, carrier::kMostCutBytes> cut;
};

PayloadSocket::PayloadSocket(net::Loop& loop, const net::Address& listen) {
  boost::asio::ip::udp::socket socket = net::bind_datagrams(loop, listen);
  host_ = socket.local_endpoint().address().to_string();
  port_ = socket.local_endpoint().port();
  descriptor_ = Descriptor(socket.release());
}

PayloadSocket::~PayloadSocket() = default;

void PayloadSocket::open(net::KeyPair& keys, const std::string& own_contact, std::size_t wire_threads,
                         carrier::Gatherer::BufferFor buffer_for) {
  open_ = std::make_unique<Open>(keys, own_contact, descriptor(), host_, wire_threads, std::move(buffer_for));
  ParcelReader::set_up(descriptor());
}

void PayloadSocket::close() { open_.reset(); }

void PayloadSocket::expect(const carrier::Landing& landing) {
  if (const auto from = open_->neighbours.find(landing.from); from != open_->neighbours.end())
    open_->inlets.expect(net::Sealer::label_of(*from->second.peer), landing);
}

void PayloadSocket::forget(GrantId grant) { open_->inlets.forget(grant); }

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
    open_->inlets.remove_neighbour(net::Sealer::label_of(*neighbour.peer));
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
  if (route.is_reserved) return gather(far.address, route, sealed);
  const std::string_view packets(open.cut.data(), carrier::cut_into_packets(sealed, route.mtu, open.cut));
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

void PayloadSocket::gather(const std::string& address, const net::DatagramRoute& route, std::span<const char> sealed) {
  std::vector<Write>& writes = open_->writes;
  std::size_t index = 0;
  while (index < open_->writes_in_use && (writes[index].route != route || writes[index].address != address)) ++index;
  if (index == open_->writes_in_use) {
    writes.resize(std::max(writes.size(), ++open_->writes_in_use));
    writes[index].address = address;
    writes[index].route = route;
  }
  Write& write = writes[index];
  if (write.bytes + carrier::cut_bytes(sealed.size(), route.mtu) > write.packets.size()) finish(write);
  write.bytes += carrier::cut_into_packets(sealed, route.mtu, std::span(write.packets).subspan(write.bytes));
  ++write.parcels;
  if (write.bytes % carrier::datagram_bytes(route.mtu) != 0) finish(write);
}

void PayloadSocket::finish(Write& write) {
  if (write.parcels == 0) return;
  if (open_->sender.send_cut(write.address, write.route, {write.packets.data(), write.bytes},
                             carrier::datagram_bytes(write.route.mtu), monotonic_now()) != 0U)
    unsent_ += write.parcels;
  write.bytes = 0;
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
  Open& open = *open_;
  FloodGuard::Tally tally;
  const auto hand_over = [&](const net::Sealer::Opened& opened, Micros waited_us) {
    take(*opened.from, {opened.bytes.data(), opened.bytes.size()}, waited_us);
  };
  open.reader.read(open.main, tally, hand_over);
  open.guard.read_aside([&](int socket) {
    open.side.descriptor = socket;
    open.reader.read(open.side, tally, hand_over);
  });
  count(tally);
}

int PayloadSocket::inlets_descriptor() const { return open_->inlets.descriptor(); }

void PayloadSocket::read_inlets(bool has_rung, absl::FunctionRef<void(const carrier::Gathered&)> take) {
  Inlets::Haul& haul = open_->haul;
  open_->inlets.take(has_rung, haul);
  if (haul.since == kNever) return;
  for (const carrier::Gathered& parcel : haul.parcels) take(parcel);
  inlet_overflows_ += haul.overflows;
  count(haul.tally);
  haul.clear();
}

void PayloadSocket::count(const FloodGuard::Tally& tally) {
  unopened_ += tally.unopened;
  open_->guard.count(tally);
  open_->guard.poll(monotonic_now());
}

std::uint32_t PayloadSocket::overflows() const { return open_->main.overflows; }

}  // namespace hollowmere::agent_host

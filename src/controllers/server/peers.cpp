#include "server/peers.h"

#include <algorithm>

#include "base/codec.h"
#include "base/error.h"
#include "base/log.h"

namespace hollowmere::server {
namespace {

constexpr Micros kFirstPause = 10 * kMillisecond;
constexpr Micros kLongestPause = 250 * kMillisecond;
// After a cut, TCP backs off for seconds. A new connection is quicker than waiting for that.
constexpr net::Limits kLimits{.connect_us = 250 * kMillisecond, .unconfirmed_us = kSecond};

// The first frame of a connection.
struct Introduction {
  replica::Member from = 0;
  replica::Member to = 0;
  std::size_t members = 0;
  std::vector<std::string> list;
  TAGS(from = 1, to = 2, members = 3, list = 4);
};

}  // namespace

Peers::Peers(net::Loop& loop, net::Channel channel, const Membership& membership, const Cuts& cuts,
             OnMessage on_message)
    : loop_(loop),
      channel_(channel),
      membership_(membership),
      cuts_(cuts),
      on_message_(std::move(on_message)),
      links_(membership.addresses.size()) {}

void Peers::send(replica::Member to, std::string_view message) {
  if (links_.at(to).open && !cuts_.to(to)) links_[to].connection->send(message);
}

Micros Peers::redial(Micros now) {
  Micros next = kNever;
  for (replica::Member peer = 0; peer < links_.size(); ++peer) {
    const Link& link = links_[peer];
    if (peer == membership_.self || link.connection) continue;
    if (now >= link.dialed_at + link.pause) {
      dial(peer, now);
    } else {
      next = std::min(next, link.dialed_at + link.pause);
    }
  }
  return next;
}

void Peers::dial(replica::Member peer, Micros now) {
  Link& link = links_[peer];
  link.dialed_at = now;
  link.pause = std::clamp(link.pause * 2, kFirstPause, kLongestPause);
  const auto on_open = [this, &link, peer] {
    link.open = true;
    Introduction introduction{membership_.self, peer, links_.size()};
    for (const net::Address& address : membership_.addresses) introduction.list.push_back(address.text());
    link.connection->send(encode(introduction));
    if (channel_ == net::Channel::replica) log(Level::info, "peer_connected", {{"peer", peer}});
  };
  link.borrowed = link.borrowed || link.last_failure.empty() ? std::nullopt : vouched_address(peer);  // by turns
  link.connection = net::connect(
      loop_, link.borrowed.value_or(membership_.addresses[peer]), channel_, membership_.credentials, kLimits,
      {.on_open = on_open, .on_close = [this, peer](const std::string& why) { on_closed(peer, why); }});
}

void Peers::on_closed(replica::Member peer, const std::string& why) {
  Link& link = links_[peer];
  if (link.open) link.pause = kFirstPause;
  if (channel_ == net::Channel::replica && (link.open || (!link.borrowed && why != link.last_failure))) {
    log(Level::warning, "peer_unreachable",
        {{"peer", peer}, {"address", link.borrowed.value_or(membership_.addresses[peer]).text()}, {"cause", why}});
  }
  if (!link.borrowed) link.last_failure = why;
  link.open = false;
  link.connection = nullptr;
}

net::Route Peers::route() {
  return {&loop_, kLimits, [this](const net::ConnectionPtr&) {
            return net::Handlers{.on_frame = [this, first = true,
                                              from = std::optional<replica::Member>()](std::string_view frame) mutable {
              if (std::exchange(first, false)) {
                from = introduced(frame);
              } else if (from && !cuts_.from(*from)) {
                on_message_(*from, frame);
              }
            }};
          }};
}

// A peer with another list of members could count another majority, so it is not heard at all.
std::optional<replica::Member> Peers::introduced(std::string_view frame) {
  Introduction peer;
  try {
    peer = decode<Introduction>(frame);
  } catch (const DecodeError&) {
    return std::nullopt;
  }
  if (peer.members == links_.size() && peer.to == membership_.self && peer.from < peer.members &&
      peer.from != peer.to) {
    links_[peer.from].pause = kFirstPause;  // it is back, so do not keep it waiting
    if (peer.list.size() != links_.size()) peer.list.clear();
    links_[peer.from].list = std::move(peer.list);
    hang_up_on_unvouched();
    return peer.from;
  }
  if (channel_ == net::Channel::replica) {
    log(Level::error, "peer_misconfigured",
        {{"cause", "every controller needs the same --controllers, and an --index of its own"},
         {"its_index", peer.from},
         {"takes_us_for", peer.to},
         {"its_members", peer.members}});
  }
  return std::nullopt;
}

std::optional<net::Address> Peers::vouched_address(replica::Member peer) const try {
  if (links_[peer].list.empty()) return std::nullopt;
  const std::string& claimed = links_[peer].list[peer];
  const auto agrees = [&](const Link& link) { return !link.list.empty() && link.list[peer] == claimed; };
  if (claimed == membership_.addresses[peer].text() || std::ranges::count_if(links_, agrees) < 2) return std::nullopt;
  net::Address address = net::parse_address(claimed, 0);
  membership_.credentials.require_safe(address);
  return address;
} catch (const InputError&) {
  return std::nullopt;
}

void Peers::hang_up_on_unvouched() {
  for (replica::Member peer = 0; peer < links_.size(); ++peer) {
    const Link& link = links_[peer];
    if (!link.connection || !link.borrowed || link.borrowed == vouched_address(peer)) continue;
    link.connection->close();
    on_closed(peer, "no other controller lists this address any more");
  }
}

}  // namespace hollowmere::server

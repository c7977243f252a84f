#include "agent/host_post.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"

namespace hollowmere::agent {
namespace {

// No stream's datagram begins like this, since their numbers count from 1.
const std::string& header_of_words() {
  static const std::string kHeader = encode(protocol::Header{protocol::kVersion});
  return kHeader;
}

}  // namespace

bool HostPost::is_word(std::string_view datagram) { return datagram.starts_with(header_of_words()); }

void HostPost::set_routes(std::vector<protocol::HostRoute> routes) {
  routes_ = std::move(routes);
  follow_contacts();
}

// A host whose certificate is revoked is shut out like a neighbour, and then falls silent.
void HostPost::follow_contacts() {
  protocol::Slice slice;
  for (const protocol::HostRoute& route : routes_) {
    const protocol::Contact far = ways_.contact_of(route.far);
    slice.ports.push_back({.node = route.far,
                           .link = {.id = std::to_string(route.far)},
                           .far_address = far.address,
                           .is_inherited = far.is_inherited,
                           .is_revoked = far.is_revoked});
  }
  take_addresses(shut_out_.take(slice));
}

void HostPost::poll(Micros now, bool is_served) {
  if (const protocol::Slice* slice = shut_out_.poll(now, is_served)) take_addresses(*slice);
}

void HostPost::take_addresses(const protocol::Slice& slice) {
  addresses_.clear();
  for (const protocol::Slice::Port& port : slice.ports) {
    if (!port.far_address.empty()) addresses_[port.node] = port.far_address;
  }
}

// A word without news is as small as a keep-alive, and takes that class, so that no flood silences a host.
void HostPost::send(const protocol::HostWord& word, std::uint8_t keep_alive_dscp,
                    std::vector<dataplane::Datagram>& out) const {
  const auto address = addresses_.find(word.to);
  if (address == addresses_.end()) return;
  const std::string bytes = header_of_words() + encode(word);
  for (const protocol::HostRoute& route : routes_) {
    if (route.own == word.from && route.far == word.to)
      out.push_back({address->second, bytes, {0, route.own_ip, route.far_ip, keep_alive_dscp}, word.news.empty()});
  }
}

std::optional<protocol::HostWord> HostPost::open(std::string_view from, std::string_view datagram) const try {
  auto word = Decoder(datagram.substr(header_of_words().size())).get<protocol::HostWord>();
  const auto address = addresses_.find(word.from);
  return address != addresses_.end() && address->second == from ? std::optional(std::move(word)) : std::nullopt;
} catch (const DecodeError&) {
  return std::nullopt;
}

}  // namespace hollowmere::agent

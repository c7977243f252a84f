#include "agent/ways.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <algorithm>

#include "base/codec.h"
#include "model/timers.h"

namespace hollowmere::agent {
namespace {

// The frames of a removed grant have arrived by then.
constexpr Micros kKeepUnused = 2 * micros(timers::kPromise);

void check(const protocol::WayView& way) {
  if ((way.name & protocol::kWayBit) == 0 || way.a == way.b || way.ids.size() != way.parts.size() || way.delay_us < 0)
    throw DecodeError("a way is not consistent");
}

}  // namespace

void Ways::set_nodes(const protocol::Slice& slice) {
  nodes_.clear();
  for (const auto& hosted : slice.nodes) nodes_.insert(hosted.index);
}

void Ways::set_contact(protocol::Contact contact) {
  const auto [known, is_new] = contacts_.try_emplace(contact.node, contact);
  if (is_new) return;
  if (contact.is_inherited && !known->second.address.empty()) contact.address = known->second.address;
  has_changed_ |= std::exchange(known->second, contact) != contact;
}

protocol::Contact Ways::contact_of(NodeIndex node) const {
  const auto found = contacts_.find(node);
  return found == contacts_.end() ? protocol::Contact{} : found->second;
}

Ways::Links Ways::use(GrantId grant, std::span<const protocol::WayView> ways, Micros now_local,
                      std::vector<Port>& opened) {
  std::ranges::for_each(ways, check);
  release(grant, now_local);
  Links links;
  for (const protocol::WayView& way : ways) {
    const LinkIndex index = indexes_.try_emplace(way.name, kFirstIndex + indexes_.size()).first->second;
    users_.resize(indexes_.size());
    ++users_[index - kFirstIndex];
    links.push_back(index);
    const auto [entry, is_new] = open_.try_emplace(index);
    if (is_new) add_ports(index, way, opened);
    if (entry->second.view == way) continue;
    entry->second.view = way;
    has_changed_ |= !is_new;
  }
  // A neighbour whose certificate is revoked is shut out by way of the whole slice.
  has_changed_ |= std::ranges::any_of(opened, &Port::is_revoked);
  if (!links.empty()) used_by_[grant] = links;
  return links;
}

void Ways::release(GrantId grant, Micros now_local) {
  const auto used = used_by_.extract(grant);
  if (!used) return;
  for (const LinkIndex index : used.mapped()) {
    --users_[index - kFirstIndex];
    open_.at(index).released_local = now_local;
  }
}

std::vector<LinkIndex> Ways::close_unused(Micros now_local) {
  std::vector<LinkIndex> closed;
  if (now_local < next_sweep_local_) return closed;
  next_sweep_local_ = now_local + kSecond;
  for (const auto& [index, entry] : open_) {
    if (!is_used(index) && now_local - entry.released_local > kKeepUnused) closed.push_back(index);
  }
  for (const LinkIndex index : closed) open_.erase(index);
  return closed;
}

// A hosted device is in the agent of each of its hosts, but a stretch only in that of its own.
void Ways::add_ports(LinkIndex index, const protocol::WayView& way, std::vector<Port>& ports) const {
  if (way.device && !(nodes_.contains(way.a) && nodes_.contains(way.b))) return;
  for (const NodeIndex end : {way.a, way.b}) {
    if (!nodes_.contains(end)) continue;
    const protocol::Contact far = contact_of(way.other_end(end));
    Link link{.id = fmt::to_string(fmt::join(way.ids, " ")), .a = way.a, .b = way.b, .delay_us = way.delay_us};
    ports.push_back({end, index, std::move(link), far.address, far.is_inherited, far.is_revoked, way});
  }
}

std::vector<Ways::Port> Ways::ports() const {
  std::vector<Port> ports;
  for (const auto& [index, entry] : open_) add_ports(index, entry.view, ports);
  return ports;
}

bool Ways::is_used(LinkIndex way) const { return users_[way - kFirstIndex] > 0; }

std::optional<LinkIndex> Ways::index_of(protocol::LinkName way) const {
  const auto found = indexes_.find(way);
  return found == indexes_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace hollowmere::agent

#include "agent/site.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/error.h"

namespace hollowmere::agent {
namespace {

// A neighbour whose address is news may still be starting, or waiting to be told this agent's address.
constexpr Micros kNewcomerGrace = kSecond;
constexpr std::size_t kMostBundleBytes = protocol::kMaxDatagramBytes - 100;

ResourceIndex way_out(const protocol::Slice::Port& port) { return link_resource(port.index, port.node != port.link.a); }

void check(const protocol::Slice& slice) {
  const auto has_profile = [&](JitterIndex index) { return index >= kNoJitter && index < std::ssize(slice.profiles); };
  absl::flat_hash_set<NodeIndex> nodes;
  absl::flat_hash_set<ResourceIndex> ports;
  bool good = slice.timing.slot_us > 0;
  for (const auto& hosted : slice.nodes) good &= nodes.insert(hosted.index).second && has_profile(hosted.node.jitter);
  for (const auto& port : slice.ports) {
    good &= nodes.contains(port.node) && ports.insert(way_out(port)).second && has_profile(port.link.jitter);
  }
  if (!good) throw DecodeError("the slice of the plant is not consistent");
}

// Moves an entry to a new table without moving it in memory, or makes it there.
template <class Table, class Key>
auto& carry_over(Table& old, Table& table, const Key& key) {
  table.insert(old.extract(key));
  return table[key];
}

template <class Part, class Name>
std::vector<Part*> named(const std::vector<Part*>& parts, const std::vector<std::string>& ids, Name name,
                         std::string_view what) {
  std::vector<Part*> found;
  for (const std::string& id : ids) {
    const std::size_t before = found.size();
    std::ranges::copy_if(parts, std::back_inserter(found), [&](const Part* part) { return name(*part) == id; });
    if (found.size() == before) throw InputError(fmt::format("this agent has no {} named \"{}\"", what, id));
  }
  return found;
}

}  // namespace

void Site::set(const protocol::Slice& slice, const Moment& now) {
  check(slice);
  catch_up_ports();
  timing_ = slice.timing;
  profiles_.assign(1, Jitter{});
  profiles_.insert(profiles_.end(), slice.profiles.begin(), slice.profiles.end());
  set_hosts(slice);
  set_ports(slice, now);
  list_bundles();
  look_for_faults();
}

void Site::set_hosts(const protocol::Slice& slice) {
  auto old = std::exchange(hosts_, {});
  host_order_.clear();
  for (const auto& hosted : slice.nodes) {
    Host& host = carry_over(old, hosts_, hosted.index);
    host.index = hosted.index;
    host.node = hosted.node;
    host_order_.push_back(&host);
  }
}

void Site::set_ports(const protocol::Slice& slice, const Moment& now) {
  auto old = std::exchange(ports_, {});
  auto old_neighbours = std::exchange(neighbours_, {});
  port_order_.clear();
  for (const auto& given : slice.ports) port_order_.push_back(&carry_over(old, ports_, way_out(given)));
  for (const auto& given : slice.ports) {
    Port& end = *port(way_out(given));
    end.index = given.index;
    if (given.link.slot_bytes < end.link.slot_bytes) {
      end.former_bytes = end.link.slot_bytes;
      end.narrowed_us = now.plant;
    }
    end.link = given.link;
    end.host = host(given.node);
    end.twin = port(reversed(way_out(given)));
    Neighbour* far = nullptr;
    if (end.twin == nullptr && !given.far_address.empty()) {
      neighbours_.insert(old_neighbours.extract(given.far_address));
      far = &neighbours_.try_emplace(given.far_address, given.far_address, ++streams_).first->second;
    }
    if (std::exchange(end.neighbour, far) != far && !end.accused) {
      end.introduced_local = now.local;
      end.heard = now;
      end.heard.awake += kNewcomerGrace;
    }
  }
}

void Site::list_bundles() {
  for (auto& [address, neighbour] : neighbours_) neighbour.bundle.links.clear();
  std::vector<Port*> ascending = port_order_;
  std::ranges::sort(ascending, {}, &Port::index);
  for (const Port* port : ascending) {
    if (port->neighbour != nullptr) Encoder(port->neighbour->bundle.links).put(port->index);
  }
  for (auto& [address, neighbour] : neighbours_) {
    if (neighbour.bundle.links.size() > kMostBundleBytes) neighbour.bundle.links.clear();
  }
}

void Site::catch_up_ports() {
  for (Port* port : port_order_) {
    const Bundle* bundle = port->neighbour != nullptr ? &port->neighbour->bundle : nullptr;
    if (port->twin != nullptr) bundle = &inner_;
    if (bundle == nullptr || !bundle->ports_behind || bundle->heard.local < port->heard.local) continue;
    port->heard = bundle->heard;
    port->far = bundle->far;
  }
  inner_.ports_behind = false;
  for (auto& [address, neighbour] : neighbours_) neighbour.bundle.ports_behind = false;
}

void Site::look_for_faults() {
  faultless_ = std::ranges::none_of(port_order_, &Port::silent) &&
               std::ranges::none_of(host_order_, [](const Host* host) { return host->silent || host->skew_us != 0; });
}

Neighbour* Site::neighbour(std::string_view address) {
  const auto found = neighbours_.find(address);
  return found == neighbours_.end() ? nullptr : &found->second;
}

void Site::apply(const Fault& fault) {
  const auto node_id = [](const Host& host) { return std::string_view(host.node.id); };
  const auto link_id = [](const Port& port) { return std::string_view(port.link.id); };
  const std::vector<Host*> nodes = named(host_order_, fault.nodes, node_id, "node");
  const std::vector<Port*> links = named(port_order_, fault.links, link_id, "link");
  if (fault.kind == Fault::Kind::skew) {
    if (!is_instant(fault.offset_us)) throw InputError("the clock's offset is too large", "offset_us");
    for (Host* node : nodes) node->skew_us = fault.offset_us;
    return look_for_faults();
  }
  const bool silence = fault.kind == Fault::Kind::silence;
  for (Port* link : links) link->silent = silence;
  for (Host* node : nodes) {
    node->waking = !silence && node->silent;
    node->silent |= silence;
    if (!silence) node->skew_us = 0;
  }
  look_for_faults();
}

void Site::wake() {
  for (Host* node : host_order_) {
    if (std::exchange(node->waking, false)) node->silent = false;
  }
  look_for_faults();
}

}  // namespace hollowmere::agent

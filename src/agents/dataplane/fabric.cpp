#include "dataplane/fabric.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/error.h"
#include "model/keep_alives.h"
#include "protocol/grants.h"
#include "simulator/physics.h"

namespace hollowmere::dataplane {
namespace {

using protocol::way_out;

// Moves an entry to a new table without moving it in memory, or makes it there.
template <class Table, class Key>
auto& carry_over(Table& old, Table& table, const Key& key) {
  table.insert(old.extract(key));
  return table[key];
}

// `is_elsewhere` says whether an id that is not in the table is good all the same.
template <class Table, class Name>
auto named(Table& table, const std::vector<std::string>& ids, Name name, std::string_view what, auto is_elsewhere) {
  std::vector<typename Table::mapped_type*> found;
  for (const std::string& id : ids) {
    const std::size_t before = found.size();
    for (auto& [index, part] : table) {
      if (name(part) == id) found.push_back(&part);
    }
    if (found.size() == before && !is_elsewhere(id))
      throw InputError(fmt::format("this agent has no {} named \"{}\"", what, id));
  }
  return found;
}

Route route_of(const protocol::Slice::Port& port) {
  if (!port.way || port.way->a_ip == 0 || port.way->b_ip == 0) return {};
  const protocol::WayView& way = *port.way;
  return port.node == way.a ? Route{way.name, way.a_ip, way.b_ip} : Route{way.name, way.b_ip, way.a_ip};
}

void impair(Port& port, double loss, Micros delay_us) {
  port.loss = loss;
  port.delay_us = delay_us;
  port.impaired = loss > 0 || delay_us > 0;
}

}  // namespace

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

void Fabric::configure(const protocol::Slice& slice, const Moment& now) {
  check(slice);
  timing_ = slice.timing;
  packets_ = slice.packets;
  profiles_.assign(1, Jitter{});
  profiles_.insert(profiles_.end(), slice.profiles.begin(), slice.profiles.end());
  set_nodes(slice);
  set_ports(slice, now);
}

void Fabric::set_nodes(const protocol::Slice& slice) {
  auto old = std::exchange(nodes_, {});
  for (const auto& hosted : slice.nodes) carry_over(old, nodes_, hosted.index).spec = hosted.node;
}

void Fabric::set_ports(const protocol::Slice& slice, const Moment& now) {
  auto old = std::exchange(ports_, {});
  port_order_.clear();
  outer_ports_.clear();
  for (const auto& given : slice.ports) carry_over(old, ports_, way_out(given));
  open_ports(slice.ports, now);
  drop_unused_channels();
}

void Fabric::open_ports(std::span<const protocol::Slice::Port> ports, const Moment& now) {
  for (const auto& given : ports) {
    Port& end = ports_[way_out(given)];
    end.number = port_order_.size();
    port_order_.push_back(&end);
  }
  for (const auto& given : ports) connect(*port(way_out(given)), given, now);
}

void Fabric::connect(Port& end, const protocol::Slice::Port& given, const Moment& now) {
  if (given.link.slot_bytes < end.link.slot_bytes) {
    end.former_bytes = end.link.slot_bytes;
    end.narrowed_us = now.plant;
  }
  end.out = way_out(given);
  end.name = given.name();
  end.link = given.link;
  end.way = given.way;
  end.node = node(given.node);
  end.twin = port(protocol::reversed(end.out));
  end.channel = nullptr;
  if (end.way) impair_way(end);
  if (end.twin != nullptr || given.far_address.empty()) return;
  Route route = route_of(given);
  route.keep_alive_dscp = keep_alive_dscp();
  const std::string key = route.way == 0 ? given.far_address : fmt::format("{} {}", given.far_address, route.way);
  end.channel = &channels_.try_emplace(key, given.far_address, ++streams_).first->second;
  end.channel->set_route(route);
  outer_ports_[end.name] = &end;
}

void Fabric::close_ports(std::span<const LinkIndex> links) {
  for (Port* end : std::exchange(port_order_, {})) {
    if (std::ranges::binary_search(links, LinkIndex(index_of_resource(end->out)))) {
      outer_ports_.erase(end->name);
      ports_.erase(ResourceIndex(end->out));
    } else {
      end->number = port_order_.size();
      port_order_.push_back(end);
    }
  }
  drop_unused_channels();
}

void Fabric::drop_unused_channels() {
  absl::flat_hash_set<const Channel*> used;
  for (const Port* port : port_order_) used.insert(port->channel);
  std::erase_if(channels_, [&](const auto& entry) { return !used.contains(&entry.second); });
}

void Fabric::reset_meters() {
  for (auto& [index, node] : nodes_) node.lanes = {}, node.batches = {};
  for (Port* port : port_order_) port->bytes = {};
}

Port* Fabric::port_named(protocol::LinkName link) {
  const auto found = outer_ports_.find(link);
  return found == outer_ports_.end() ? nullptr : found->second;
}

Port* Fabric::port_to(const Channel& channel, protocol::LinkName link) {
  Port* end = port_named(link);
  return end != nullptr && end->channel == &channel ? end : nullptr;
}

Channel* Fabric::channel(std::string_view address, protocol::LinkName way) {
  if (way != 0) {
    const Port* end = port_named(way);
    const bool is_its_own = end != nullptr && end->channel->route().way == way && end->channel->address() == address;
    return is_its_own ? end->channel : nullptr;
  }
  const auto found = channels_.find(address);
  return found == channels_.end() ? nullptr : &found->second;
}

// The links and passive switches that it names, and that a way from here crosses or may come to cross.
std::vector<Fabric::NamedPart> Fabric::parts_of_ways(const Fault& fault) const {
  absl::flat_hash_set<NamedPart> crossed;
  for (const Port* port : port_order_) {
    for (std::size_t at = 0; port->way && at < port->way->parts.size(); ++at)
      crossed.emplace(is_link_part(port->way->parts[at]), port->way->ids[at]);
  }
  std::vector<NamedPart> parts;
  parts.reserve(fault.nodes.size() + fault.links.size());
  for (const std::string& id : fault.nodes) parts.emplace_back(false, id);
  for (const std::string& id : fault.links) parts.emplace_back(true, id);
  std::erase_if(parts, [&](const NamedPart& part) {
    return !fault.if_crossed && !crossed.contains(part) && !impaired_parts_.contains(part);
  });
  return parts;
}

void Fabric::impair_way(Port& port) const {
  const protocol::WayView& way = *port.way;
  const auto node_before = [&](std::size_t link) {
    const bool is_from_a = port.out == link_resource(index_of_resource(port.out), false);
    if (link == (is_from_a ? 0 : way.parts.size() - 1)) return is_from_a ? way.a : way.b;
    return NodeIndex(index_of_part(way.parts[is_from_a ? link - 1 : link + 1]));
  };
  double passing = 1;
  Micros delay_us = 0;
  for (std::size_t at = 0; !impaired_parts_.empty() && at < port.way->parts.size(); ++at) {
    const auto found = impaired_parts_.find({is_link_part(port.way->parts[at]), port.way->ids[at]});
    if (found == impaired_parts_.end() || (found->second.only_from && found->second.only_from != node_before(at)))
      continue;
    passing *= 1 - found->second.loss;
    delay_us += found->second.delay_us;
  }
  impair(port, 1 - passing, delay_us);
}

void Fabric::inject(const Fault& fault) {
  const auto node_id = [](const SimulatedNode& node) { return std::string_view(node.spec.id); };
  const auto link_id = [](const Port& port) { return std::string_view(port.link.id); };
  const std::vector<NamedPart> parts = parts_of_ways(fault);
  const auto is_switch = [&](const std::string& id) { return std::ranges::count(parts, NamedPart(false, id)) > 0; };
  const auto is_on_a_way = [&](const std::string& id) { return std::ranges::count(parts, NamedPart(true, id)) > 0; };
  const std::vector<SimulatedNode*> nodes = named(nodes_, fault.nodes, node_id, "node", is_switch);
  const std::vector<Port*> ports = named(ports_, fault.links, link_id, "link", is_on_a_way);
  const auto impair_links = [&](double loss, Micros delay_us) {
    for (Port* port : ports) {
      impair(*port, loss, delay_us);
      port->is_one_way = fault.only_from.has_value();
    }
    for (const NamedPart& part : parts) impaired_parts_[part] = {loss, delay_us, fault.only_from};
    for (Port* port : port_order_) {
      if (port->way) impair_way(*port);
    }
  };
  // A hosted device's programs keep the time of their host.
  const auto set_skew = [&](Micros skew_us) {
    const auto is_named = [&](NodeIndex index) { return std::ranges::count(nodes, node(index)) > 0; };
    for (auto& [index, one] : nodes_) {
      if (is_named(index) || std::ranges::any_of(one.spec.hosts, is_named)) one.skew_us = skew_us;
    }
  };
  switch (fault.kind) {
    case Fault::Kind::silence:
      for (SimulatedNode* node : nodes) node->silent = true;
      impair_links(1, 0);
      break;
    case Fault::Kind::skew:
      if (!is_instant(fault.offset_us)) throw InputError("the clock's offset is too large", "offset_us");
      set_skew(fault.offset_us);
      break;
    case Fault::Kind::impair:
      if (!fault.nodes.empty()) throw InputError("only links can be impaired", "nodes");
      impair_links(fault.loss, fault.delay_us);
      break;
    case Fault::Kind::restore:
      for (SimulatedNode* node : nodes) node->silent = false;
      set_skew(0);
      impair_links(0, 0);
      break;
    case Fault::Kind::cut:
      break;
  }
}

bool Fabric::passes(const Port& port, const protocol::Record& record, bool inbound, Micros now) {
  const auto is_lost = [&] { return simulator::uniform(simulator::mix(++draws_)) <= port.loss; };
  // As on a channel, a frame is gone only if each request for it, or its repeat, is lost too.
  bool gone = is_lost();
  const int requests = std::holds_alternative<protocol::Frame>(record) ? Channel::kRequests : 0;
  for (int request = 0; gone && request < requests; ++request) {
    const bool request_is_lost = is_lost();
    gone = request_is_lost || is_lost();
  }
  if (gone) return false;
  if (port.delay_us == 0) return true;
  delayed_.emplace(now + port.delay_us, Delayed{port.out, inbound, record});
  return false;
}

std::uint8_t Fabric::keep_alive_dscp() const {
  return static_cast<std::uint8_t>(hollowmere::keep_alive_dscp(packets_));
}

std::optional<Micros> Fabric::round_trip(ResourceIndex stretch) {
  const Port* out = port(stretch);
  if (out == nullptr || out->twin == nullptr || out->twin->node->silent) return std::nullopt;
  const double passing = (1 - out->loss) * (1 - out->twin->loss);
  if (passing < 1 && simulator::uniform(simulator::mix(++draws_)) >= passing) return std::nullopt;
  return out->delay_us + out->twin->delay_us;
}

void Fabric::release_delayed(Micros now, absl::FunctionRef<void(Port&, const protocol::Record&, Micros)> take) {
  while (!delayed_.empty() && delayed_.begin()->first <= now) {
    const auto held = delayed_.extract(delayed_.begin());
    const auto& [out, inbound, record] = held.mapped();
    Port* end = port(out);
    if (end == nullptr) continue;
    if (inbound || end->twin != nullptr) {
      take(inbound ? *end : *end->twin, record, held.key());
    } else if (end->channel != nullptr) {
      end->channel->send(record, now);
    }
  }
}

}  // namespace hollowmere::dataplane

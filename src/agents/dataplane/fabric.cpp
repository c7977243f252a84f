#include "dataplane/fabric.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/error.h"
#include "protocol/grants.h"
#include "simulator/physics.h"

namespace hollowmere::dataplane {
namespace {

using protocol::way_out;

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

template <class Table, class Name>
auto named(Table& table, const std::vector<std::string>& ids, Name name, std::string_view what) {
  std::vector<typename Table::mapped_type*> found;
  for (const std::string& id : ids) {
    const std::size_t before = found.size();
    for (auto& [index, part] : table) {
      if (name(part) == id) found.push_back(&part);
    }
    if (found.size() == before) throw InputError(fmt::format("this agent has no {} named \"{}\"", what, id));
  }
  return found;
}

void impair(Port& port, double loss, Micros delay_us) {
  port.loss = loss;
  port.delay_us = delay_us;
  port.impaired = loss > 0 || delay_us > 0;
}

}  // namespace

void Fabric::configure(const protocol::Slice& slice, const Moment& now) {
  check(slice);
  timing_ = slice.timing;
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
  auto old_channels = std::exchange(channels_, {});
  port_order_.clear();
  outer_ports_.clear();
  for (const auto& given : slice.ports) port_order_.push_back(&carry_over(old, ports_, way_out(given)));
  for (PortIndex number = 0; number < slice.ports.size(); ++number) {
    const protocol::Slice::Port& given = slice.ports[number];
    Port& end = *port_order_[number];
    if (given.link.slot_bytes < end.link.slot_bytes) {
      end.former_bytes = end.link.slot_bytes;
      end.narrowed_us = now.plant;
    }
    end.number = number;
    end.out = way_out(given);
    end.link = given.link;
    end.node = node(given.node);
    end.twin = port(protocol::reversed(end.out));
    end.channel = nullptr;
    if (end.twin != nullptr || given.far_address.empty()) continue;
    channels_.insert(old_channels.extract(given.far_address));
    end.channel = &channels_.try_emplace(given.far_address, given.far_address, ++streams_).first->second;
    outer_ports_[given.index] = &end;
  }
}

void Fabric::reset_meters() {
  for (auto& [index, node] : nodes_) node.lanes = {}, node.batches = {};
  for (Port* port : port_order_) port->bytes = {};
}

Port* Fabric::port_to(const Channel& channel, LinkIndex link) {
  const auto found = outer_ports_.find(link);
  return found != outer_ports_.end() && found->second->channel == &channel ? found->second : nullptr;
}

Channel* Fabric::channel(std::string_view address) {
  const auto found = channels_.find(address);
  return found == channels_.end() ? nullptr : &found->second;
}

void Fabric::inject(const Fault& fault) {
  const auto node_id = [](const SimulatedNode& node) { return std::string_view(node.spec.id); };
  const auto link_id = [](const Port& port) { return std::string_view(port.link.id); };
  const std::vector<SimulatedNode*> nodes = named(nodes_, fault.nodes, node_id, "node");
  const std::vector<Port*> ports = named(ports_, fault.links, link_id, "link");
  switch (fault.kind) {
    case Fault::Kind::silence:
      for (SimulatedNode* node : nodes) node->silent = true;
      for (Port* port : ports) impair(*port, 1, 0);
      break;
    case Fault::Kind::skew:
      if (!is_instant(fault.offset_us)) throw InputError("the clock's offset is too large", "offset_us");
      for (SimulatedNode* node : nodes) node->skew_us = fault.offset_us;
      break;
    case Fault::Kind::impair:
      if (!nodes.empty()) throw InputError("only links can be impaired", "nodes");
      for (Port* port : ports) impair(*port, fault.loss, fault.delay_us);
      break;
    case Fault::Kind::restore:
      for (SimulatedNode* node : nodes) node->silent = false;
      for (SimulatedNode* node : nodes) node->skew_us = 0;
      for (Port* port : ports) impair(*port, 0, 0);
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

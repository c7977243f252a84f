#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "dataplane/channel.h"
#include "dataplane/fault.h"
#include "dataplane/parcel_watch.h"
#include "dataplane/slot_meter.h"

namespace hollowmere::dataplane {

struct SimulatedNode {
  Node spec;
  SlotMeter lanes;
  BatchMeter batches;
  bool silent = false;
  Micros skew_us = 0;
};

// One end of a link, at a node in this process.
struct Port {
  SimulatedNode* node = nullptr;
  Port* twin = nullptr;        // the far end, if that is here too
  Channel* channel = nullptr;  // otherwise the way to its agent, if that has an address
  PortIndex number = 0;
  ResourceIndex out = 0;    // the direction that leaves it
  bool impaired = false;    // by `loss` or `delay_us`; at both ends, if both are here
  bool frames_lag = false;  // since the last keep-alive, a simulated frame has come too late for the rest of its way
  bool is_one_way = false;  // a cable is impaired only in the direction that leaves here
  double loss = 0;
  Micros delay_us = 0;
  protocol::LinkName name = 0;
  Link link;
  SlotMeter bytes;
  ParcelWatch parcels;
  std::optional<protocol::WayView> way;  // unless it is a cable

  // Slots that began before the link was narrowed keep their capacity, for the frames that are still held.
  std::int32_t former_bytes = 0;
  Micros narrowed_us = -kNever;
  [[nodiscard]] std::int32_t capacity_at(Micros plant_us) const {
    return plant_us <= narrowed_us ? former_bytes : link.slot_bytes;
  }
};

// Throws DecodeError if the slice makes no sense.
void check(const protocol::Slice& slice);

// This process's simulated nodes and links. All injected faults act here, on whatever a link carries.
class Fabric {
 public:
  explicit Fabric(std::uint64_t seed) : streams_(static_cast<std::uint32_t>(seed)), draws_(~seed) {}

  // Keeps the state of what stays. Throws DecodeError, and changes nothing, if the slice makes no sense.
  void configure(const protocol::Slice& slice, const Moment& now);
  // As Dataplane's calls of the same names.
  void open_ports(std::span<const protocol::Slice::Port> ports, const Moment& now);
  void close_ports(std::span<const LinkIndex> links);
  // Not for a cut. Throws InputError, and changes nothing.
  void inject(const Fault& fault);

  // After a step of the clock, slots that were used may come again.
  void reset_meters();

  // Puts a record on the link. Returns whether it is now at the twin, which the caller must hand it to.
  template <class Record>
  bool send(Port& port, Record record, Micros now) {
    if constexpr (requires { record.link; }) record.link = port.name;
    if (port.impaired && !passes(port, record, false, now)) return false;
    if (port.channel != nullptr) port.channel->send(record, now);
    return port.twin != nullptr;
  }
  // Whether a record from another process gets over the link now. Every agent is told of a fault in a passive
  // network, so a way that is only impaired is so where a record leaves.
  template <class Record>
  bool lets_in(Port& port, const Record& record, Micros now) {
    return !port.impaired || port.is_one_way || (port.way && port.loss < 1) || passes(port, record, true, now);
  }
  // As Dataplane's call of the same name.
  std::optional<Micros> round_trip(ResourceIndex stretch);
  // Passes on what slow links have held back for long enough. `take` gets what arrives here, and when it did.
  void release_delayed(Micros now, absl::FunctionRef<void(Port&, const protocol::Record&, Micros)> take);

  [[nodiscard]] const Timing& timing() const { return timing_; }
  [[nodiscard]] const PacketFormat& packets() const { return packets_; }
  [[nodiscard]] std::uint8_t keep_alive_dscp() const;
  [[nodiscard]] const Jitter& jitter(JitterIndex index) const { return profiles_[index + 1]; }

  // Null if it is not here. A port is found by the direction that leaves it.
  [[nodiscard]] SimulatedNode* node(NodeIndex node) { return find(nodes_, node); }
  [[nodiscard]] const SimulatedNode* node(NodeIndex node) const { return find(nodes_, node); }
  [[nodiscard]] Port* port(ResourceIndex out) { return find(ports_, out); }
  // These two find only a port that leads to another process.
  [[nodiscard]] Port* port_named(protocol::LinkName link);
  [[nodiscard]] Port* port_to(const Channel& channel, protocol::LinkName link);
  [[nodiscard]] Channel* channel(std::string_view address, protocol::LinkName way);

  [[nodiscard]] Port& port_at(PortIndex number) { return *port_order_[number]; }
  [[nodiscard]] const std::vector<Port*>& ports() { return port_order_; }
  [[nodiscard]] auto& channels() { return channels_; }

 private:
  struct Delayed {
    ResourceIndex port = 0;
    bool inbound = false;
    protocol::Record record;
  };

  struct Impairment {
    double loss = 0;
    Micros delay_us = 0;
    std::optional<NodeIndex> only_from;
  };
  using NamedPart = std::pair<bool, std::string>;  // whether it is a link, and its id

  template <class Table>
  static auto find(Table& table, std::uint32_t key) -> decltype(&table.begin()->second) {
    const auto found = table.find(key);
    return found == table.end() ? nullptr : &found->second;
  }

  void set_nodes(const protocol::Slice& slice);
  void set_ports(const protocol::Slice& slice, const Moment& now);
  void connect(Port& end, const protocol::Slice::Port& given, const Moment& now);
  void drop_unused_channels();
  [[nodiscard]] std::vector<NamedPart> parts_of_ways(const Fault& fault) const;
  void impair_way(Port& port) const;
  bool passes(const Port& port, const protocol::Record& record, bool inbound, Micros now);

  std::uint32_t streams_;
  std::uint64_t draws_;
  Timing timing_;
  PacketFormat packets_;
  std::vector<Jitter> profiles_;  // no jitter comes first
  absl::node_hash_map<NodeIndex, SimulatedNode> nodes_;
  absl::node_hash_map<ResourceIndex, Port> ports_;
  std::vector<Port*> port_order_;
  absl::flat_hash_map<protocol::LinkName, Port*> outer_ports_;  // those with a channel
  std::map<std::string, Channel, std::less<>> channels_;  // by the far address, and the name of a way that has its own
  std::map<NamedPart, Impairment> impaired_parts_;        // of ways, also of those that have yet to be opened
  std::multimap<Micros, Delayed> delayed_;                // by the local time at which each has crossed
};

}  // namespace hollowmere::dataplane

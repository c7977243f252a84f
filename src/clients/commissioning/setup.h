#pragma once

// What must be set on each passive switch, and on each node that is cabled to one, for the plant's ways to hold.
// docs/switch-setup.md explains the settings.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "model/plant.h"

namespace hollowmere::commissioning {

// The means by which switches keep a tree's frames on that tree.
enum class Pinning : std::uint8_t { vlans, macs, routes };

struct Method {
  Pinning pinning = Pinning::vlans;
  std::int32_t first_vlan = 0;

  [[nodiscard]] std::int32_t vlan_of(TreeIndex tree) const { return first_vlan + tree; }
};

// What one network card is called on one tree.
struct TreeAddress {
  NodeIndex node = 0;
  TreeIndex tree = 0;
  std::uint32_t ip = 0;
  std::int32_t prefix_bits = 0;
  std::string mac;
};

// Packets to this address get the mark of that class.
struct MarkedDestination {
  std::uint32_t ip = 0;
  QueueClass queue = QueueClass::large;
};

// A port of a switch, or a network card.
struct PortSetup {
  LinkIndex link = 0;
  NodeIndex to = 0;
  std::string name;
  std::int64_t queue_bytes = 0;          // for reserved frames, of one class or of both together
  bool carries_ordinary_traffic = true;  // it must not, if that would close a loop
  std::vector<TreeIndex> trees;
  std::vector<TreeAddress> addresses;  // of a card
  // A hosted device marks nothing, and neither do the programs that talk to it. So a switch marks what comes in by this
  // port for these addresses, and a host what it sends to them. Both use the device's class.
  std::vector<MarkedDestination> marked_destinations;
  // Of a card: the hosted devices that a host reaches through it, or the hosts that a device does (model/routed_way.h).
  std::vector<TreeAddress> routed_ends;
  // Static entries: a switch sends these addresses' frames out of this port, and a host finds them behind this card.
  std::vector<TreeAddress> entries;
  // With routes: it also takes whatever has no entry and lies in these subnets. Their `node` and `mac` mean nothing.
  std::vector<TreeAddress> subnets;

  // The addresses among `marked_destinations` that get the mark of that class.
  [[nodiscard]] std::vector<std::string> marked_as(QueueClass queue) const;
};

struct NodeSetup {
  NodeIndex node = 0;
  std::vector<PortSetup> ports;
};

// The classes of reserved packets that the plant has, in the order in which a port serves them.
std::vector<QueueClass> classes_of(const PacketFormat& packets);
// For a person: "small packets" and "large packets", or "reserved packets" in a plant with one class.
const char* packets_text(const PacketFormat& packets, QueueClass queue);

// Throws an InputError that names the field, unless the plant has a passive switch and each card an address of its own.
void require_addresses(const Plant& plant);

// Of one node, or of all that need any. Throws InputError.
std::vector<NodeSetup> setups_of(const Plant& plant, Pinning pinning, std::optional<NodeIndex> only);

std::string ip_text(std::uint32_t ip);

}  // namespace hollowmere::commissioning

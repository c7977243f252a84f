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

// A port of a switch, or a network card.
struct PortSetup {
  LinkIndex link = 0;
  NodeIndex to = 0;
  std::string name;
  std::int64_t queue_bytes = 0;          // for reserved frames
  bool carries_ordinary_traffic = true;  // it must not, if that would close a loop
  std::vector<TreeIndex> trees;
  std::vector<TreeAddress> addresses;  // of a card
  // A hosted device marks nothing, and neither do the programs that talk to it. So a switch marks what comes in by this
  // port for these addresses, and a host what it sends to them.
  std::vector<std::uint32_t> marked_destinations;
  // Of a card: the hosted devices that a host reaches through it, or the hosts that a device does (model/routed_way.h).
  std::vector<TreeAddress> routed_ends;
  // Static entries: a switch sends these addresses' frames out of this port, and a host finds them behind this card.
  std::vector<TreeAddress> entries;
  // With routes: it also takes whatever has no entry and lies in these subnets. Their `node` and `mac` mean nothing.
  std::vector<TreeAddress> subnets;
};

struct NodeSetup {
  NodeIndex node = 0;
  std::vector<PortSetup> ports;
};

// Throws an InputError that names the field, unless the plant has a passive switch and each card an address of its own.
void require_addresses(const Plant& plant);

// Of one node, or of all that need any. Throws InputError.
std::vector<NodeSetup> setups_of(const Plant& plant, Pinning pinning, std::optional<NodeIndex> only);

std::string ip_text(std::uint32_t ip);

}  // namespace hollowmere::commissioning

#pragma once

// Checks a commissioned network from its hosts alone, with no word from any switch. These functions decide what is sent
// and judge what arrives. They do no I/O of their own.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "commissioning/traffic.h"
#include "model/ways.h"

namespace hollowmere::commissioning {

// The machines that take part.
class Hosts {
 public:
  struct Sending {
    NodeIndex sender = 0;
    Flow flow;  // with no id yet
  };

  virtual ~Hosts() = default;

  [[nodiscard]] virtual bool share_a_machine(NodeIndex one, NodeIndex other) const = 0;
  virtual bool has_address(NodeIndex node, std::uint32_t address) = 0;
  // Sends all at the same time, for no longer than `limit`, and returns a count for each.
  virtual std::vector<Count> play(std::span<const Sending> sendings, Micros limit) = 0;
};

struct Finding {
  std::string kind;                // address, cabling, loss, path, mark, mtu, speed, queue or priority
  std::vector<std::string> parts;  // the ids of nodes and links
  std::string message;
};

struct PortReading {
  ResourceIndex port = 0;
  double mbps = 0;
  std::optional<std::int64_t> queue_bytes;  // of the smaller reserved queue; not measured at a host's own card
  std::optional<double> reserved_loss;      // the share of reserved packets that were lost beside the flood
};

struct Report {
  std::size_t ways = 0;  // that were tried; each direction counts
  std::vector<PortReading> ports;
  std::vector<Finding> faults;
  std::vector<Finding> unchecked;
};

// A way, with what it takes to send along it.
struct Path {
  Way way;
  std::vector<ResourceIndex> links;
  std::uint32_t from = 0;
  std::uint32_t to = 0;
};

// Sends a few packets along each way between these nodes, and pings the devices that they host. Returns the ways
// between two of the nodes that are in order.
std::vector<Path> check_paths(const Plant& plant, std::span<const NodeIndex> nodes, Hosts& hosts, Report& report);

// Overloads one port along some of those ways, in a bounded number of rounds. It stops at the first fault.
void check_port(const Plant& plant, ResourceIndex port, std::span<const Path> paths, Hosts& hosts, Report& report);

// Call it after the ports. A link that loses packets makes each port look faulty whose flood crosses it, so it is named
// in their place.
void rule_out_lossy_links(const Plant& plant, std::span<const Path> paths, Hosts& hosts, Report& report);

// Such as "sw-1's port of link r1".
std::string port_text(const Plant& plant, ResourceIndex port);
// Such as "from edge-1 to edge-2 on tree 1".
std::string way_text(const Plant& plant, const Way& way);

}  // namespace hollowmere::commissioning

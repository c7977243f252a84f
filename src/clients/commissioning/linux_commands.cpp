#include "commissioning/linux_commands.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <net/if.h>
#include <algorithm>

#include "base/error.h"
#include "format/text.h"
#include "model/frames.h"
#include "model/keep_alives.h"
#include "model/passive.h"

namespace hollowmere::commissioning {
namespace {

// With routes, every port of every switch has this MAC address, and the next hop over any trunk this IP address. So the
// trunks need no subnets.
constexpr std::string_view kRouterMac = "02:48:00:00:00:00";
constexpr std::string_view kNextHop = "169.254.0.1";
// Above those that a program without privileges can give its packets.
constexpr int kKeepAlivePriority = 8;
constexpr int kFirstRoutingTable = 7400;
constexpr std::string_view kNoTrains = "gso_max_segs 1 gro_max_size 0";

// A class of marked packets, and how Linux is to know it.
struct Marked {
  std::int32_t dscp = 0;
  std::int32_t pcp = 0;
  int priority = 0;  // from which a VLAN's interface takes the PCP
  int queue = 0;     // the minor number of its class in a port's discipline
};

// In the order in which a port serves them. ARP has queue 4 and other traffic queue 3.
std::vector<Marked> marked_classes(const PacketFormat& packets) {
  std::vector<Marked> classes{{packets.dscp, packets.pcp, kKeepAlivePriority + 1, 1},
                              {keep_alive_dscp(packets), keep_alive_pcp(packets), kKeepAlivePriority, 2}};
  if (packets.has_small_class())
    classes.insert(classes.begin(), {packets.small_dscp, packets.small_pcp, kKeepAlivePriority + 2, 5});
  return classes;
}

// Names go into the script unquoted, so this also keeps a plant's file from running commands.
bool is_interface_name(std::string_view name) {
  const auto is_plain = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '-' || letter == '_' || letter == '.';
  };
  return name.size() < IFNAMSIZ && absl::ascii_isalnum(name.front()) && std::ranges::all_of(name, is_plain);
}

// What the link carries in that time, and at least so many full frames.
std::int64_t bytes_in(const Plant& plant, LinkIndex link, Micros time, std::int64_t least_frames) {
  return std::max(static_cast<std::int64_t>(plant.links()[link].mbps / 8 * static_cast<double>(time)),
                  least_frames * (plant.layout().packets.mtu + kFrameOverhead));
}

// So much passes a port's limit on the rate at once, and then waits in the card, ahead of any reserved frame.
std::int64_t burst_bytes(const Plant& plant, LinkIndex link) {
  constexpr Micros kBurstUs = 200;  // with less, the kernel's timers cannot keep the link full
  return bytes_in(plant, link, kBurstUs, 2);
}

void check_port(const Plant& plant, NodeIndex node, const PortSetup& port) {
  const Link& link = plant.links()[port.link];
  if (!is_interface_name(port.name)) {
    const char* const field = link.a == node ? "a_port" : "b_port";
    throw InputError(fmt::format(R"(link {}: {} is no name for a Linux interface; state one, such as "eth1", as "{}")",
                                 format::quote(link.id), format::quote(port.name), field),
                     field);
  }
  const std::int64_t burst = burst_bytes(plant, port.link);
  const std::int64_t stated = other_bytes(plant, link_resource(port.link, false));
  if (plant.is_hosted(node) || burst <= stated) return;
  throw InputError(fmt::format(R"(link {0}: Linux lets {1} bytes of other traffic get ahead of a reserved frame, and )"
                               R"(the deadlines are proven for only {2}; give the link "other_bytes": {1})",
                               format::quote(link.id), burst, stated),
                   "other_bytes");
}

template <class Items, class Text>
std::string nft_set(const Items& items, Text text_of) {
  std::vector<std::string> texts;
  std::ranges::transform(items, std::back_inserter(texts), text_of);
  return fmt::format("{{ {} }}", fmt::join(texts, ", "));
}

class Script {
 public:
  Script(const Plant& plant, const NodeSetup& setup, const Method& method)
      : plant_(plant), packets_(plant.layout().packets), setup_(setup), method_(method) {}

  std::vector<std::string> write() && {
    add("#!/bin/sh");
    add("# Sets {} up. Run it as root at each boot, and after each change of the plant.",
        format::quote(plant_.nodes()[setup_.node].id));
    add("set -eu");
    if (plant_.is_hosted(setup_.node)) {
      write_device();
    } else if (plant_.is_passive(setup_.node)) {
      write_switch();
    } else {
      write_host();
    }
    return std::move(lines_);
  }

 private:
  template <class... Values>
  void add(fmt::format_string<Values...> pattern, Values&&... values) {
    lines_.push_back(fmt::format(pattern, std::forward<Values>(values)...));
  }

  void begin_port(const PortSetup& port) {
    add("");
    add("# Link {}, to {}", format::quote(plant_.links()[port.link].id), format::quote(plant_.nodes()[port.to].id));
  }

  void define_queues() {
    add("");
    add("# Usage: sort_packets PORT PREFERENCE");
    add("# Replaces the filters of that preference. They go by the EtherType, and for IPv4 by the DSCP.");
    add("sort_packets() {{");
    add(R"(  tc filter delete dev "$1" parent 2: prio "$2" 2>/dev/null || true)");
    const std::string_view filter = R"(  tc filter add dev "$1" parent 2: protocol all prio "$2" u32 match u16)";
    for (const Marked& one : marked_classes(packets_))
      add("{} 0x0800 0xffff at -2 match u32 0x{:08x} 0xf0fc0000 flowid 2:{}", filter, 0x4000'0000 | one.dscp << 18,
          one.queue);
    add("{} 0x0806 0xffff at -2 flowid 2:4", filter);
    add("}}");
    add("");
    add("# Usage: queues PORT KBIT/S BURST_BYTES RESERVED_BYTES ORDINARY_BYTES");
    add("# Reserved packets go first, then keep-alives, then ARP, then the rest. The limit on the rate keeps packets");
    add("# waiting here, and not in the card, which knows no priority. Sizes count 42 bytes of framing.");
    if (packets_.has_small_class()) add("# Of the reserved packets, the small class goes first.");
    add("queues() {{");
    add("  # That limit would count one set of headers for a whole train of packets, so none is made or merged.");
    add(R"(  ip link set dev "$1" {})", kNoTrains);
    add(R"(  tc qdisc replace dev "$1" root handle 1: stab overhead 28 tbf rate "$2kbit" burst "$3" limit "$5")");
    add(R"(  tc qdisc show dev "$1" | grep -q 'htb 2:' || tc qdisc add dev "$1" parent 1:1 handle 2: htb default 3)");
    add("  rank=0");
    add(R"(  for class in {}1:"$4" 2:16000 4:16000 3:"$5"; do)", packets_.has_small_class() ? R"(5:"$4" )" : "");
    add("    n=${{class%:*}} rank=$((rank + 1))");
    add(R"(    tc class replace dev "$1" parent 2: classid "2:$n" htb rate 400gbit burst 8m cburst 8m quantum 9042 prio "$rank")");
    add(R"(    tc qdisc replace dev "$1" parent "2:$n" handle "2$n:" bfifo limit "${{class#*:}}")");
    add("  done");
    add("  # The second set sorts the packets of running chains while the first is replaced.");
    add(R"(  sort_packets "$1" 2)");
    add(R"(  sort_packets "$1" 1)");
    add(R"(  tc filter delete dev "$1" parent 2: prio 2)");
    add("}}");
  }

  void add_queues(const PortSetup& port) {
    constexpr Micros kOrdinaryQueueUs = 5'000;
    add("queues {} {:.0f} {} {} {}", port.name, plant_.links()[port.link].mbps * 1'000, burst_bytes(plant_, port.link),
        std::min<std::int64_t>(port.queue_bytes, INT32_MAX), bytes_in(plant_, port.link, kOrdinaryQueueUs, 32));
  }

  // One transaction replaces the rules of an earlier run.
  void add_rules(std::string_view table, std::string_view hook, const std::vector<std::string>& rules) {
    add("nft -f - <<'END'");
    add("table {}", table);
    add("delete table {}", table);
    add("table {} {{", table);
    add("  chain marks {{");
    add("    type filter hook {}", hook);
    for (const std::string& rule : rules) add("    {}", rule);
    add("  }}");
    add("}}");
    add("END");
  }

  [[nodiscard]] std::string clearing_rule() const {
    const auto dscp_text = [](const Marked& one) { return std::to_string(one.dscp); };
    return fmt::format("ip dscp {} ip dscp set 0", nft_set(marked_classes(packets_), dscp_text));
  }

  void clear_kernels_marks() {
    add("");
    add("# Linux gives its own IGMP reports and ICMP errors a mark, and nobody has booked those.");
    add_rules("ip hollowmere_own", "output priority -150",
              {"ip protocol igmp " + clearing_rule(), "icmp type != { echo-request, echo-reply } " + clearing_rule()});
  }

  void write_switch() {
    define_queues();
    clear_kernels_marks();
    add("");
    write_trust();
    add("");
    if (method_.pinning == Pinning::routes) {
      add("echo 1 >/proc/sys/net/ipv4/ip_forward");
      define_lasting_routes();
    } else {
      add("ip link show dev hollowmere >/dev/null 2>&1 || ip link add name hollowmere up type bridge{}",
          method_.pinning == Pinning::vlans ? " vlan_filtering 1" : "");
    }
    for (const PortSetup& port : setup_.ports) {
      begin_port(port);
      add_queues(port);
      method_.pinning == Pinning::routes ? write_routed_port(port) : write_bridged_port(port);
    }
    if (method_.pinning == Pinning::routes) write_subnet_routes();
  }

  void define_lasting_routes() {
    add("");
    add("# Usage: lasting_route DESTINATION NEXT_HOP...");
    add("# Linux deletes a route once all of its next hops have been set down. So each has a second one, which is "
        "never");
    add("# used, since its interface has no carrier.");
    add("ip link show dev hmidle >/dev/null 2>&1 || ip link add name hmidle type veth peer name hmidle-off");
    add("echo 1 >/proc/sys/net/ipv4/conf/hmidle/ignore_routes_with_linkdown");
    add("ip link set dev hmidle-off down");
    add("ip link set dev hmidle up");
    add("routed=' '");
    add("lasting_route() {{");
    add(R"(  destination=$1 routed="$routed$1 ")");
    add("  shift");
    add(R"(  ip route replace "$destination" nexthop "$@" nexthop dev hmidle)");
    add("}}");
  }

  void write_trust() {
    std::vector<std::string> rules;
    for (const PortSetup& port : setup_.ports) {
      const std::string from = fmt::format(R"(iifname "{}")", port.name);
      // The far end sends nothing else, unless a cable is in the wrong port. Broadcasts would then circle for ever.
      if (method_.pinning == Pinning::macs && !port.carries_ordinary_traffic) {
        const std::string unpinned = " ether daddr != " + nft_set(pinned_macs(), std::identity());
        rules.push_back(from + (pinned_macs().empty() ? "" : unpinned) + " drop");
      }
      if (!plant_.is_hosted(port.to)) {
        rules.push_back(from + " accept");
      } else if (!port.marked_destinations.empty()) {
        const QueueClass queue = class_of(plant_.nodes()[port.to]);
        const std::string to_hosts =
            fmt::format("{} ip daddr {}", from, nft_set(port.marked_as(queue), std::identity()));
        // Its answers to its hosts' pings and knocks are not booked.
        for (const char* answer : {"ip protocol icmp", "tcp sport 7"})
          rules.push_back(fmt::format("{} {} ip dscp set {} accept", to_hosts, answer, keep_alive_dscp(packets_)));
        rules.push_back(fmt::format("{} ip dscp set {} accept", to_hosts, packets_.dscp_of(queue)));
      }
    }
    rules.push_back(clearing_rule());
    add("# Trust the marks of switches and agents, mark for hosted devices, and clear the marks on all other ports.");
    add_rules(method_.pinning == Pinning::routes ? "ip hollowmere" : "bridge hollowmere", "prerouting priority -150",
              rules);
  }

  [[nodiscard]] std::vector<std::string> pinned_macs() const {
    std::vector<std::string> macs;
    for (const PortSetup& port : setup_.ports)
      std::ranges::transform(port.entries, std::back_inserter(macs), &TreeAddress::mac);
    return macs;
  }

  void write_bridged_port(const PortSetup& port) {
    const bool has_vlans = method_.pinning == Pinning::vlans;
    add("ip link set dev {} mtu {} master hollowmere", port.name, packets_.mtu);
    if (has_vlans) {
      const bool is_untagged = plant_.is_hosted(port.to);
      if (port.carries_ordinary_traffic && !is_untagged) {
        add("bridge vlan add dev {} vid 1 pvid untagged", port.name);
      } else {
        add("bridge vlan delete dev {} vid 1 2>/dev/null || true", port.name);
      }
      for (const TreeIndex tree : port.trees)
        add("bridge vlan add dev {} vid {}{}", port.name, method_.vlan_of(tree), is_untagged ? " pvid untagged" : "");
    } else {
      add("bridge link set dev {0} learning {1} flood {1} mcast_flood {1} bcast_flood {1}", port.name,
          port.carries_ordinary_traffic ? "on" : "off");
    }
    add("ip link set dev {} up", port.name);
    for (const TreeAddress& entry : port.entries) {
      add("bridge fdb replace {} dev {}{} master static sticky", entry.mac, port.name,
          has_vlans ? fmt::format(" vlan {}", method_.vlan_of(entry.tree)) : "");
    }
  }

  void write_routed_port(const PortSetup& port) {
    // Without ARP a port sends to its own MAC address, which is the next switch's too. A static entry would be lost
    // when the port is set down.
    add("ip link set dev {} mtu {} arp {} up", port.name, packets_.mtu, plant_.is_passive(port.to) ? "off" : "on");
    // Setting an address, even the same one, would empty the port's table of neighbours.
    add("ip link show dev {0} | grep -q {1} || ip link set dev {0} address {1}", port.name, kRouterMac);
    if (plant_.is_passive(port.to)) {
      for (const TreeAddress& entry : port.entries)
        add("lasting_route {} via {} dev {} onlink", ip_text(entry.ip), kNextHop, port.name);
      return;
    }
    add("echo 1 >/proc/sys/net/ipv4/conf/{}/proxy_arp", port.name);
    add("echo 0 >/proc/sys/net/ipv4/neigh/{}/proxy_delay", port.name);
    for (const TreeAddress& entry : port.entries) {
      add("ip neighbour replace {} lladdr {} dev {}", ip_text(entry.ip), entry.mac, port.name);
      add("lasting_route {} dev {}", ip_text(entry.ip), port.name);
    }
  }

  void write_subnet_routes() {
    add("");
    add("# Usage: subnet_route SUBNET TRUNK");
    add("# These come last, so that one which passes to another trunk takes no running chain along. The single routes");
    add("# that only an earlier run has set would override it.");
    add("subnet_route() {{");
    add(R"(  lasting_route "$1" via {} dev "$2" onlink)", kNextHop);
    add(R"(  for ip in $(ip -oneline route show root "$1" | grep -o '^[0-9.]* '); do)");
    add(R"(    case $routed in *" $ip "*) ;; *) ip route delete "$ip" ;; esac)");
    add("  done");
    add("}}");
    for (const PortSetup& port : setup_.ports) {
      for (const TreeAddress& subnet : port.subnets)
        add("subnet_route {}/{} {}", ip_text(subnet.ip), subnet.prefix_bits, port.name);
    }
  }

  void define_interfaces() {
    add("");
    add("# Usage: interface CARD TREE MAC TYPE...");
    add("# Sets $name and $table. An interface of an earlier run keeps its number, in whatever order the cards come.");
    add("interface() {{");
    add("  # The plant may know the card by one of its alternative names.");
    add(R"(  card=$(ip -oneline link show dev "$1" | grep -o '^[0-9]*: [^:@]*'))");
    add("  card=${{card#* }} tree=$2 mac=$3 n=0");
    add("  shift 3");
    add(R"(  if found=$(ip -oneline link show | grep -o " hm[0-9]*t$tree@$card:"); then)");
    add("    n=${{found# hm}} n=${{n%%t*}}");
    add("  else");
    add(R"(    while ip link show dev "hm${{n}}t$tree" >/dev/null 2>&1; do n=$((n + 1)); done)");
    add(R"(    ip link add name "hm${{n}}t$tree" link "$card" address "$mac" up type "$@")");
    add("  fi");
    add("  name=hm${{n}}t$tree table=$(({} + 256 * n + tree))", kFirstRoutingTable);
    add("}}");
  }

  void write_host() {
    define_queues();
    define_interfaces();
    clear_kernels_marks();
    std::vector<std::uint32_t> own;
    for (const PortSetup& card : setup_.ports)
      std::ranges::transform(card.addresses, std::back_inserter(own), &TreeAddress::ip);
    std::vector<std::string> rules;
    for (const PortSetup& card : setup_.ports) {
      for (const QueueClass queue : classes_of(packets_)) {
        const std::vector<std::string> devices = card.marked_as(queue);
        if (devices.empty()) continue;
        const std::string to_devices =
            fmt::format("ip saddr {} ip daddr {}", nft_set(own, ip_text), nft_set(devices, std::identity()));
        // Its pings and its knocks at the echo port are not booked.
        rules.push_back(fmt::format("{} ip protocol != icmp ip dscp set {}", to_devices, packets_.dscp_of(queue)));
        rules.push_back(fmt::format("{} tcp dport 7 ip dscp set {}", to_devices, keep_alive_dscp(packets_)));
      }
    }
    if (method_.pinning == Pinning::vlans) {
      const auto entry = [](const Marked& one) { return fmt::format("{} : 0:{:x}", one.dscp, one.priority); };
      rules.push_back("meta priority set ip dscp map " + nft_set(marked_classes(packets_), entry));
    }
    add("");
    add("# The agent marks its own packets. This marks what programs send to the devices that this node hosts.");
    add("# It comes after the translation of addresses, so it covers containers behind this node's own.");
    add_rules("ip hollowmere", "postrouting priority 150", rules);
    if (std::ranges::any_of(setup_.ports, [](const PortSetup& card) { return !card.marked_destinations.empty(); })) {
      add("# The agent pings those devices, and runs without privileges.");
      add("echo 0 65534 >/proc/sys/net/ipv4/ping_group_range || true");
    }
    add("# Only the interface that has an address answers ARP for it, since its MAC address stands for its tree.");
    add("echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore");
    for (const PortSetup& port : setup_.ports) {
      begin_port(port);
      add_queues(port);
      add("ip link set dev {} mtu {} up", port.name, packets_.mtu);
      for (const TreeAddress& own : port.addresses) write_interface(port, own);
    }
  }

  // A rule sends whatever comes from the address out of its own interface, also if two cards share a subnet.
  void write_interface(const PortSetup& port, const TreeAddress& own) {
    const std::string_view name = R"("$name")";
    add("interface {} {} {} {}", port.name, own.tree, own.mac,
        method_.pinning == Pinning::vlans ? fmt::format("vlan id {}", method_.vlan_of(own.tree)) : "macvlan");
    add("ip link set dev {} mtu {} {} up", name, packets_.mtu, kNoTrains);
    if (method_.pinning == Pinning::vlans) {
      std::string map;
      for (const Marked& one : marked_classes(packets_)) map += fmt::format(" {}:{}", one.priority, one.pcp);
      add("ip link set dev {} type vlan egress-qos-map{}", name, map);
    }
    add("ip address replace {}/{} dev {}", ip_text(own.ip), own.prefix_bits, name);
    add(R"(ip route replace default dev {} table "$table")", name);
    add(R"(ip rule show from {0} | grep -q . || ip rule add from {0} table "$table")", ip_text(own.ip));
    for (const TreeAddress& device : port.routed_ends) {
      if (device.tree == own.tree) add("ip route replace {} dev {} src {}", ip_text(device.ip), name, ip_text(own.ip));
    }
    for (const TreeAddress& entry : port.entries) {
      if (entry.tree == own.tree && method_.pinning != Pinning::routes)
        add("ip neighbour replace {} lladdr {} dev {}", ip_text(entry.ip), entry.mac, name);
    }
  }

  void write_device() {
    for (const PortSetup& port : setup_.ports) {
      begin_port(port);
      for (const TreeAddress& own : port.addresses) {
        add("ip link show dev {0} | grep -q {1} || ip link set dev {0} address {1}", port.name, own.mac);
        add("ip address replace {}/{} dev {}", ip_text(own.ip), own.prefix_bits, port.name);
      }
      add("ip link set dev {} mtu {} up", port.name, packets_.mtu);
      for (const TreeAddress& host : port.routed_ends) add("ip route replace {} dev {}", ip_text(host.ip), port.name);
    }
  }

  const Plant& plant_;
  const PacketFormat& packets_;
  const NodeSetup& setup_;
  const Method& method_;
  std::vector<std::string> lines_;
};

}  // namespace

std::vector<std::string> linux_commands(const Plant& plant, const NodeSetup& setup, const Method& method) {
  for (const PortSetup& port : setup.ports) check_port(plant, setup.node, port);
  return Script(plant, setup, method).write();
}

}  // namespace hollowmere::commissioning

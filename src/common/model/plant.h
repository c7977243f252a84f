#pragma once

#include <absl/container/flat_hash_map.h>
#include <array>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/index.h"
#include "base/tags.h"
#include "base/time.h"

namespace hollowmere {

// An index stays valid for the life of a cluster: a change of the plant appends parts, or marks them removed.
using NodeIndex = IndexOf<struct NodeTag>;
using LinkIndex = IndexOf<struct LinkTag>;
using JitterIndex = std::int32_t;
inline constexpr JitterIndex kNoJitter = -1;

// A part is what can fail or be cordoned: a node or a link.
using PartIndex = IndexOf<struct PartTag>;
constexpr PartIndex node_part(NodeIndex node) { return 2 * node; }
constexpr PartIndex link_part(LinkIndex link) { return 2 * link + 1; }
constexpr bool is_link_part(PartIndex part) { return part % 2 == 1; }
constexpr std::uint32_t index_of_part(PartIndex part) { return part / 2; }

// In the lists that tell what a protected chain survives, a part may also be a whole zone. Its number is a hash of its
// name, so no change of the plant alters it. Zones sort after all nodes and links, and are no index into any table.
inline constexpr PartIndex kNoZone = 1U << 31;  // of the nodes that name none
constexpr bool is_zone_part(PartIndex part) { return part >= kNoZone; }
PartIndex zone_part(std::string_view name);

// A resource is what has slots: an edge node's lanes, or one direction of a link.
using ResourceIndex = IndexOf<struct ResourceTag>;
constexpr ResourceIndex node_resource(NodeIndex node) { return 3 * node; }
constexpr ResourceIndex link_resource(LinkIndex link, bool from_b) { return 3 * link + (from_b ? 2 : 1); }
constexpr bool is_link_resource(ResourceIndex resource) { return resource % 3 != 0; }
constexpr std::uint32_t index_of_resource(ResourceIndex resource) { return resource / 3; }
// The other direction of the same link.
constexpr ResourceIndex opposite(ResourceIndex link) { return link_resource(link / 3, link % 3 == 1); }
constexpr PartIndex part_of(ResourceIndex resource) {
  return is_link_resource(resource) ? link_part(resource / 3) : node_part(resource / 3);
}

// An upper bound on the tail of an extra delay J >= 0. The default is no delay.
struct Jitter {
  struct Point {
    double us = 0;
    double tail = 0;
    bool operator==(const Point&) const = default;

    TAGS(us = 1, tail = 2);
  };

  std::string name;
  double exponential_p99_us = 0;  // positive for an exponential profile, which has no table
  std::vector<Point> table;       // times ascend, tails never rise

  // The bound on P(J > us).
  [[nodiscard]] double exceeds(double us) const;
  bool operator==(const Jitter&) const = default;

  TAGS(name = 1, exponential_p99_us = 2, table = 3);
};

enum class NodeKind : std::uint8_t { device, edge, network_switch };

// The two queues in which a port keeps reserved frames. It serves the small one first.
enum class QueueClass : std::uint8_t { large, small };

struct Node {
  std::string id;
  NodeKind kind = NodeKind::device;
  std::string zone;
  std::int32_t lanes = 0;
  std::vector<std::string> labels;
  JitterIndex jitter = kNoJitter;
  bool removed = false;
  std::optional<std::int32_t> memory_mb;  // for programs; no limit by default
  std::string description;
  // A passive switch runs no agent, and forwards each packet as it comes (model/segment.h).
  bool passive = false;
  std::int64_t buffer_bytes = 0;  // of a passive switch: the memory that reserved frames are sure to get
  std::optional<std::int64_t> port_buffer_bytes;  // the most of that which one port can use
  std::optional<JitterIndex> stall;               // the time that it may lose while it paces one message
  std::optional<std::int32_t> send_window_us;     // how far ahead of its pace it may send
  std::vector<NodeIndex> hosts;                   // of a device that runs no agent: where its programs may run
  std::optional<std::int32_t> carry_mbps;         // the real frames that its agent can take in and send (model/carry.h)
  std::optional<QueueClass> queue_class;          // of a hosted device: that of its stretches, by default large
  bool operator==(const Node&) const = default;

  TAGS(id = 1, kind = 2, zone = 3, lanes = 4, labels = 5, jitter = 6, removed = 7, memory_mb = 8, description = 9,
       passive = 10, buffer_bytes = 11, port_buffer_bytes = 12, stall = 13, send_window_us = 14, hosts = 15,
       carry_mbps = 16, queue_class = 30);
};

// The number of one of the trees with which passive switches are configured (model/trees.h).
using TreeIndex = std::uint8_t;

struct TreeList {
  std::vector<TreeIndex> numbers;  // ascending
  bool operator==(const TreeList&) const = default;

  TAGS(numbers = 1);
};

// The IPv4 address of a network card on tree 0. Each further tree has the next subnet of the same size.
struct CardAddress {
  std::uint32_t ip = 0;
  std::uint8_t prefix_bits = 0;
  bool operator==(const CardAddress&) const = default;

  TAGS(ip = 1, prefix_bits = 2);
};

struct Link {
  std::string id;
  NodeIndex a = 0;
  NodeIndex b = 0;
  double mbps = 0;
  double reservable = 1;
  std::int32_t slot_bytes = 0;  // floor(mbps * slot_us / 8 * reservable), worked out in exact decimals
  std::int32_t delay_us = 0;
  JitterIndex jitter = kNoJitter;
  bool removed = false;
  std::string description;
  // In a segment: the most foreign bytes that can get ahead of a reserved frame in one of its two queues.
  std::optional<std::int32_t> other_bytes;
  // The trees whose frames it carries. In a Plant, every link between two passive switches has them.
  std::optional<TreeList> trees;
  std::optional<CardAddress> address;  // of the end that is no passive switch
  std::string mac;                     // of a hosted device at one end
  std::string a_port;                  // the names of the ports or cards, for those who set the network up
  std::string b_port;
  bool operator==(const Link&) const = default;

  TAGS(id = 1, a = 2, b = 3, mbps = 4, reservable = 5, slot_bytes = 6, delay_us = 7, jitter = 8, removed = 9,
       description = 10, other_bytes = 11, trees = 12, address = 13, mac = 14, a_port = 15, b_port = 16);
};

inline constexpr std::int32_t kMaxSlots = 20'000;  // in a hyperperiod

struct Timing {
  std::int32_t cycle_us = 0;
  std::int32_t slot_us = 0;
  std::int32_t hyperperiod_us = 0;
  std::int32_t clock_error_us = 0;
  bool jitter_independent = false;

  [[nodiscard]] std::int32_t slots() const { return hyperperiod_us / slot_us; }
  bool operator==(const Timing&) const = default;

  TAGS(cycle_us = 1, slot_us = 2, hyperperiod_us = 3, clock_error_us = 4, jitter_independent = 5);
};

// How senders cut and mark the packets of segments.
struct PacketFormat {
  std::int32_t mtu = 1'500;  // the most bytes in one IP packet
  std::int32_t dscp = 46;
  std::int32_t pcp = 5;
  // The mark of the small class. Both are zero in a plant that has only the large one.
  std::int32_t small_dscp = 0;
  std::int32_t small_pcp = 0;
  bool operator==(const PacketFormat&) const = default;

  [[nodiscard]] bool has_small_class() const { return small_dscp != 0; }
  [[nodiscard]] std::int32_t dscp_of(QueueClass queue) const { return queue == QueueClass::small ? small_dscp : dscp; }
  [[nodiscard]] std::int32_t pcp_of(QueueClass queue) const { return queue == QueueClass::small ? small_pcp : pcp; }

  TAGS(mtu = 1, dscp = 2, pcp = 3, small_dscp = 4, small_pcp = 5);
};

// What plant.json says, already checked.
struct Layout {
  std::string name;
  Timing timing;
  std::vector<Jitter> profiles;
  std::vector<Node> nodes;
  std::vector<Link> links;
  std::string description;
  std::vector<std::int32_t> former_cycles_us;  // newest first; a retried request may have been read with one
  PacketFormat packets;
  std::optional<std::int32_t> max_trees;  // that the passive switches can be configured with
  bool operator==(const Layout&) const = default;

  TAGS(name = 1, timing = 2, profiles = 3, nodes = 4, links = 5, description = 6, packets = 7, max_trees = 8,
       former_cycles_us = 20);
};

class Trees;

// A layout with the look-ups that its users share. Immutable, so any thread may read it.
class Plant {
 public:
  // One link, as seen from a node that it leaves.
  struct Port {
    NodeIndex to;
    LinkIndex link;
    ResourceIndex out;
    ResourceIndex in;
  };

  // Chooses the trees that the layout leaves open (model/tree_choice.h).
  explicit Plant(Layout layout);
  Plant(const Plant&) = delete;
  Plant& operator=(const Plant&) = delete;

  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] const Timing& timing() const { return layout_.timing; }
  [[nodiscard]] const std::vector<Node>& nodes() const { return layout_.nodes; }
  [[nodiscard]] const std::vector<Link>& links() const { return layout_.links; }
  [[nodiscard]] std::span<const Port> ports(NodeIndex node) const { return ports_[node]; }
  [[nodiscard]] const Jitter& jitter(JitterIndex index) const;

  // Bounds for tables that are indexed by part or by resource. Not every index below them is in use.
  [[nodiscard]] std::size_t part_bound() const { return capacity_.size() / 3 * 2; }
  [[nodiscard]] std::size_t resource_bound() const { return capacity_.size(); }
  // Whether the index names a part or a zone that is there and not removed.
  [[nodiscard]] bool has_part(PartIndex part) const;
  [[nodiscard]] const std::string& part_id(PartIndex part) const;

  // Bytes or lanes in each slot.
  [[nodiscard]] std::int32_t capacity(ResourceIndex resource) const { return capacity_[resource]; }
  // Where a message is before and after it uses a resource. Both are the node itself for an edge node's lanes.
  [[nodiscard]] NodeIndex from(ResourceIndex resource) const { return end_of(resource, resource % 3 - 1); }
  [[nodiscard]] NodeIndex to(ResourceIndex resource) const { return end_of(resource, 2 - resource % 3); }
  // The same small number for nodes of the same zone. It may differ in another version of the plant.
  [[nodiscard]] std::uint32_t zone_of(NodeIndex node) const { return zones_[node]; }
  [[nodiscard]] PartIndex zone_part_of(NodeIndex node) const { return zone_by_node_[node]; }
  // The zones that have a node, in the order of their first nodes.
  [[nodiscard]] std::span<const PartIndex> zone_parts() const { return zone_parts_; }
  // Ascending. None for a zone that the plant does not have.
  [[nodiscard]] std::span<const NodeIndex> nodes_in(PartIndex zone) const;
  // Whether the loss of `lost`, which is a part or a zone, is the loss of this node.
  [[nodiscard]] bool goes_with(NodeIndex node, PartIndex lost) const {
    return lost == (is_zone_part(lost) ? zone_part_of(node) : node_part(node));
  }

  // Whether any switch is passive, or any device has a host.
  [[nodiscard]] bool has_segments() const { return !roles_.empty(); }
  [[nodiscard]] bool is_passive(NodeIndex node) const { return has_segments() && roles_[node] == Role::passive; }
  [[nodiscard]] bool is_hosted(NodeIndex node) const { return has_segments() && roles_[node] == Role::hosted; }
  // Whether it is a link with a passive switch or a hosted device at one end. Such a link is booked by rate, and not
  // slot by slot.
  [[nodiscard]] bool is_paced(ResourceIndex resource) const {
    return has_segments() && is_link_resource(resource) &&
           (roles_[from(resource)] != Role::plain || roles_[to(resource)] != Role::plain);
  }
  // Only for a plant that has segments.
  [[nodiscard]] const Trees& trees() const { return *trees_; }

  // The node whose agent hosts this one: a device's first switch, or else its first edge node. For any other node,
  // and for a device with a paced link, it is the node itself.
  [[nodiscard]] NodeIndex home(NodeIndex node) const;

  // Every label that an edge node has, once.
  [[nodiscard]] std::span<const std::string_view> edge_labels() const { return edge_labels_; }
  // Those of them that equal this one apart from capitals, spaces and punctuation.
  [[nodiscard]] std::span<const std::string_view> spellings_of(std::string_view label) const;

  // Removed parts are not found.
  [[nodiscard]] std::optional<NodeIndex> find_node(std::string_view id) const;
  [[nodiscard]] std::optional<LinkIndex> find_link(std::string_view id) const;
  // The same plant with its removed parts back in their places, unless another has taken the id. It is only for reading
  // what was written earlier. Null if none is removed.
  [[nodiscard]] const std::shared_ptr<const Plant>& with_removed_parts() const;

 private:
  enum class Role : std::uint8_t { plain, passive, hosted };

  [[nodiscard]] NodeIndex end_of(ResourceIndex resource, std::uint32_t end) const {
    return is_link_resource(resource) ? ends_[index_of_resource(resource)][end]
                                      : NodeIndex(index_of_resource(resource));
  }

  Layout layout_;
  std::vector<std::array<NodeIndex, 2>> ends_;  // of each link, apart from the rest so that they stay in the cache
  std::vector<std::uint32_t> zones_;
  std::vector<PartIndex> zone_by_node_;
  std::vector<PartIndex> zone_parts_;
  absl::flat_hash_map<PartIndex, std::vector<NodeIndex>> nodes_by_zone_;
  std::vector<Role> roles_;  // by node; empty if all are plain
  std::vector<std::vector<Port>> ports_;
  std::vector<std::int32_t> capacity_;
  std::shared_ptr<const Trees> trees_;
  absl::flat_hash_map<std::string_view, NodeIndex> node_by_id_;
  absl::flat_hash_map<std::string_view, LinkIndex> link_by_id_;
  std::vector<std::string_view> edge_labels_;
  absl::flat_hash_map<std::string, std::vector<std::string_view>> spellings_;
  mutable std::once_flag has_restored_;
  mutable std::shared_ptr<const Plant> restored_;
};

using PlantPtr = std::shared_ptr<const Plant>;

}  // namespace hollowmere

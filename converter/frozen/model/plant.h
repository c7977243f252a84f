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

#include "converter/frozen/base/index.h"
#include "converter/frozen/base/tags.h"
#include "converter/frozen/base/time.h"

namespace frozen {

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

// A resource is what has slots: an edge node's lanes, or one direction of a link.
using ResourceIndex = IndexOf<struct ResourceTag>;
constexpr ResourceIndex node_resource(NodeIndex node) { return 3 * node; }
constexpr ResourceIndex link_resource(LinkIndex link, bool from_b) { return 3 * link + (from_b ? 2 : 1); }
constexpr bool is_link_resource(ResourceIndex resource) { return resource % 3 != 0; }
constexpr std::uint32_t index_of_resource(ResourceIndex resource) { return resource / 3; }
constexpr PartIndex part_of(ResourceIndex resource) {
  return is_link_resource(resource) ? link_part(resource / 3) : node_part(resource / 3);
}

// An upper bound on the tail of an extra delay J >= 0. The default is no delay.
struct Jitter {
  struct Point {
    double us = 0;
    double tail = 0;
    bool operator==(const Point&) const = default;

    FROZEN_TAGS(us = 1, tail = 2);
  };

  std::string name;
  double exponential_p99_us = 0;  // positive for an exponential profile, which has no table
  std::vector<Point> table;       // times ascend, tails never rise

  // The bound on P(J > us).
  [[nodiscard]] double exceeds(double us) const;
  bool operator==(const Jitter&) const = default;

  FROZEN_TAGS(name = 1, exponential_p99_us = 2, table = 3);
};

enum class NodeKind : std::uint8_t { device, edge, network_switch };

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
  bool operator==(const Node&) const = default;

  FROZEN_TAGS(id = 1, kind = 2, zone = 3, lanes = 4, labels = 5, jitter = 6, removed = 7, memory_mb = 8,
              description = 9);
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
  bool operator==(const Link&) const = default;

  FROZEN_TAGS(id = 1, a = 2, b = 3, mbps = 4, reservable = 5, slot_bytes = 6, delay_us = 7, jitter = 8, removed = 9,
              description = 10);
};

struct Timing {
  std::int32_t cycle_us = 0;
  std::int32_t slot_us = 0;
  std::int32_t hyperperiod_us = 0;
  std::int32_t clock_error_us = 0;
  bool jitter_independent = false;

  [[nodiscard]] std::int32_t slots() const { return hyperperiod_us / slot_us; }
  bool operator==(const Timing&) const = default;

  FROZEN_TAGS(cycle_us = 1, slot_us = 2, hyperperiod_us = 3, clock_error_us = 4, jitter_independent = 5);
};

// What plant.json says, already checked.
struct Layout {
  std::string name;
  Timing timing;
  std::vector<Jitter> profiles;
  std::vector<Node> nodes;
  std::vector<Link> links;
  std::string description;
  bool operator==(const Layout&) const = default;

  FROZEN_TAGS(name = 1, timing = 2, profiles = 3, nodes = 4, links = 5, description = 6);
};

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
  // Whether the index names a part that is there and not removed.
  [[nodiscard]] bool has_part(PartIndex part) const;
  [[nodiscard]] const std::string& part_id(PartIndex part) const;

  // Bytes or lanes in each slot.
  [[nodiscard]] std::int32_t capacity(ResourceIndex resource) const { return capacity_[resource]; }
  // Where a message is before and after it uses a resource. Both are the node itself for an edge node's lanes.
  [[nodiscard]] NodeIndex from(ResourceIndex resource) const { return end_of(resource, resource % 3 - 1); }
  [[nodiscard]] NodeIndex to(ResourceIndex resource) const { return end_of(resource, 2 - resource % 3); }

  // The node whose agent hosts this one: a device's first switch, or else its first edge node; otherwise the node
  // itself.
  [[nodiscard]] NodeIndex home(NodeIndex node) const;

  [[nodiscard]] std::optional<LinkIndex> find_link(std::string_view id) const;

 private:
  [[nodiscard]] NodeIndex end_of(ResourceIndex resource, std::uint32_t end) const {
    return is_link_resource(resource) ? ends_[index_of_resource(resource)][end]
                                      : NodeIndex(index_of_resource(resource));
  }

  Layout layout_;
  std::vector<std::array<NodeIndex, 2>> ends_;  // of each link, apart from the rest so that they stay in the cache
  std::vector<std::uint32_t> zones_;
  std::vector<std::vector<Port>> ports_;
  std::vector<std::int32_t> capacity_;
  absl::flat_hash_map<std::string_view, NodeIndex> node_by_id_;
  absl::flat_hash_map<std::string_view, LinkIndex> link_by_id_;
  std::vector<std::string_view> edge_labels_;
  absl::flat_hash_map<std::string, std::vector<std::string_view>> spellings_;
  mutable std::once_flag has_restored_;
  mutable std::shared_ptr<const Plant> restored_;
};

using PlantPtr = std::shared_ptr<const Plant>;

}  // namespace frozen

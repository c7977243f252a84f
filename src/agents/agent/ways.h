#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "protocol/management.h"

namespace hollowmere::agent {

// The ways across passive switches that this agent's grants and probes use.
//
// Each gets a link index above those of all cables, and a port at each of its ends that is here. So the rest of the
// agent takes it for a link. The index means nothing to another process, to which a way has a protocol::LinkName.
class Ways {
 public:
  using Port = protocol::Slice::Port;
  using Links = absl::InlinedVector<LinkIndex, 4>;

  // Stands for the probes, as the user of their ways.
  static constexpr GrantId kProbes = UINT64_MAX;

  static bool is_way(LinkIndex link) { return link >= kFirstIndex; }

  // Call it with each Slice.
  void set_nodes(const protocol::Slice& slice);
  void set_contact(protocol::Contact contact);
  // Its address is empty if it has never been told.
  [[nodiscard]] protocol::Contact contact_of(NodeIndex node) const;
  // The grant uses these ways from now on, and no others. Returns their indexes, and adds the ports that are new.
  Links use(GrantId grant, std::span<const protocol::WayView> ways, Micros now_local, std::vector<Port>& opened);
  void release(GrantId grant, Micros now_local);
  // Closes the ways that have been unused for a while. Their far ends may hear later that a grant has gone.
  [[nodiscard]] std::vector<LinkIndex> close_unused(Micros now_local);

  [[nodiscard]] std::vector<Port> ports() const;
  // Whether a port that was open already has changed since the last call.
  bool take_change() { return std::exchange(has_changed_, false); }
  [[nodiscard]] bool is_used(LinkIndex way) const;
  // None unless a grant here has crossed it.
  [[nodiscard]] std::optional<LinkIndex> index_of(protocol::LinkName way) const;

 private:
  static constexpr std::uint32_t kFirstIndex = 1 << 28;

  struct Entry {
    protocol::WayView view;
    Micros released_local = 0;
  };

  void add_ports(LinkIndex index, const protocol::WayView& way, std::vector<Port>& ports) const;

  absl::flat_hash_set<NodeIndex> nodes_;
  absl::flat_hash_map<NodeIndex, protocol::Contact> contacts_;
  // A way keeps its index when it is closed, so nothing that is left of it can be taken for another's.
  absl::flat_hash_map<protocol::LinkName, LinkIndex> indexes_;
  std::vector<std::uint32_t> users_;  // in the order of the indexes
  absl::btree_map<LinkIndex, Entry> open_;
  absl::flat_hash_map<GrantId, Links> used_by_;
  Micros next_sweep_local_ = -kNever;
  bool has_changed_ = false;
};

}  // namespace hollowmere::agent

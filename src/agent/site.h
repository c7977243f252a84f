#pragma once

#include <absl/container/node_hash_map.h>
#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "agent/clocks.h"
#include "agent/neighbour.h"
#include "base/prefetch.h"

namespace hollowmere::agent {

// What the recent slots of one resource have really carried, whatever the grants say.
class SlotMeter {
 public:
  // Whether the slot still had that much. One too old to be remembered has.
  bool spend(std::int64_t slot, std::int64_t amount, std::int32_t capacity) {
    if (ring_.empty()) ring_.resize(kSlots);
    const auto number = static_cast<std::uint32_t>(slot);
    Slot& kept = ring_[number % kSlots];
    if (kept.number != number) {
      if (kept.used > 0 && static_cast<std::int32_t>(number - kept.number) < 0) return true;
      kept = {number, 0};
    }
    if (amount > capacity - kept.used) return false;
    kept.used += static_cast<std::int32_t>(amount);
    return true;
  }

  // So many slots before `end`.
  void prefetch(std::int64_t end, std::size_t count) const {
    if (ring_.empty()) return;
    const std::size_t after = static_cast<std::uint32_t>(end - 1) % kSlots + 1;
    count = std::min(count, after);
    hollowmere::prefetch<Access::write>(ring_.data() + after - count, count);
  }

 private:
  static constexpr std::size_t kSlots = 256;

  struct Slot {
    std::uint32_t number = 0;  // its low bits
    std::int32_t used = 0;
  };
  std::vector<Slot> ring_;
};

// A node in this process.
struct Host {
  NodeIndex index = 0;
  Node node;
  SlotMeter lanes;
  bool silent = false;
  bool waking = false;  // restored, but silent until the table is known to be current
  Micros skew_us = 0;
};

// One end of a link, at a node in this process.
struct Port {
  LinkIndex index = 0;
  Link link;
  bool silent = false;             // at both ends, if both are here
  Port* twin = nullptr;            // the far end, if that is here too
  Neighbour* neighbour = nullptr;  // otherwise its agent, if that has an address
  SlotMeter bytes;

  Host* host = nullptr;
  Moment heard;
  Micros introduced_local = -kNever;  // when it got the far end's address
  Micros told_deaf_awake = -kNever;   // when the far end last said that it does not hear this one
  protocol::Pace far;
  bool accused = false;
  bool lossy = false;  // keep-alives have gone missing, and not just come late, since it was last heard
  std::array<Micros, 3> outages_local{-kNever, -kNever, -kNever};  // the ends of the latest, oldest first

  [[nodiscard]] bool works() const { return !silent && !host->silent; }

  // Slots that began before the link was narrowed keep their capacity, for the frames that are still held.
  std::int32_t former_bytes = 0;
  Micros narrowed_us = -kNever;
  [[nodiscard]] std::int32_t capacity_at(Micros plant_us) const {
    return plant_us <= narrowed_us ? former_bytes : link.slot_bytes;
  }
};

// The same link in the other direction.
constexpr ResourceIndex reversed(ResourceIndex link) { return link % 3 == 1 ? link + 1 : link - 1; }

// This process's share of the plant, with its simulated faults.
class Site {
 public:
  explicit Site(std::uint64_t boot) : streams_(static_cast<std::uint32_t>(boot)) {}

  // Keeps the state of what stays. Throws DecodeError, and changes nothing, if the slice makes no sense.
  void set(const protocol::Slice& slice, const Moment& now);
  // Not for a cut. Nodes that are restored go on waking until `wake`. Throws InputError, and changes nothing.
  void apply(const Fault& fault);
  void wake();

  [[nodiscard]] bool known() const { return timing_.slot_us > 0; }
  [[nodiscard]] const Timing& timing() const { return timing_; }
  [[nodiscard]] const Jitter& jitter(JitterIndex index) const { return profiles_[index + 1]; }

  // Null if it is not here. A port is found by the direction that leaves it.
  [[nodiscard]] Host* host(NodeIndex node) { return find(hosts_, node); }
  [[nodiscard]] Port* port(ResourceIndex out) { return find(ports_, out); }
  [[nodiscard]] Neighbour* neighbour(std::string_view address);

  [[nodiscard]] const std::vector<Host*>& hosts() const { return host_order_; }
  [[nodiscard]] const std::vector<Port*>& ports() {
    catch_up_ports();
    return port_order_;
  }
  [[nodiscard]] auto& neighbours() { return neighbours_; }
  // The links with both ends here.
  [[nodiscard]] Bundle& inner() { return inner_; }
  // No node or link here is silent, and no clock is skewed.
  [[nodiscard]] bool faultless() const { return faultless_; }

 private:
  template <class T>
  static T* find(absl::node_hash_map<std::uint32_t, T>& table, std::uint32_t key) {
    const auto found = table.find(key);
    return found == table.end() ? nullptr : &found->second;
  }

  void set_hosts(const protocol::Slice& slice);
  void set_ports(const protocol::Slice& slice, const Moment& now);
  void list_bundles();
  void catch_up_ports();
  void look_for_faults();

  std::uint32_t streams_;
  bool faultless_ = true;
  Bundle inner_;
  Timing timing_;
  std::vector<Jitter> profiles_;  // no jitter comes first
  absl::node_hash_map<NodeIndex, Host> hosts_;
  absl::node_hash_map<ResourceIndex, Port> ports_;
  std::vector<Host*> host_order_;
  std::vector<Port*> port_order_;
  std::map<std::string, Neighbour, std::less<>> neighbours_;
};

}  // namespace hollowmere::agent

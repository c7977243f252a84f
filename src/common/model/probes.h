#pragma once

// A probe is a way (model/ways.h) on which two agents exchange keep-alives even while no chain uses it. Passive
// switches report nothing, so the probes that fall silent together are all that shows which link or switch has failed.

#include <span>
#include <vector>

#include "base/clocks.h"
#include "model/ways.h"

namespace hollowmere {

// A host pings each of its hosted devices so often, along each stretch (agent/device_watch.h).
inline constexpr Duration kPingEvery = std::chrono::milliseconds(50);
// A heartbeat vouches for a stretch only if a ping that left within this time has been answered.
inline constexpr Duration kEchoCountsFor = 3 * kPingEvery;

// The ledger stores them with the plant, so every controller has the same ones. They are chosen so that:
// - If any way between two agents passes one part and avoids another, then so does a probe. So each part has its own
//   pattern of silence, and no single failure hides another part, as far as the plant's trees allow.
// - The agents on one switch watch each other in a circle.
// - A switch is also crossed by a probe between other switches' agents, and the border of a zone by one between other
// zones'.
// - Each agent that is no device has a witness in another zone, or else on another switch, who may outlive it.
class Probes {
 public:
  Probes() = default;
  // `chosen` is as all().
  Probes(const Plant& plant, std::vector<Way> chosen);

  // Each by its undirected name, ascending.
  [[nodiscard]] std::span<const Way> all() const { return all_; }
  // Those that end at the node, by the same names.
  [[nodiscard]] std::span<const Way> at(NodeIndex node) const {
    return node < by_node_.size() ? by_node_[node] : std::span<const Way>();
  }
  // All ways between hosted devices and their hosts, ascending. These are no probes, since a device may answer no ping.
  [[nodiscard]] std::span<const Way> stretches() const { return stretches_; }
  // Those that end at the host or the device.
  [[nodiscard]] std::span<const Way> stretches_at(NodeIndex node) const {
    return node < stretches_by_node_.size() ? stretches_by_node_[node] : std::span<const Way>();
  }
  // The devices that have it among their hosts, ascending.
  [[nodiscard]] std::span<const NodeIndex> devices_of(NodeIndex host) const {
    return host < devices_by_host_.size() ? devices_by_host_[host] : std::span<const NodeIndex>();
  }
  // Whether any probe passes the link or the passive switch.
  [[nodiscard]] bool pass(PartIndex part) const { return part < is_passed_.size() && is_passed_[part]; }

 private:
  std::vector<Way> all_;
  std::vector<std::vector<Way>> by_node_;
  std::vector<bool> is_passed_;
  std::vector<Way> stretches_;
  std::vector<std::vector<Way>> stretches_by_node_;
  std::vector<std::vector<NodeIndex>> devices_by_host_;
};

// Chosen at the first call, which takes seconds in a large plant, and kept with the plant. Any thread may call it.
const Probes& probes_of(const Plant& plant);
// A plant whose probes have been chosen before, if any are given. Throws DecodeError if they are not its ways.
PlantPtr stored_plant(Layout layout, std::optional<std::vector<Way>> probes);
// Whether the two differ only in hosted devices, and in what else has no bearing on the choice.
bool need_the_same_probes(const Plant& one, const Plant& other);

// The work of that choice, as the number of times that it looks at a link. It gives up soon after `most`.
std::int64_t steps_to_choose_probes(const Plant& plant, std::int64_t most);

// Whether the part's failure would be noticed. That is not so for a hosted device, or for a link or a passive switch
// that lies on no way between two agents.
bool has_witness(const Plant& plant, PartIndex part);

// The links and passive switches of a way, in order, without the nodes at its ends.
std::vector<PartIndex> parts_between_ends(const Plant& plant, std::span<const ResourceIndex> links);

}  // namespace hollowmere

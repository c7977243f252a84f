#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <algorithm>

#include "analysis/hop_timing.h"
#include "analysis/proof.h"
#include "model/graph.h"
#include "model/passive.h"
#include "model/seats.h"
#include "model/segment.h"
#include "model/state.h"
#include "model/state_copy.h"
#include "model/walk.h"
#include "model/ways.h"

namespace hollowmere::analysis {
namespace {

using Fault = std::optional<std::string>;

Fault timing_fault(const Plant& plant, const Spec& spec, const Grant& grant) {
  const Timing& timing = plant.timing();
  if (!spec.rate.is_valid_for(spec.period_us) || spec.period_us % timing.slot_us != 0 ||
      timing.hyperperiod_us % (spec.rate ? spec.rate.pattern_us() : spec.period_us) != 0) {
    return fmt::format("the period of {} us does not fit the plant's slots", spec.period_us);
  }
  if (grant.period_us != spec.period_us || grant.rate != spec.rate) return "the grant's period is not the spec's";
  if (grant.release_us % timing.slot_us != 0 || grant.release_us < 0 || grant.release_us >= spec.period_us ||
      spec.release_us.value_or(grant.release_us) != grant.release_us) {
    return fmt::format("a release at {} us is not allowed", grant.release_us);
  }
  return std::nullopt;
}

Fault runs_fault(const Plant& plant, const Hop& hop, std::int64_t release) {
  const auto on_part = [&](std::string_view what) {
    return fmt::format("on {}, {}", plant.part_id(part_of(hop.resource)), what);
  };
  std::int64_t free_from = release;
  std::int64_t slots = 0;
  for (const Run& run : hop.runs) {
    if (run.count < 1 || run.amount < 1) return on_part("a run is empty");
    if (run.first < free_from) return on_part("runs overlap, are out of order or start before the release");
    if (!is_link_resource(hop.resource) && run.amount != 1) return on_part("a run does not hold exactly one lane");
    free_from = std::int64_t{run.first} + run.count;
    slots += run.count;
  }
  if (slots > kMaxHopSlots) return on_part(fmt::format("the runs have more than {} slots", kMaxHopSlots));
  return std::nullopt;
}

// Follows the messages from the sources.
class Follower {
 public:
  Follower(const Plant& plant, const Spec& spec, const Grant& grant)
      : plant_(plant), spec_(spec), grant_(grant), hops_(walk(spec, grant)) {}

  Fault follow() {
    const std::int64_t release = grant_.release_us / plant_.timing().slot_us;
    for (const WalkedHop& hop : hops_) {
      if (!plant_.has_part(part_of(hop.resource))) return "the path uses a link or a node that the plant does not have";
      if (std::ranges::any_of(hop.after(), [&](HopIndex before) { return before >= hop.index; }))
        return "a hop follows one that is not before it";
      if (Fault fault = runs_fault(plant_, *hop.hop, release)) return fault;
      if (leaves_too_soon(hop)) return "a state is sent back before the deadline of the frame before";
      if (Fault fault = hop.is_job() ? compute(hop) : send(hop)) return fault;
      if (!plant_.has_segments() && !hop.hop->is_paced()) continue;
      if (Fault fault = pacing_fault(hop)) return fault;
    }
    if (std::ranges::count_if(grant_.hops, &Hop::seats) != std::ssize(grant_.seats)) return "only a stage has seats";
    if (Fault fault = plant_.has_segments() ? segments_fault() : std::nullopt) return fault;
    const auto is_too_small = [&](const Payload& booked) {
      return has_message(spec_, booked.message) && booked.bytes < bytes_of(spec_, booked.message);
    };
    if (std::ranges::any_of(grant_.payloads, is_too_small)) return "its agents are booked for smaller messages";
    return ends_fault();
  }

 private:
  [[nodiscard]] const Node& node_after(HopIndex hop) const { return plant_.nodes()[plant_.to(hops_[hop].resource)]; }
  [[nodiscard]] bool is_without(NodeIndex node) const { return std::ranges::count(grant_.without, node) > 0; }
  [[nodiscard]] bool leaves_too_soon(const WalkedHop& hop) const {
    return hop.after().empty() && !hop.runs().empty() &&
           Micros{hop.runs().front().first} * plant_.timing().slot_us <
               Micros{grant_.release_us} + delay_of(spec_, hop.message);
  }

  [[nodiscard, gnu::always_inline]] Fault send(const WalkedHop& hop) const {
    const std::span<const HopIndex> after = hop.after();
    const std::string& link = plant_.part_id(part_of(hop.resource));
    if (after.size() > 1 || (!after.empty() && hops_[after[0]].message != hop.message))
      return fmt::format("link {} does not carry one message", link);
    if (after.empty() && !(is_from_source(hop.message) && has_message(spec_, hop.message)))
      return fmt::format("link {} follows no hop, and does not leave a source", link);
    const NodeIndex at = after.empty() ? source_of(hop.message) : plant_.to(hops_[after[0]].resource);
    const Node& here = plant_.nodes()[at];
    if (plant_.from(hop.resource) != at) return fmt::format("link {} does not continue from {}", link, here.id);
    if (!after.empty() && !hops_[after[0]].is_job() && here.kind != NodeKind::network_switch && !relays(hop))
      return fmt::format("{} forwards but is no switch", here.id);
    if (node_after(hop.index).removed) return fmt::format("{} has been removed", node_after(hop.index).id);
    return std::nullopt;
  }

  // A host passes on what its device sends, and what is for its device.
  [[nodiscard]] bool relays(const WalkedHop& hop) const {
    return plant_.is_hosted(segment_at(grant_.hops, hop.after().front()).sender(plant_)) ||
           plant_.is_hosted(segment_at(grant_.hops, hop.index).receiver(plant_));
  }

  [[nodiscard]] Fault pacing_fault(const WalkedHop& hop) const {
    const std::string& link = plant_.part_id(part_of(hop.resource));
    const NodeIndex at = plant_.from(hop.resource);
    if (hop.hop->is_paced() != plant_.is_paced(hop.resource)) {
      return hop.hop->is_paced() ? fmt::format("link {} has agents at both ends, so it cannot be in a segment", link)
                                 : fmt::format("link {} lacks an agent at one end, so it must be in a segment", link);
    }
    if ((hop.hop->pacing == Pacing::onward) != plant_.is_passive(at)) {
      return plant_.is_passive(at) ? fmt::format("{} is passive, so no segment can start there", plant_.nodes()[at].id)
                                   : fmt::format("{} is not passive, so no segment can pass it", plant_.nodes()[at].id);
    }
    if (hop.hop->is_paced() && hop.runs().size() != 1) return fmt::format("the segment on {} must have one run", link);
    if (hop.hop->pacing == Pacing::onward &&
        (hop.after().front() + 1 != hop.index || hop.hop->runs != grant_.hops[hop.index - 1].runs ||
         hop.hop->queue_class != grant_.hops[hop.index - 1].queue_class))
      return fmt::format("link {} does not go on with the segment before it", link);
    return std::nullopt;
  }

  [[nodiscard]] Fault segment_fault(const Segment& segment) const {
    const NodeIndex sender = segment.sender(plant_);
    const NodeIndex receiver = segment.receiver(plant_);
    for (const auto& [device, other] : {std::pair(sender, receiver), std::pair(receiver, sender)}) {
      const Node& node = plant_.nodes()[device];
      if (plant_.is_hosted(device) && std::ranges::count(node.hosts, other) == 0)
        return fmt::format("{} is no host of {}", plant_.nodes()[other].id, node.id);
      if (plant_.is_hosted(device) && segment.queue_class() != class_of(node))
        return fmt::format("{} is in the {} class, and its stretch is not", node.id, name_of(class_of(node)));
    }
    const std::string& from = plant_.nodes()[sender].id;
    if (segment.queue_class() == QueueClass::small && !plant_.layout().packets.has_small_class())
      return fmt::format("the segment from {} is in the small class, which the plant does not have", from);
    if (!way_of(plant_, segment)) {
      return fmt::format("the segment from {} to {} is not one of the ways that the switches' trees offer", from,
                         plant_.nodes()[receiver].id);
    }
    const PacedMessage message = message_in(plant_, spec_, segment, hops_[segment.first].message);
    if (segment.hops.front().frame_bytes != message.largest_frame())
      return fmt::format("the segment from {} is booked for frames of another size", from);
    if (segment.run().count + message.slots_to_rest(segment.run().amount) > spec_.period_us / plant_.timing().slot_us)
      return fmt::format("the run from {} leaves its pacer no time to rest before the next instance", from);
    return std::nullopt;
  }

  [[nodiscard]] Fault segments_fault() const {
    absl::flat_hash_set<std::tuple<NodeIndex, Message, std::uint16_t>> pacers;
    for (const Segment& segment : segments_of(grant_.hops)) {
      if (Fault fault = segment_fault(segment)) return fault;
      const NodeIndex sender = segment.sender(plant_);
      const std::uint16_t pacer = segment.hops.front().pacer;
      if (plant_.is_hosted(sender) && pacer != 0)
        return fmt::format("{} runs no agent, so it has only pacer 0", plant_.nodes()[sender].id);
      if (!pacers.emplace(sender, hops_[segment.first].message, pacer).second)
        return fmt::format("{} sends a message twice through one pacer", plant_.nodes()[sender].id);
    }
    return std::nullopt;
  }

  Fault compute(const WalkedHop& hop) {
    const NodeIndex index = index_of_resource(hop.resource);
    const Node& node = plant_.nodes()[index];
    const auto is_here = [&](HopIndex before) { return plant_.to(hops_[before].resource) == index; };
    if (node.kind != NodeKind::edge || is_from_source(hop.message) || !has_message(spec_, hop.message) ||
        hop.after().empty() || !std::ranges::all_of(hop.after(), is_here)) {
      return fmt::format("no stage can run on {} at this point of the path", node.id);
    }
    if (std::ranges::count(made_, hop.message) > 0) return fmt::format("stage {} runs twice", hop.stage());
    made_.push_back(hop.message);
    const Stage& stage = spec_.stages[hop.stage()];
    if (!may_run(plant_, stage, index))
      return fmt::format("{} does not meet the needs of stage {}", node.id, hop.stage());
    if (!gets_its_inputs(hop)) return fmt::format("stage {} does not get its inputs", hop.stage());
    if (hop.hop->seats > 0) return seat_fault(hop, stage, node);
    if (stage.min_inputs > 0 && (hop.runs().size() != 1 || timing_of(plant_, spec_, grant_, hop).chances.size() != 1))
      return fmt::format("stage {} may lack inputs, so it must have one run of just its length", hop.stage());
    return std::nullopt;
  }

  [[nodiscard]] Fault seat_fault(const WalkedHop& job, const Stage& stage, const Node& node) const {
    const std::size_t seats = job.hop->seats;
    std::vector<std::int32_t> lengths = batch_slots_on(stage, node, plant_.timing().slot_us);
    if (seats < 2 || seats > lengths.size() || stage.program.empty())
      return fmt::format("stage {} states no time for a batch of {} on {}", job.stage(), seats, node.id);
    lengths.resize(seats);
    if (job.runs().size() != 1 || job.runs().front().count != lengths.back()) {
      return fmt::format("a batch of {} on {} has one run of just {} slots", seats, node.id, lengths.back());
    }
    if (std::ranges::count(grant_.seats, Seat{job.index, program_key(spec_, job.stage()), std::move(lengths)}) != 1)
      return fmt::format("its batch on {} is for another program, or for other times", node.id);
    return std::nullopt;
  }

  [[nodiscard]] bool gets_its_inputs(const WalkedHop& job) const {
    Messages lacking = inputs_of(spec_, job.stage());
    for (const HopIndex before : job.after()) {
      const auto* given = std::ranges::find(lacking, hops_[before].message);
      if (given == lacking.end()) return false;
      lacking.erase(given);
    }
    return lacking.empty() || (!grant_.without.empty() && job.after().size() >= inputs_needed(spec_, job.stage()));
  }

  [[nodiscard]] bool has_dead_end(const Sinks& sinks) const {
    absl::InlinedVector<bool, 32> is_taken(hops_.size());
    for (const WalkedHop& hop : hops_) {
      for (const HopIndex before : hop.after()) is_taken[before] = true;
    }
    for (const Sink& sink : sinks) {
      if (const std::optional<HopIndex> arrival = arrival_at(plant_, hops_, sink)) is_taken[*arrival] = true;
    }
    return std::ranges::count(is_taken, false) > 0;
  }

  [[nodiscard]] Fault ends_fault() const {
    const Sinks sinks = sinks_of(spec_);
    std::size_t served = 0;
    for (const Sink& sink : sinks) {
      const auto arrives = [&](const WalkedHop& hop) {
        return hop.message == sink.from && plant_.to(hop.resource) == sink.node;
      };
      // A device with both roles may lack only that of a source, and the hops tell.
      const bool is_source = std::ranges::count(sources_of(spec_), sink.node, &Source::node) > 0;
      if (is_without(sink.node) && !(is_source && std::ranges::any_of(hops_, arrives))) continue;
      if (std::ranges::count_if(hops_, arrives) != 1)
        return fmt::format("the path does not run every stage and end at the sink {}", plant_.nodes()[sink.node].id);
      ++served;
    }
    if (served == 0) return "it serves no sink";
    if (!grant_.wiring.empty() && has_dead_end(sinks)) return "a branch leads to no sink";
    for (const Source& source : served == sinks.size() ? sources_of(spec_) : Sources()) {
      if (!is_without(source.node) && std::ranges::count(hops_, sent_by(source.node), &WalkedHop::message) == 0)
        return fmt::format("it leaves out {} without saying so", plant_.nodes()[source.node].id);
    }
    return std::nullopt;
  }

  const Plant& plant_;
  const Spec& spec_;
  const Grant& grant_;
  Walk hops_;
  Messages made_;
};

bool is_device(const Plant& plant, NodeIndex node) {
  return plant.has_part(node_part(node)) && plant.nodes()[node].kind == NodeKind::device;
}

}  // namespace

bool has_labels(const Node& node, const Stage& stage) {
  return std::ranges::all_of(stage.needs, [&](const std::string& label) {
    return std::ranges::find(node.labels, label) != node.labels.end();
  });
}

bool allows(const Plant& plant, const Stage& stage, NodeIndex node) {
  if (const std::optional<NodeIndex> sink = sink_avoided_by(plant, stage)) return !keeps_states_of(plant, *sink, node);
  return stage.on.empty() || std::ranges::find(stage.on, node) != stage.on.end();
}

bool may_run(const Plant& plant, const Stage& stage, NodeIndex node) {
  return plant.nodes()[node].kind == NodeKind::edge && allows(plant, stage, node) &&
         has_labels(plant.nodes()[node], stage);
}

std::optional<std::string> path_fault(const Plant& plant, const Spec& spec, const Grant& grant) {
  if (Fault fault = timing_fault(plant, spec, grant)) return fault;
  if (!std::ranges::all_of(ends_of(spec), [&](NodeIndex end) { return is_device(plant, end); }) || grant.hops.empty())
    return "a path leads from a device to a device, over at least one hop";
  if (grant.hops.size() > kMaxHops) return fmt::format("it has more than {} hops", kMaxHops);
  if (!grant.wiring.empty() && grant.wiring.size() != grant.hops.size())
    return "its hops do not all say what they follow";
  if (grant.is_fallback() && grant.kept_at >= grant.hops.size()) return "it is a fallback with no hop of its own";
  return Follower(plant, spec, grant).follow();
}

}  // namespace hollowmere::analysis

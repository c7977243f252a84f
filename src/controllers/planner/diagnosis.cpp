#include "planner/diagnosis.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <algorithm>

#include "analysis/proof.h"
#include "analysis/survival.h"
#include "model/frames.h"
#include "model/levels.h"
#include "model/remnant.h"
#include "model/state.h"
#include "model/state_copy.h"
#include "model/walk.h"
#include "planner/link_table.h"
#include "planner/missing_programs.h"
#include "planner/own_slots.h"

namespace hollowmere::planner {
namespace {

constexpr SearchFilter kEmpty{.empty = true};
constexpr SearchFilter kEmptyAndHealthy{.empty = true, .barred = kBanned};

std::string name_of_resource(const Plant& plant, ResourceIndex resource) {
  if (!is_link_resource(resource)) return fmt::format("edge node {}", plant.part_id(part_of(resource)));
  return fmt::format("link {} from {} to {}", plant.part_id(part_of(resource)), plant.nodes()[plant.from(resource)].id,
                     plant.nodes()[plant.to(resource)].id);
}

std::string describe(const Plant& plant, const Shortage& shortage) {
  const bool link = is_link_resource(shortage.resource);
  const std::int64_t unit = link ? 1 : plant.timing().slot_us;
  return fmt::format("{} has {} of the {} {} that the chain needs", name_of_resource(plant, shortage.resource),
                     shortage.available * unit, shortage.needed * unit, link ? "bytes" : "us in a row");
}

class Diagnosis {
 public:
  Diagnosis(GrantSearch& search, const Spec& spec, const SearchResult& failure,
            std::span<const std::size_t> numbers = {})
      : search_(search), plant_(search.plant()), spec_(spec), failure_(failure), numbers_(numbers) {}

  Refusal run() {
    if (std::optional<Refusal> overloaded = spec_.attached ? short_of_carry() : std::nullopt)
      return std::move(*overloaded);
    const SearchResult on_empty = ask(spec_, kEmpty);
    if (on_empty.grant) return failure_.gave_up ? gave_up() : no_room(*on_empty.grant);
    const SearchResult on_healthy =
        search_.marks().any_closed() || spec_.attached ? ask(spec_, kEmptyAndHealthy) : on_empty;
    const auto hopeless = [](const SearchResult& result) {
      return result.ruled_out || (!result.routed && !result.gave_up);
    };
    if (on_healthy.grant) return on_empty.gave_up ? gave_up() : unhealthy(*on_healthy.grant);
    if (std::optional<Refusal> full = on_healthy.ruled_out ? std::nullopt : short_of_queue(on_healthy, true))
      return std::move(*full);
    if (!hopeless(on_healthy)) return gave_up();
    return on_healthy.routed ? too_tight(on_healthy) : no_route();
  }

 private:
  [[nodiscard]] std::size_t number_of(std::size_t stage) const { return numbers_.empty() ? stage : numbers_[stage]; }

  SearchResult ask(const Spec& spec, SearchFilter filter) {
    search_.allow_effort(spec);
    return search_.find(spec, filter);
  }

  const Route* any_route(const Spec& spec) {
    search_.allow_effort(spec);
    return search_.any_route(spec, kEmptyAndHealthy);
  }

  // If it has a place but for what the agents can carry.
  std::optional<Refusal> short_of_carry() {
    const SearchResult alone = ask(spec_, kEmptyAndHealthy);
    SearchFilter filter = alone.grant ? SearchFilter{} : kEmptyAndHealthy;
    filter.ignores_carry = true;
    const GrantPtr grant = ask(spec_, filter).grant;
    const auto overload = grant ? search_.carry().overload_by(*grant, filter.empty) : std::nullopt;
    return overload ? std::optional(refuse_at_agent(search_, *overload, filter.empty)) : std::nullopt;
  }

  // If a port of a segment held the search up. On an empty plant, that settles it only where nothing leads around.
  std::optional<Refusal> short_of_queue(const SearchResult& result, bool empty) {
    std::optional<Refusal> refusal = result.shortage ? refuse_at_port(search_, *result.shortage, empty) : std::nullopt;
    if (!refusal) return std::nullopt;
    if (empty) {
      const PartIndex link = part_of(result.shortage->resource);
      const bool is_avoidable = analysis::has_way_around(plant_, spec_, link, search_.stretches());
      refusal->reason = is_avoidable ? Reason::search_gave_up : Reason::impossible;
    }
    return with_guess(std::move(*refusal));
  }

  Refusal gave_up() {
    return with_guess({.reason = Reason::search_gave_up,
                       .message = "the search reached its limit before it found a place; there may be one"});
  }

  Refusal no_room(const Grant& ideal) {
    Refusal refusal{.reason = Reason::no_room, .message = "there is no room now"};
    const OwnSlotsFreed freed(search_.bookings(), spec_, spec_.release_us);
    if (std::optional<Refusal> no_memory = short_of_memory(false)) return std::move(*no_memory);
    for (std::size_t stage = 0; stage < spec_.stages.size() && !refusal.shortage; ++stage) {
      refusal.shortage = short_of_nodes(spec_.stages[stage], false);
    }
    const bool nowhere = refusal.shortage.has_value();
    if (!nowhere) refusal.shortage = scarcest_near(ideal);
    if (refusal.shortage->available >= refusal.shortage->needed) {
      const bool asks_again = !failure_.shortage && plant_.has_segments();
      if (std::optional<Refusal> full =
              short_of_queue(asks_again ? ask(spec_, {.takes_full_ports = true}) : failure_, false))
        return std::move(*full);
      if (!failure_.shortage) return gave_up();
      refusal.shortage = failure_.shortage;
      refusal.message += fmt::format(": {} at the time when it needs them", describe(plant_, *refusal.shortage));
    } else {
      refusal.message += fmt::format(": {}", describe(plant_, *refusal.shortage));
      if (!is_link_resource(refusal.shortage->resource))
        refusal.message += nowhere ? ", and no node has more" : ", and no node near it has more";
    }
    return with_guess(std::move(refusal));
  }

  Refusal unhealthy(const Grant& grant) {
    const AttachedPrograms& attached = search_.bookings().attached();
    if (std::optional<Refusal> missing = missing_program(plant_, attached, spec_)) return std::move(*missing);
    Refusal refusal{.reason = Reason::path_unhealthy};
    any_part(plant_, grant, [&](PartIndex part) {
      if ((search_.marks()[part] & kClosed) != 0) refusal.part = part;
      return refusal.part.has_value();
    });
    if (!refusal.part && !attached.can_run(grant))
      return with_guess({Reason::path_unhealthy, "only nodes on which its programs are not ready could carry it"});
    for (const Segment& segment : segments_of(grant.hops)) {
      if (refusal.part || !search_.marks().is_closed(way_of(plant_, segment))) continue;
      refusal.message =
          fmt::format("only ways that have fallen silent could carry it, such as one from {} to {}",
                      plant_.nodes()[segment.sender(plant_)].id, plant_.nodes()[segment.receiver(plant_)].id);
      return with_guess(std::move(refusal));
    }
    if (!refusal.part) return gave_up();
    refusal.message = fmt::format("only parts that are failed, doubted or cordoned could carry it, such as {} {}",
                                  is_link_part(*refusal.part) ? "link" : "node", plant_.part_id(*refusal.part));
    return with_guess(std::move(refusal));
  }

  Refusal too_tight(const SearchResult& on_empty) {
    if (on_empty.late >= kForever && !on_empty.shortage) return unprovable();
    return with_guess(
        {.reason = Reason::impossible,
         .message = fmt::format("a deadline of {} us cannot be proven even on an empty plant", spec_.deadline_us),
         .field = "deadline_us"});
  }

  // A table's last chance is one that no wait removes, and each hop with that table adds it.
  Refusal unprovable() {
    Refusal refusal{.reason = Reason::impossible,
                    .message = fmt::format("the jitter on its way is too likely to be unbounded for a max_miss of {}",
                                           spec_.max_miss),
                    .field = "max_miss"};
    Spec modest = spec_;
    modest.max_miss = 1;
    const Route* route = any_route(modest);
    if (route == nullptr) return refusal;
    std::vector<const Transit*> transits;
    const Topology& topology = search_.topology();
    for (const Leg& leg : *route) transits.push_back(&topology.transits()[topology.transit_after(leg.resource)]);
    const Transit& worst = *std::ranges::max(transits, {}, &Transit::floor);
    if (worst.exponential() || worst.floor() == 0) return refusal;
    const auto hops =
        std::ranges::count_if(transits, [&](const Transit* one) { return &one->jitter() == &worst.jitter(); });
    refusal.message += fmt::format(
        "; the profile {} ends at a chance of {:g}, on {} of its hops, and a longer measurement would lower that",
        worst.jitter().name, worst.floor(), hops);
    return refusal;
  }

  // Takes the demands away one by one, to find the one that no route can meet.
  Refusal no_route() {
    Refusal refusal{.reason = Reason::impossible, .message = "no route can carry it, even on an empty plant"};
    if (std::optional<Refusal> no_memory = short_of_memory(true)) return std::move(*no_memory);
    for (std::size_t index = 0; index < spec_.stages.size(); ++index) {
      const Stage& stage = spec_.stages[index];
      const std::optional<Shortage> shortage = short_of_nodes(stage, true);
      if (!shortage) continue;
      const bool no_node = shortage->needed == 0;
      refusal.field = fmt::format("stages[{}].{}", number_of(index),
                                  !no_node           ? "wcet_us"
                                  : stage.on.empty() ? "needs"
                                                     : "on");
      if (no_node) {
        refusal.message = fmt::format("no edge node may run stage {}, which needs the labels [{}]", number_of(index),
                                      fmt::join(stage.needs, ", "));
      } else {
        refusal.shortage = shortage;
        refusal.message =
            fmt::format("stage {} is too long for any node: {}", number_of(index), describe(plant_, *shortage));
      }
      return refusal;
    }
    Spec modest = spec_;
    modest.max_miss = 1;
    if (any_route(modest) != nullptr) return unprovable();
    for (Stage& stage : modest.stages) stage.memory_mb = 0;
    if (any_route(modest) != nullptr) {
      refusal.field = "stages";
      refusal.message = "the nodes that its stages can reach lack the memory for their programs";
      return refusal;
    }
    modest.bytes = 1;
    for (Stage& stage : modest.stages) stage.out_bytes = 1;
    if (const Route* route = any_route(modest)) {
      refusal.shortage = scarcest_on(*route, true);
      refusal.message = fmt::format("even on an empty plant, {} in each period", describe(plant_, *refusal.shortage));
    } else {
      refusal.field = "sink";
      refusal.message =
          fmt::format("no path leads from {} to {}{}", plant_.nodes()[spec_.source].id, plant_.nodes()[spec_.sink].id,
                      spec_.stages.empty() ? "" : " through nodes that may run its stages");
      if (plant_.has_segments() && spec_.source == spec_.sink && spec_.stages.empty())
        refusal.message += "; a passive switch sends no frame back to its sender";
    }
    return refusal;
  }

  [[nodiscard]] std::int64_t slots_of(const Stage& stage, NodeIndex node) const {
    return ceil_div(wcet_on(stage, plant_.nodes()[node]), plant_.timing().slot_us);
  }

  // The memory that the stage's program could have on the node.
  [[nodiscard]] std::int64_t memory_for(std::size_t stage, NodeIndex node, bool empty) const {
    const std::int64_t limit_mb = plant_.nodes()[node].memory_mb.value_or(INT32_MAX);
    const LoadedPrograms& programs = search_.bookings().programs();
    return empty ? limit_mb
                 : limit_mb - programs.used_mb(node) + programs.find(node, program_key(spec_, stage)).value_or(0);
  }

  // Calls `visit` for each node that may run the stage, until it returns true.
  template <class Visit>
  void for_each_host(const Stage& stage, bool empty, Visit visit) {
    const std::vector<NodeIndex> named = nodes_named_by(plant_, stage);
    const std::size_t count = named.empty() ? plant_.nodes().size() : named.size();
    for (NodeIndex i = 0; i < count; ++i) {
      const NodeIndex node = named.empty() ? i : named[i];
      if (plant_.capacity(node_resource(node)) == 0 || !analysis::has_labels(plant_.nodes()[node], stage)) continue;
      if (!empty && spec_.attached && !search_.bookings().attached().is_ready(node, key_of_name(stage.program)))
        continue;
      if ((empty || (search_.marks()[node_part(node)] & SearchFilter{}.barred) == 0) && visit(node)) return;
    }
  }

  // If for some stage there are nodes with the time, but none of them has the memory.
  std::optional<Refusal> short_of_memory(bool empty) {
    for (std::size_t index = 0; index < spec_.stages.size(); ++index) {
      const Stage& stage = spec_.stages[index];
      if (stage.memory_mb == 0) continue;
      std::optional<std::pair<std::int64_t, NodeIndex>> most;
      for_each_host(stage, empty, [&](NodeIndex node) {
        if (available_on(node_resource(node), empty) >= slots_of(stage, node))
          most = std::max(most, std::optional(std::pair(memory_for(index, node, empty), node)));
        return most && most->first >= stage.memory_mb;
      });
      if (!most || most->first >= stage.memory_mb) continue;
      return Refusal{
          .reason = empty ? Reason::impossible : Reason::no_room,
          .message = fmt::format(
              "{}: edge node {} has {} of the {} MB that stage {} needs, and no node with the time for it has more",
              empty ? "its program is too large" : "there is no room now", plant_.nodes()[most->second].id, most->first,
              stage.memory_mb, number_of(index)),
          .part = node_part(most->second),
          .field = fmt::format("stages[{}].memory_mb", number_of(index))};
    }
    return std::nullopt;
  }

  // The bytes for a message's frames, or the longest gap, that a resource has in one period.
  std::int64_t available_on(ResourceIndex resource, bool empty) {
    const std::int64_t period = spec_.period_us / plant_.timing().slot_us;
    if (empty) return period * plant_.capacity(resource);
    std::int64_t available = 0;
    if (plant_.is_paced(resource)) {
      available =
          period * (plant_.capacity(resource) - search_.bookings().occupancy().levels().queues().fill(resource).rate);
    } else if (is_link_resource(resource)) {
      std::vector<std::int32_t> free(period);
      search_.bookings().read_free(resource, free, search_.effort());
      available = LinkTable(free, plant_.capacity(resource), search_.effort()).frame_room().bytes();
    } else {
      available = search_.bookings().vacancy(index_of_resource(resource)).longest;
    }
    return available;
  }

  // The node that comes closest, if no node at all has room for the stage. It needs nothing if none may run it.
  std::optional<Shortage> short_of_nodes(const Stage& stage, bool empty) {
    const Shortage best = best_node(stage, empty, std::nullopt);
    return best.needed > 0 && best.available >= best.needed ? std::nullopt : std::optional(best);
  }

  // The node with the most to spare. In the whole plant, the first with room will do.
  Shortage best_node(const Stage& stage, bool empty, std::optional<std::uint32_t> district) {
    Shortage closest;
    for_each_host(stage, empty, [&](NodeIndex node) {
      if (district && search_.topology().district_of(node) != *district) return false;
      Shortage here{node_resource(node), slots_of(stage, node), available_on(node_resource(node), empty)};
      if (spec_.attached && !empty)
        here.available = search_.bookings().longest_call(spec_, &stage - spec_.stages.data(), node, search_.effort());
      if (closest.needed == 0 || here.available - here.needed > closest.available - closest.needed) closest = here;
      return !district && closest.available >= closest.needed;
    });
    return closest;
  }

  // A node is not to blame while its neighbours have room, so the best of its district stands in for it.
  Shortage scarcest_near(const Grant& ideal) {
    std::vector<Hop> hops = ideal.hops;
    for (const WalkedHop& job : jobs_of(ideal)) {
      const std::uint32_t district = search_.topology().district_of(index_of_resource(job.resource));
      hops[job.index].resource = best_node(spec_.stages[job.stage()], false, district).resource;
    }
    return scarcest_on(hops, false);
  }

  template <class Hops>
  Shortage scarcest_on(const Hops& hops, bool empty) {
    std::vector<Shortage> demands;
    std::size_t stage = 0;
    for (const auto& hop : hops) {
      const std::int64_t needed = is_link_resource(hop.resource)
                                      ? wire_bytes(spec_, stage == 0 ? spec_.bytes : spec_.stages[stage - 1].out_bytes)
                                      : slots_of(spec_.stages[stage++], index_of_resource(hop.resource));
      const auto known = std::ranges::find(demands, hop.resource, &Shortage::resource);
      if (known == demands.end()) {
        demands.push_back({hop.resource, needed, available_on(hop.resource, empty)});
      } else {
        known->needed += needed;
      }
    }
    return std::ranges::min(demands, {}, [](const Shortage& demand) {
      return static_cast<double>(demand.available) / static_cast<double>(demand.needed);
    });
  }

  [[nodiscard]] Refusal with_guess(Refusal refusal) const {
    const Slots slots = deadline_slots(plant_, spec_) + failure_.late;
    if (slots <= kLongestOfferUs / plant_.timing().slot_us) {
      const Micros path_us = slots * plant_.timing().slot_us;
      refusal.best_deadline_us = path_us + instance_wait_us(spec_, path_us);
    }
    return refusal;
  }

  GrantSearch& search_;
  const Plant& plant_;
  const Spec& spec_;
  const SearchResult& failure_;
  std::span<const std::size_t> numbers_;  // of the stages, if the spec is one path of a graph
};

// The field of a graph that a path's own field stands for.
std::string field_in_graph(const Spec& graph, const Spec& path, const std::string& field) {
  const Sinks sinks = sinks_of(graph);
  const auto sink = std::ranges::find(sinks, path.sink, &Sink::node) - sinks.begin();
  if (field == "sink" && graph.written.has(Written::sinks)) return fmt::format("sinks[{}].node", sink);
  if (field == "deadline_us" && path.deadline_us != graph.deadline_us)
    return fmt::format("sinks[{}].deadline_us", sink);
  return field;
}

// `refusal` is of the line on which a keeper's state passes its stage and comes back.
Refusal on_way_of_state(const Plant& plant, const Spec& spec, const Line& line, Refusal refusal) {
  const std::size_t stage = line.stages.front();
  const bool is_bound_by_period = keeper_of(spec, stage).deadline_us >= spec.period_us;
  refusal.message = fmt::format(
      "the state of stages[{}] must go from {} to that stage and back within the {} of {} us, but on that way {}",
      stage, plant.nodes()[line.spec.sink].id, is_bound_by_period ? "period" : "deadline", line.spec.deadline_us,
      refusal.message);
  if (refusal.best_deadline_us) refusal.message += fmt::format("; it needs about {} us", *refusal.best_deadline_us);
  if (const std::optional<std::size_t> copy = copy_before(spec, line.spec.sink)) {
    refusal.message += fmt::format(
        ". That way passes another machine, where stages[{}] keeps a copy, since the sink's host must not be the only "
        "one to have a state",
        *copy);
  }
  refusal.field = fmt::format("stages[{}].state_bytes", stage);
  if (is_bound_by_period) refusal.best_deadline_us.reset();
  return refusal;
}

// Mostly one of its paths has no place even by itself.
Refusal diagnose_graph(GrantSearch& search, const Spec& spec, const SearchResult& failure) {
  const Plant& plant = search.plant();
  for (const Line& line : lines_of(spec)) {
    const OwnSlotsFreed freed(search.bookings(), spec, spec.release_us);
    search.allow_effort(line.spec);
    const SearchResult alone = search.find(line.spec, {.wants_offer = true});
    if (alone.grant) continue;
    Refusal refusal = Diagnosis(search, line.spec, alone, line.stages).run();
    if (is_state_return(spec, sent_by(line.spec.source))) return on_way_of_state(plant, spec, line, std::move(refusal));
    refusal.message = fmt::format("on the path from {} to {}, {}", plant.nodes()[line.spec.source].id,
                                  plant.nodes()[line.spec.sink].id, refusal.message);
    refusal.field = field_in_graph(spec, line.spec, refusal.field);
    if (line.spec.deadline_us != spec.deadline_us) refusal.best_deadline_us.reset();
    return refusal;
  }
  if (failure.gave_up)
    return {Reason::search_gave_up, "the search reached its limit before it found a place; there may be one"};
  Refusal refusal{Reason::no_room, "each of its paths has a place by itself, but not all of them together in time"};
  refusal.shortage = failure.shortage;
  if (failure.shortage)
    refusal.message += fmt::format(": {} at the time when it needs them", describe(plant, *failure.shortage));
  if (spec.deadline_us + spec.deadline_us / 8 < kLongestOfferUs)
    refusal.best_deadline_us = spec.deadline_us + spec.deadline_us / 8;
  return refusal;
}

}  // namespace

Refusal refuse_at_agent(GrantSearch& search, const AgentOverload& overload, bool empty) {
  return {
      .reason = empty ? Reason::impossible : Reason::no_room,
      .message = (empty ? "even on an empty plant, " : "there is no room now: ") + search.carry().describe(overload),
      .part = node_part(overload.node),
      .field = overload.bits ? "carry_mbps" : "machine"};
}

std::optional<Refusal> refuse_at_port(GrantSearch& search, const Shortage& shortage, bool empty) {
  const std::optional<std::string> cause = search.ports().cause_at(shortage.resource, empty);
  if (!cause) return std::nullopt;
  return Refusal{.reason = Reason::no_room,
                 .message = fmt::format("there is no room {} on {}: {}", empty ? "even on an empty plant" : "now",
                                        name_of_resource(search.plant(), shortage.resource), *cause),
                 .shortage = shortage};
}

Refusal diagnose(GrantSearch& search, const Spec& spec, const SearchResult& failure, Detail detail) {
  if (detail == Detail::none) return {.reason = Reason::no_room, .message = "there is no room now"};
  const Budget budget(search.effort(), Budget::kAmple);
  return is_line(spec) ? Diagnosis(search, spec, failure).run() : diagnose_graph(search, spec, failure);
}

}  // namespace hollowmere::planner

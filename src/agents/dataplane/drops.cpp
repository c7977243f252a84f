#include "dataplane/drops.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "dataplane/budget.h"
#include "model/graph.h"

namespace hollowmere::dataplane {
namespace {

using protocol::Drop;
using protocol::Frame;
using protocol::Mishap;

// A series is looked for among so many of the latest records.
constexpr std::size_t kOpenSeries = 64;

// For a join, any of the places that it takes from. They are all on its own node.
std::size_t place_before(const Flow& flow, std::size_t hop) {
  const auto leads_there = [&](const Flow::Place& place) { return std::ranges::count(place.next, hop) > 0; };
  return std::ranges::find_if(flow.places, leads_there) - flow.places.begin();
}

NodeIndex host_at(const Flow& flow, std::size_t place) {
  return flow.hosts.empty() ? flow.path[place] : flow.hosts[place];
}

bool can_spare_an_input(const Flow& flow, std::size_t hop) {
  if (flow.legs[hop].is_link) return false;
  const std::size_t stage = stage_of(flow.places[hop + 1].message);
  return inputs_needed(*flow.holding.spec, stage) < flow.legs[hop].inputs;
}

void mark_sinks(Drop& drop, const Flow& flow, std::size_t place, bool is_spared) {
  if (flow.places[place].is_sink()) (is_spared ? drop.spared_sinks : drop.sinks) |= 1 << flow.places[place].sink;
  for (const std::size_t hop : flow.places[place].next)
    mark_sinks(drop, flow, hop + 1, is_spared || can_spare_an_input(flow, hop));
}

auto reason_of(const Drop& drop) {
  return std::tie(drop.chain, drop.fate, drop.mishap, drop.hop, drop.link, drop.stage, drop.program, drop.witness,
                  drop.sinks, drop.spared_sinks);
}

}  // namespace

Drop drop_at(const Flow& flow, std::size_t place, const Frame& frame, Mishap mishap) {
  Drop drop{.chain = flow.grant().chain,
            .first_release_us = frame.release_us,
            .last_release_us = frame.release_us,
            .fate = frame.fate,
            .mishap = mishap,
            .hop = {flow.path[place], flow.path[place]},
            .witness = host_at(flow, place)};
  mark_sinks(drop, flow, place, false);
  if (place == 0 || place > flow.hops()) return drop;
  const std::size_t hop = place - 1;
  drop.hop.from = flow.path[place_before(flow, hop)];
  if (!flow.legs[hop].is_link) {
    drop.stage = stage_of(flow.places[place].message);
    drop.program = flow.holding.spec->stages[*drop.stage].program;
  } else if (!flow.legs[hop].is_paced) {
    drop.link = index_of_resource(flow.grant().hops[hop].resource);
  }
  return drop;
}

Drop drop_on(const Flow& flow, const Frame& frame, Mishap mishap) {
  Drop drop = drop_at(flow, frame.hop + 1, frame, mishap);
  drop.witness = host_at(flow, place_before(flow, frame.hop));
  return drop;
}

Drop late_drop(const Flow& flow, std::size_t place, const Frame& frame, Micros at_us, Micros slot_us) {
  const SimulatedNode* node = flow.legs[frame.hop].node;
  if (node == nullptr) return drop_on(flow, frame, Mishap::no_slots);
  Drop drop = drop_at(flow, place, frame, Mishap::came_late);
  drop.due_us = last_chance_on(flow, frame, frame.hop, slot_us) - node->skew_us;
  drop.came_us = at_us;
  // Other branches that leave the place may have later slots.
  drop.sinks = drop.spared_sinks = 0;
  mark_sinks(drop, flow, frame.hop + 1, can_spare_an_input(flow, frame.hop));
  return drop;
}

void DropLog::add(Drop drop, Micros cycle_us) {
  if (!drop.came_us) {
    for (Drop& earlier : drops_ | std::views::reverse | std::views::take(kOpenSeries)) {
      const Micros gap_us = drop.first_release_us - earlier.last_release_us;
      if (earlier.came_us || gap_us < 0 || gap_us > cycle_us || reason_of(earlier) != reason_of(drop)) continue;
      earlier.last_release_us = drop.last_release_us;
      return;
    }
  }
  if (drops_.size() == protocol::kRememberedMisses) drops_.pop_front();
  drops_.push_back(std::move(drop));
}

void DropLog::add_answer(ChainKey chain, Micros release_us, NodeIndex node, std::optional<std::uint8_t> stage,
                         Micros came_us) {
  const auto is_its_drop = [&](const Drop& drop) {
    return drop.chain == chain && drop.hop == protocol::HopEnds{node, node} && drop.stage == stage && drop.due_us &&
           !drop.came_us && drop.mishap != Mishap::sink && drop.first_release_us <= release_us &&
           release_us <= drop.last_release_us;
  };
  const auto found = std::find_if(drops_.rbegin(), drops_.rend(), is_its_drop);
  if (found == drops_.rend()) return;
  Drop answered = *found;
  *answered.due_us += release_us - answered.first_release_us;
  if (came_us <= *answered.due_us) return;  // its turn was cut short, to leave the process to other chains
  answered.first_release_us = answered.last_release_us = release_us;
  answered.came_us = came_us;
  found->first_release_us == found->last_release_us ? void(*found = std::move(answered)) : add(std::move(answered), 0);
}

std::vector<Drop> DropLog::of(ChainKey chain) const {
  std::vector<Drop> own;
  std::ranges::copy_if(drops_, std::back_inserter(own), [&](const Drop& drop) { return drop.chain == chain; });
  return own;
}

}  // namespace hollowmere::dataplane

#include "model/state_names.h"

#include <fmt/format.h>
#include <algorithm>
#include <array>

#include "model/state.h"

namespace hollowmere {
namespace {

using Predecessors = std::vector<const NamedState*>;

// The order of a stage's inputs does not count, since its program gets them by name.
std::uint64_t hash_of_inputs(const Spec& spec, std::size_t stage) {
  std::uint64_t sum = 0;
  for (const Message input : frame_inputs_of(spec, stage)) {
    if (is_from_source(input)) {
      sum += key_of_name(fmt::to_string(source_of(input)));
    } else {
      const Stage& maker = spec.stages[stage_of(input)];
      sum += key_of_name(fmt::format("{}\n{}\n{}", maker.program, maker.name, hash_of_inputs(spec, stage_of(input))));
    }
  }
  return sum;
}

// What two stages with the same program can have in common, from the strongest to the weakest.
enum class Likeness : std::uint8_t {
  name_and_inputs,
  name_sources_and_depth,
  name_and_sources,
  sources_and_depth,
  name_or_source,
  program
};
constexpr std::array kLikenesses{Likeness::name_and_inputs,  Likeness::name_sources_and_depth,
                                 Likeness::name_and_sources, Likeness::sources_and_depth,
                                 Likeness::name_or_source,   Likeness::program};

bool are_alike(Likeness likeness, const NamedState& one, const NamedState& other) {
  if (one.program != other.program) return false;
  const bool share_a_source = std::ranges::find_first_of(one.sources, other.sources) != one.sources.end();
  switch (likeness) {
    case Likeness::name_and_inputs:
      return one.name == other.name && one.inputs == other.inputs;
    case Likeness::name_sources_and_depth:
      return one.name != 0 && one.name == other.name && one.sources == other.sources && one.depth == other.depth;
    case Likeness::name_and_sources:
      return one.name != 0 && one.name == other.name && share_a_source;
    case Likeness::sources_and_depth:
      return (one.name == 0 || other.name == 0) && one.sources == other.sources && one.depth == other.depth;
    case Likeness::name_or_source:
      return (one.name != 0 && one.name == other.name) || share_a_source;
    case Likeness::program:
      return one.name == 0 || other.name == 0;
  }
  return false;
}

bool has_program_once(const StateNames& names, ProgramKey program) {
  return std::ranges::count(names.states, program, &NamedState::program) == 1;
}

// Depth is only a position among these, so it tells nothing once their number has changed.
std::ptrdiff_t count_in_row_with(const StateNames& names, const NamedState& state) {
  return std::ranges::count_if(names.states, [&](const NamedState& one) {
    return one.program == state.program && one.sources == state.sources;
  });
}

bool is_taken(const Predecessors& found, const NamedState& old) {
  return std::ranges::any_of(found,
                             [&](const NamedState* one) { return one != nullptr && one->identity == old.identity; });
}

// Pairs each two stages that have no match yet, and are like each other and like no third. What a stage shares with
// several others says nothing about it, even if only one of them is left over.
void match(Likeness likeness, const StateNames& names, const StateNames& earlier, Predecessors& found) {
  using Pair = std::pair<std::size_t, const NamedState*>;
  std::vector<Pair> pairs;
  for (std::size_t index = 0; index < found.size(); ++index) {
    const NamedState& state = names.states[index];
    const bool is_only_one = has_program_once(names, state.program) && has_program_once(earlier, state.program);
    if (likeness == Likeness::program && !is_only_one) continue;
    if (likeness == Likeness::sources_and_depth && count_in_row_with(names, state) != count_in_row_with(earlier, state))
      continue;
    for (const NamedState& old : earlier.states) {
      if (are_alike(likeness, state, old)) pairs.emplace_back(index, &old);
    }
  }
  for (const auto& [index, old] : pairs) {
    if (found[index] == nullptr && !is_taken(found, *old) && std::ranges::count(pairs, index, &Pair::first) == 1 &&
        std::ranges::count(pairs, old, &Pair::second) == 1)
      found[index] = old;
  }
}

bool has_identity(std::span<const StateNames> lists, std::uint64_t identity) {
  return std::ranges::any_of(lists, [&](const StateNames& names) {
    return std::ranges::count(names.states, identity, &NamedState::identity) > 0;
  });
}

// A timed spec with other ends may be the best match for a stage, though the state goes on from the spec that runs.
void prefer_own_ends(const StateNames& states, std::span<const StateNames> present, Predecessors& found) {
  for (const StateNames& names : present) {
    const Predecessors others = predecessors_of(states, {&names, 1});
    for (std::size_t index = 0; index < found.size(); ++index) {
      const NamedState& state = states.states[index];
      const NamedState* other = others[index];
      if (found[index] != nullptr && !have_same_ends(*found[index], state) && other != nullptr &&
          have_same_ends(*other, state) && !is_taken(found, *other))
        found[index] = other;
    }
  }
}

}  // namespace

std::vector<std::size_t> stages_with_state(const Spec& spec) {
  std::vector<std::size_t> stages;
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    if (spec.stages[stage].state_bytes > 0) stages.push_back(stage);
  }
  return stages;
}

std::vector<NodeIndex> sources_behind(const Spec& spec, std::size_t stage) {
  std::vector<NodeIndex> nodes;
  for (const Source& source : sources_of(spec)) {
    if (leads_to(spec, sent_by(source.node), made_by(stage))) nodes.push_back(source.node);
  }
  std::ranges::sort(nodes);
  return nodes;
}

StateNames states_of(const Spec& spec) {
  const std::vector<std::size_t> stages = stages_with_state(spec);
  StateNames names;
  for (const std::size_t index : stages) {
    const Stage& stage = spec.stages[index];
    NamedState state{.identity = identity_by_position(spec, index),
                     .program = key_of_name(stage.program),
                     .name = stage.name.empty() ? 0 : key_of_name(stage.name),
                     .inputs = hash_of_inputs(spec, index),
                     .sources = sources_behind(spec, index),
                     .sink = keeper_of(spec, index).node};
    state.depth = std::ranges::count_if(stages, [&](std::size_t other) {
      return other < index && spec.stages[other].program == stage.program &&
             leads_to(spec, made_by(other), made_by(index));
    });
    names.states.push_back(std::move(state));
  }
  return names;
}

const StateNames* find_names(std::span<const StateNames> known, const StateNames& states) {
  const auto is_same_stage = [](NamedState one, const NamedState& other) {
    one.identity = other.identity;
    return one == other;
  };
  const auto found = std::ranges::find_if(
      known, [&](const StateNames& names) { return std::ranges::equal(names.states, states.states, is_same_stage); });
  return found == known.end() ? nullptr : &*found;
}

Predecessors predecessors_of(const StateNames& states, std::span<const StateNames> earlier) {
  Predecessors found(states.states.size());
  for (const Likeness likeness : kLikenesses) {
    for (const StateNames& names : earlier) match(likeness, states, names, found);
  }
  return found;
}

StateNames name_states(StateNames states, std::span<const StateNames> present, std::span<const StateNames> former,
                       std::uint64_t salt) {
  if (present.empty() && former.empty()) return states;
  Predecessors continued = predecessors_of(states, present);
  prefer_own_ends(states, present, continued);
  const Predecessors taken_up = predecessors_of(states, former);
  for (std::size_t index = 0; index < continued.size(); ++index) {
    const NamedState* old = continued[index];
    if (old == nullptr && taken_up[index] != nullptr && taken_up[index]->identity != kEndedState &&
        !has_identity(present, taken_up[index]->identity))
      old = taken_up[index];
    // A state stays with its sink. One that has gone to another sink and back must not meet what it left there.
    NamedState& state = states.states[index];
    state.identity =
        old != nullptr && have_same_ends(*old, state) ? old->identity : key_of_name(fmt::format("{}\n{}", salt, index));
  }
  return states;
}

std::vector<std::uint64_t> identities_in(std::span<const StateNames> known, const Spec& spec) {
  if (known.empty()) return {};
  const StateNames by_position = states_of(spec);
  const StateNames* names = find_names(known, by_position);
  if (names == nullptr || *names == by_position) return {};
  std::vector<std::uint64_t> identities(spec.stages.size());
  auto state = names->states.begin();
  for (const std::size_t stage : stages_with_state(spec)) identities[stage] = (state++)->identity;
  return identities;
}

}  // namespace hollowmere

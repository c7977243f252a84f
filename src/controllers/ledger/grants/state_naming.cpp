#include "ledger/grants/state_naming.h"

#include <fmt/core.h>
#include <algorithm>
#include <functional>

#include "model/state.h"
#include "model/state_names.h"

namespace hollowmere::ledger {
namespace {

// A spec that interrupts is committed at once, and if it then fails, its client puts an earlier one again.
constexpr std::size_t kMostFormerSpecs = 4;

// Those that run, may still run, or can come back by an abort.
template <class ChainOrDraft>
std::vector<const Spec*> specs_of(ChainOrDraft& chain, const Candidate* immediate) {
  std::vector<const Spec*> specs;
  const auto add = [&](const SpecPtr& spec) {
    if (has_state(*spec) && std::ranges::count(specs, spec.get()) == 0) specs.push_back(spec.get());
  };
  for (const Version* version : chain.all_versions()) add(version->spec);
  if (immediate != nullptr && immediate->previous) add(*immediate->previous);
  for (const Version* version : chain.all_versions()) {
    for (const Holding& holding : version->grants) add(holding.spec);
  }
  return specs;
}

void add_if_new(std::vector<StateNames>& lists, const StateNames& names) {
  if (find_names(lists, names) == nullptr) lists.push_back(names);
}

// The new spec of a change, before it has had any frame.
const Version* waiting_version(const Chain& chain, const Spec& spec) {
  for (const Version* version : chain.all_versions()) {
    if (version->spec.get() == &spec) return version->is_candidate && !version->has_frames ? version : nullptr;
  }
  return nullptr;
}

// A spec that was admitted before the ledger recorded names has none. If it has run, it has gone by position.
std::vector<StateNames> present_names(const Chain& chain) {
  std::vector<const Spec*> specs = specs_of(chain, chain.immediate());
  const auto is_unnamed = [&](const Spec* spec) {
    return waiting_version(chain, *spec) != nullptr && find_names(chain.state_names, states_of(*spec)) == nullptr;
  };
  std::ranges::stable_partition(specs, std::not_fn(is_unnamed));
  std::vector<StateNames> lists;
  for (const Spec* spec : specs) {
    const StateNames states = states_of(*spec);
    if (is_unnamed(spec)) {
      add_if_new(lists, name_states(states, lists, {}, waiting_version(chain, *spec)->generation));
    } else {
      const StateNames* known = find_names(chain.state_names, states);
      add_if_new(lists, known != nullptr ? *known : states);
    }
  }
  return lists;
}

// A keeper ends a state at the first result of a spec that lacks it, but a sink that is left out hears none.
void end_states_of_former_sinks(const Draft& chain, std::span<StateNames> former) {
  if (chain.immediate || chain.committed.state != State::running) return;
  const Sinks sinks = sinks_of(*chain.committed.spec);
  for (StateNames& names : former) {
    for (NamedState& state : names.states) {
      if (std::ranges::count(sinks, state.sink, &Sink::node) == 0) state.identity = kEndedState;
    }
  }
}

// Likewise, a timed spec must not find what the chain has left at a sink since that spec was set. Each commit and
// each abort gives another `spec_revision`. The last frames to that sink still need their states' identities.
void rename_states_left_behind(const Draft& chain, std::span<StateNames> in_use) {
  if (chain.immediate || chain.committed.state != State::running || !chain.timed || !chain.timed->version) return;
  const StateNames* timed = find_names(in_use, states_of(*chain.timed->version->spec));
  if (timed == nullptr) return;
  for (std::size_t index = 0; NamedState & state : in_use[timed - in_use.data()].states) {
    const auto has_its_sink = [&](const Holding& holding) {
      return std::ranges::count(sinks_of(*holding.spec), state.sink, &Sink::node) > 0;
    };
    if (std::ranges::none_of(chain.committed.grants, has_its_sink))
      state.identity = key_of_name(
          fmt::format("{}\n{}\n{}", chain.timed->version->generation, chain.committed.spec_revision, index));
    ++index;
  }
}

// By stage of the new spec.
std::vector<std::optional<std::size_t>> preceding_stages(const Spec& old, const Spec& spec) {
  const StateNames earlier = states_of(old);
  const std::vector<const NamedState*> found = predecessors_of(states_of(spec), {&earlier, 1});
  const std::vector<std::size_t> old_stages = stages_with_state(old);
  const std::vector<std::size_t> stages = stages_with_state(spec);
  std::vector<std::optional<std::size_t>> preceding(spec.stages.size());
  for (std::size_t index = 0; index < found.size(); ++index) {
    if (found[index] != nullptr) preceding[stages[index]] = old_stages[found[index] - earlier.states.data()];
  }
  return preceding;
}

// As the ledger would name them if the spec were put now.
StateNames names_for(const Chain& chain, std::span<const StateNames> present, const Spec& spec) {
  const StateNames* known = find_names(present, states_of(spec));
  return known != nullptr ? *known : name_states(states_of(spec), present, chain.state_names, 0);
}

}  // namespace

// It reads only the last status's names, so settling a draft again gives the same.
void note_state_names(const Tables& tables, const Chain* before, Draft& chain) {
  if (chain.stateful_since_us == 0) return chain.state_names.clear();
  const bool goes_on = before != nullptr && before->stateful_since_us == chain.stateful_since_us;
  std::vector<StateNames> present = goes_on ? present_names(*before) : std::vector<StateNames>();
  const std::span<const StateNames> recorded = goes_on ? before->state_names : std::span<const StateNames>();
  std::vector<StateNames> names;
  for (const Spec* spec : specs_of(chain, chain.immediate ? &*chain.immediate : nullptr)) {
    const StateNames states = states_of(*spec);
    const StateNames* known = find_names(present, states);
    if (known == nullptr) known = &present.emplace_back(name_states(states, present, recorded, tables.revision));
    add_if_new(names, *known);
  }
  const std::size_t in_use = names.size();
  for (const StateNames& former : present) add_if_new(names, former);
  for (const StateNames& former : recorded) add_if_new(names, former);
  names.resize(std::min(names.size(), in_use + kMostFormerSpecs));
  end_states_of_former_sinks(chain, std::span(names).subspan(in_use));
  rename_states_left_behind(chain, std::span(names).first(in_use));
  chain.state_names = std::move(names);
}

bool has_misnamed_spec(const Chain& chain) {
  if (chain.stateful_since_us == 0 || !chain.state_names.empty()) return false;
  const std::vector<StateNames> present = present_names(chain);
  return std::ranges::any_of(chain.all_versions(),
                             [&](const Version* one) { return !identities_in(present, *one->spec).empty(); });
}

std::optional<std::size_t> predecessor_of(const Spec& old, const Spec& spec, std::size_t stage) {
  return preceding_stages(old, spec)[stage];
}

bool has_unclear_predecessor(const Spec& old, const Spec& spec, std::size_t stage) {
  const std::vector<std::optional<std::size_t>> preceding = preceding_stages(old, spec);
  return !preceding[stage] && std::ranges::any_of(stages_with_state(old), [&](std::size_t index) {
    return old.stages[index].program == spec.stages[stage].program &&
           std::ranges::count(preceding, std::optional(index)) == 0;
  });
}

std::optional<std::size_t> stage_crossed_with(const Chain& chain, const Spec& other, const Spec& spec) {
  const std::vector<StateNames> present = present_names(chain);
  const StateNames* others = find_names(present, states_of(other));
  if (others == nullptr) return std::nullopt;
  const StateNames own = names_for(chain, present, spec);
  const std::vector<const NamedState*> matches = predecessors_of(own, {others, 1});
  for (std::size_t index = 0; index < matches.size(); ++index) {
    const auto same = std::ranges::find(others->states, own.states[index].identity, &NamedState::identity);
    if (same != others->states.end() && &*same != matches[index]) return stages_with_state(spec)[index];
  }
  return std::nullopt;
}

std::optional<std::size_t> stage_diverted_from_its_state(const Chain& chain, const Spec& spec) {
  const std::vector<StateNames> present = present_names(chain);
  const StateNames* committed = find_names(present, states_of(*chain.committed().spec));
  if (committed == nullptr || chain.committed().state == State::retired) return std::nullopt;
  const StateNames own = names_for(chain, present, spec);
  const std::vector<const NamedState*> matches = predecessors_of(own, {committed, 1});
  for (std::size_t index = 0; index < matches.size(); ++index) {
    const NamedState* match = matches[index];
    if (match != nullptr && have_same_ends(*match, own.states[index]) && match->identity != own.states[index].identity)
      return stages_with_state(spec)[index];
  }
  return std::nullopt;
}

}  // namespace hollowmere::ledger

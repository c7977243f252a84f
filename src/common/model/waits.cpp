#include "model/waits.h"

#include <fmt/format.h>
#include <algorithm>

namespace hollowmere {
namespace {

std::string confirmations_for(const Chain& chain, const Plant& plant) {
  std::vector<std::string_view> names;
  for (const NodeIndex node : unconfirmed_of(chain)) names.emplace_back(plant.nodes()[node].id);
  if (names.empty()) return {};
  return fmt::format("{} to confirm {}", fmt::join(names, ", "), names.size() == 1 ? "its order" : "their orders");
}

std::string answers_for(const Holding& holding, const Plant& plant) {
  const Checks untested = holding.checklist.untested;
  const Checks programs = untested & ~all_checks(Check::arrival);
  std::vector<std::string> names;
  for (const Check check : entries_of(programs != 0 ? programs : untested)) {
    std::string name = name_of(check, *holding.spec, plant);
    if (std::ranges::count(names, name) == 0) names.push_back(std::move(name));
  }
  const std::string_view outlook = holding.checklist.failed != 0 ? "; so far every frame has failed"
                                   : holding.checklist.idle != 0 ? "; none is coming"
                                                                 : "";
  return fmt::format("{} to {} a real frame{}", fmt::join(names, ", "), programs != 0 ? "answer" : "get the result of",
                     outlook);
}

std::string installation_of(const Holding& holding) {
  if (startup_of(*holding.spec) > 0) return "its new path to be probed and its programs to load";
  return holding.spec->attached ? "its new path to be probed" : "";
}

bool is_on_trial(const Chain& chain, const Holding& holding) {
  return chain.immediate() != nullptr && !chain.over() && holding.generation == chain.generation &&
         holding.phase != Phase::draining && !holding.is_held;
}

}  // namespace

std::string waits_for(const Chain& chain, const Plant& plant) {
  if (chain.state == State::revoked) return {};
  if (std::string words = confirmations_for(chain, plant); !words.empty()) return words;
  if (chain.state == State::retired || is_retiring(chain)) return {};
  if (chain.state == State::displaced) return "a new place";
  const Candidate* candidate = chain.immediate();
  if (candidate != nullptr && candidate->version && candidate->version->state == State::displaced)
    return "a place for its new spec";
  if (chain.source_missing || chain.sink_missing) {
    return !chain.sink_missing     ? "a program to attach as its source"
           : !chain.source_missing ? "a program to attach as its sink"
                                   : "programs to attach as its source and its sink";
  }
  if (chain.hindrance) return fmt::format("a way around {} for its timed change", plant.part_id(*chain.hindrance));
  for (const Holding& holding : chain.grants) {
    if (holding.awaits_room)
      return "the sender that last had its room in a switch to stop, or an agent that has not been heard since a "
             "restore";
    const bool is_installing = holding.phase == Phase::installing;
    if (is_installing && !holding.is_reported) return installation_of(holding);
    const bool is_starting = chain.state == State::admitted && !chain.versions && holding.phase == Phase::active;
    if (holding.checklist.untested != 0 && (is_installing || is_starting || is_on_trial(chain, holding)))
      return answers_for(holding, plant);
  }
  return {};
}

bool is_retiring(const Chain& chain) {
  return chain.immediate() != nullptr && chain.immediate()->kind == Candidate::retire && chain.state != State::retired;
}

bool is_trial_idle(const Chain& chain) {
  return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
    return is_on_trial(chain, holding) && (holding.checklist.idle & holding.checklist.untested) != 0;
  });
}

}  // namespace hollowmere

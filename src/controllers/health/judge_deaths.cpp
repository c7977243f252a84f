#include "health/judge_deaths.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <utility>

#include "analysis/proof.h"
#include "ledger/changes/deadly_trial.h"
#include "model/timers.h"

namespace hollowmere::health {
namespace {

// As many as a chain tries whose frames only fail (judge_programs.h).
constexpr std::size_t kMostKilledCopies = 3;

using Suspects = absl::btree_map<std::pair<ProgramKey, ChainKey>, Suspect>;

// A suspect keeps only the latest death on each node.
void add(Suspects& suspects, ProgramKey program, Death death) {
  std::vector<Death>& deaths =
      suspects.try_emplace({program, death.chain}, Suspect{program, death.chain}).first->second.deaths;
  const auto place = std::ranges::lower_bound(deaths, death.node, {}, &Death::node);
  if (place == deaths.end() || place->node != death.node) {
    deaths.insert(place, death);
  } else if (death.at_us > place->at_us && !death.is_only_feared) {
    *place = death;
    place->is_repeated = true;
  }
}

// The ledger remembers deaths for longer than agents do. One that is only feared stands while its agent says so.
Suspects gather(const ledger::Tables& tables, const Evidence& evidence, PlantTime now) {
  Suspects suspects;
  for (const Suspect& known : tables.programs->suspects) {
    for (const Death& death : known.deaths) {
      if (!death.is_only_feared && tables.plant->has_part(node_part(death.node))) add(suspects, known.program, death);
    }
  }
  for (NodeIndex node = 0; node < tables.plant->nodes().size(); ++node) {
    const Testimony& last = evidence.of(node);
    for (const AttachedProgram& told : last.programs.all) {
      for (const Death& death : told.deaths) {
        if (death.node == node && is_instant(death.at_us) && now - last.sent() < timers::kLease &&
            tables.plant->has_part(node_part(node)))
          add(suspects, key_of_name(told.name), death);
      }
    }
  }
  return suspects;
}

// Once one chain of a batch has killed the program by itself, that batch's death no longer counts against the others.
void clear_batch_mates(Suspects& suspects) {
  absl::flat_hash_set<std::pair<NodeIndex, Micros>> explained;
  const auto has_killed_alone = [](const Suspect& one) { return std::ranges::any_of(one.deaths, &Death::is_alone); };
  for (const auto& [key, suspect] : suspects) {
    if (!has_killed_alone(suspect)) continue;
    for (const Death& death : suspect.deaths) explained.emplace(death.node, death.at_us);
  }
  for (auto& [key, suspect] : suspects) {
    if (has_killed_alone(suspect)) continue;
    std::erase_if(suspect.deaths, [&](const Death& death) { return explained.contains({death.node, death.at_us}); });
  }
}

bool awaits_readmission(const Version& version) { return version.state == State::revoked && version.spec->readmit; }

// What the ledger says of the suspects and of their programs' users. It takes one pass over all chains.
class Usage {
 public:
  Usage(const ledger::Tables& tables, const Suspects& suspects) : plant_(*tables.plant), suspects_(suspects) {
    for (const auto& [key, suspect] : suspects) {
      chains_[suspect.chain] = nullptr;
      users_[suspect.program];
      blameless_stages_[suspect.program];
    }
    tables.chains.for_each([&](const ChainPtr& chain) {
      if (chain && chain->spec->attached && chain->state != State::retired) note(*chain);
    });
  }

  // Null if it has been retired.
  [[nodiscard]] const Chain* chain_of(const Suspect& suspect) const { return chains_.at(suspect.chain); }

  // The nodes on which the suspect's chain runs its program, or on which any other chain has a grant for it.
  [[nodiscard]] absl::flat_hash_set<NodeIndex> nodes_of(const Suspect& suspect, bool own) const {
    absl::flat_hash_set<NodeIndex> nodes;
    for (const User& user : users_.at(suspect.program)) {
      if ((user.chain == suspect.chain) == own) nodes.insert(user.node);
    }
    return nodes;
  }

  // Whether a chain that is under no suspicion calls the program, and could do so on that node.
  [[nodiscard]] bool is_needed_on(ProgramKey program, NodeIndex node) const {
    return std::ranges::any_of(blameless_stages_.at(program),
                               [&](const Stage* stage) { return analysis::may_run(plant_, *stage, node); });
  }

 private:
  struct User {
    ChainKey chain;
    NodeIndex node;
  };

  void note(const Chain& chain) {
    const ChainKey key = chain_key(chain.id());
    if (const auto wanted = chains_.find(key); wanted != chains_.end()) wanted->second = &chain;
    for (const Holding& holding : chain.grants) {
      for (const ProgramUse& use : holding.grant->programs) {
        const auto wanted = users_.find(use.program);
        if (wanted != users_.end() && holding.phase != Phase::draining && !is_withheld(chain, holding, use.program))
          wanted->second.push_back({key, use.node});
      }
    }
    for (const Version* version : chain.all_versions()) {
      for (const Stage& stage : version->spec->stages) {
        const auto wanted = blameless_stages_.find(key_of_name(stage.program));
        if (wanted != blameless_stages_.end() && suspect_of(wanted->first, key) == nullptr &&
            (!version->over() || awaits_the_program(*version, wanted->first)))
          wanted->second.push_back(&stage);
      }
    }
  }

  // It was revoked for a node on which the program has died, and has asked to come back.
  [[nodiscard]] bool awaits_the_program(const Version& version, ProgramKey program) const {
    if (!awaits_readmission(version)) return false;
    const auto was_the_cause = [&](const Death& death) { return (*version.trouble)->part == node_part(death.node); };
    return std::ranges::any_of(suspects_, [&](const auto& one) {
      return one.second.program == program && std::ranges::any_of(one.second.deaths, was_the_cause);
    });
  }

  // Null if no death of the program counts against the chain.
  [[nodiscard]] const Suspect* suspect_of(ProgramKey program, ChainKey chain) const {
    const auto found = suspects_.find({program, chain});
    return found == suspects_.end() || found->second.deaths.empty() ? nullptr : &found->second;
  }

  // A fallback that is kept from the chain's frames gives the chain no claim to its copy.
  [[nodiscard]] bool is_withheld(const Chain& chain, const Holding& fallback, ProgramKey program) const {
    const Suspect* suspect = suspect_of(program, fallback.grant->chain);
    return suspect != nullptr && fallback.grant->is_fallback() &&
           std::ranges::any_of(chain.grants, [&](const Holding& twin) {
             return twin.id == fallback.twin && ledger::has_died_untried(*suspect, chain.committed(), twin);
           });
  }

  const Plant& plant_;
  const Suspects& suspects_;
  absl::flat_hash_map<ProgramKey, std::vector<const Stage*>> blameless_stages_;
  absl::flat_hash_map<ChainKey, const Chain*> chains_;
  absl::flat_hash_map<ProgramKey, std::vector<User>> users_;
};

// A chain that has no results is placed again by itself, so its frames would kill the next copies as soon as the last
// deaths were forgotten.
bool is_still_trying(const Chain& chain) {
  return chain.is_failing || chain.state == State::displaced || awaits_readmission(chain);
}

std::vector<NodeIndex> ready_copies(const AttachedPrograms& present, std::span<const AttachedProgram> verdicts,
                                    ProgramKey program) {
  absl::btree_map<NodeIndex, bool> is_ready;
  for (const std::span<const AttachedProgram> words : {std::span(present.all), verdicts}) {
    for (const AttachedProgram& one : words) {
      // One that is `degraded` has processes, and takes chains again when no other is left.
      if (one.role == ProgramRole::stage && key_of_name(one.name) == program)
        is_ready[one.node] = one.processes > 0 || one.condition == Condition::degraded;
    }
  }
  std::vector<NodeIndex> nodes;
  for (const auto& [node, ready] : is_ready) {
    if (ready) nodes.push_back(node);
  }
  return nodes;
}

// One death on a new spec's frames is most likely that spec's fault, so the old spec may have a last copy that is idle
// (repair/last_copy.h). It gets none that others use, since the pictures may be at fault after all.
bool is_only_its_trial(const Suspect& suspect, const Chain* chain) {
  if (chain == nullptr || suspect.deaths.size() != 1) return false;
  // A hang is dated when the process is given up, which may be after the abort.
  const bool was_aborted = chain->failed_change && chain->immediate() == nullptr &&
                           suspect.deaths.front().at_us < chain->committed().from_us + micros(timers::kHungAfter);
  return was_aborted || ledger::endangers_old_spec(suspect, *chain, chain->leading());
}

bool may_kill_again(const Suspect& suspect, const Chain* chain, PlantTime now) {
  const Duration two_periods(chain != nullptr ? 2 * Cycles(*chain->spec).length_us() : 0);
  return now - plant_time(std::ranges::max(suspect.deaths, {}, &Death::at_us).at_us) <
         std::max<Duration>(timers::kHungAfter + timers::kFailingAfter, two_periods);
}

std::vector<NodeIndex> copies_to_bar(const Suspect& suspect, std::vector<NodeIndex> copies, const Usage& usage,
                                     absl::FunctionRef<bool(NodeIndex)> is_usable, PlantTime now) {
  const std::vector<Death>& deaths = suspect.deaths;
  const bool has_had_all_tries = deaths.size() >= kMostKilledCopies;
  const bool is_blamed =
      has_had_all_tries || (deaths.size() > 1 && !std::ranges::max(deaths, {}, &Death::at_us).had_answered);
  // A copy that seems to hang is still listed as ready, but the others cannot count on it.
  for (const Death& death : deaths) {
    if (death.is_only_feared) std::erase(copies, death.node);
  }
  // Of several copies that are left, the other chains may be able to run on only one.
  std::vector<NodeIndex> left = copies;
  std::erase_if(left, [&](NodeIndex node) { return !is_usable(node); });
  if (left.size() > 1) std::erase_if(left, [&](NodeIndex node) { return !usage.is_needed_on(suspect.program, node); });
  const auto of_others = usage.nodes_of(suspect, false);
  const auto own = usage.nodes_of(suspect, true);
  // The copies that its frames reach already are as good as gone, until those have had the time to kill again.
  const auto is_own = [&](NodeIndex node) { return own.contains(node); };
  const bool has_one_beyond = may_kill_again(suspect, usage.chain_of(suspect), now) &&
                              std::ssize(left) - std::ranges::count_if(left, is_own) == 1;
  const auto is_open = [&](NodeIndex node) {
    const auto death = std::ranges::find(deaths, node, &Death::node);
    const bool is_last = copies.size() == 1 || left == std::vector{node} ||
                         (has_one_beyond && !is_own(node) && std::ranges::count(left, node) > 0);
    if (has_had_all_tries && death == deaths.end()) return false;
    // The chains of a copy that it has killed are going to need the last one.
    if (is_blamed) return is_last ? of_others.empty() : !of_others.contains(node);
    const bool is_needed =
        is_last && (of_others.contains(node) || (usage.is_needed_on(suspect.program, node) &&
                                                 !is_only_its_trial(suspect, usage.chain_of(suspect))));
    // It keeps the copies that it has, and may go back to one that has been restarted after a single death.
    return !is_needed || own.contains(node) || (death != deaths.end() && !death->is_repeated);
  };
  std::erase_if(copies, is_open);
  return copies;
}

}  // namespace

std::vector<Suspect> judge_deaths(const ledger::Tables& tables, const Evidence& evidence,
                                  std::span<const AttachedProgram> verdicts, PlantTime now,
                                  std::span<const ledger::SetHealth::Verdict> parts) {
  Suspects suspects = gather(tables, evidence, now);
  if (suspects.empty() && tables.programs->suspects.empty()) return {};
  clear_batch_mates(suspects);
  const Usage usage(tables, suspects);
  absl::flat_hash_map<PartIndex, Condition> news;
  for (const ledger::SetHealth::Verdict& verdict : parts) news[verdict.part] = verdict.condition;
  const auto is_usable = [&](NodeIndex node) {
    return tables.plant->has_part(node_part(node)) && ledger::takes_repairs(*tables.plant, node, [&](PartIndex part) {
             Health health = tables.health[part];
             if (const auto found = news.find(part); found != news.end()) health.condition = found->second;
             return health;
           });
  };
  std::vector<Suspect> judged;
  for (auto& [key, suspect] : suspects) {
    const Chain* chain = usage.chain_of(suspect);
    if (chain == nullptr || !is_still_trying(*chain)) {
      std::erase_if(suspect.deaths,
                    [&](const Death& death) { return now - plant_time(death.at_us) > timers::kFailuresCountFor; });
    }
    if (suspect.deaths.empty()) continue;
    suspect.barred =
        copies_to_bar(suspect, ready_copies(*tables.programs, verdicts, suspect.program), usage, is_usable, now);
    const Suspect* known = tables.programs->suspect(suspect.program, suspect.chain);
    if (known == nullptr || *known != suspect) judged.push_back(suspect);
  }
  for (const Suspect& known : tables.programs->suspects) {
    const auto found = suspects.find(known.key());
    if (found == suspects.end() || found->second.deaths.empty()) judged.emplace_back(known).is_cleared = true;
  }
  return judged;
}

}  // namespace hollowmere::health

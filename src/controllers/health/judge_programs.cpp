#include "health/judge_programs.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <concepts>
#include <optional>
#include <utility>

#include "model/timers.h"

namespace hollowmere::health {
namespace {

constexpr Micros kAtOnce = kSecond;

bool overlaps(const Streak& streak, Micros from_us, Micros until_us) {
  return from_us <= streak.until_us && streak.from_us <= until_us;
}

bool does_better(const Streak& own, const Streak& other) {
  return other.is_good && overlaps(own, other.from_us, other.until_us);
}

// Failures at about the same time have one cause, unless one node did well on frames that the other failed on.
bool fails_alike(const Streak& own, const Streak& other) {
  return !other.is_good && overlaps(own, other.from_us - kAtOnce, other.until_us + kAtOnce) &&
         !overlaps(own, other.good_from_us, other.good_until_us) &&
         !overlaps(other, own.good_from_us, own.good_until_us);
}

// Tells a stage that fails from frames that make it fail, by how its other nodes do on the same chain.
class Inquiry {
 public:
  Inquiry(const AttachedPrograms& present, const IsStarting& is_starting)
      : present_(present), is_starting_(is_starting) {
    for (const AttachedProgram& known : present.all) {
      if (known.ailment == Ailment::spoils) was_spoiled_[chain_key(known.name)] = known.ailing_since_us;
    }
  }

  void hear(const AttachedProgram& told) {
    if (told.role == ProgramRole::source && told.host) hosted_sources_[{told.node, told.name}].push_back(&told);
    if (told.role != ProgramRole::stage) return;
    const ProgramKey program = key_of_name(told.name);
    if (told.processes > 0 && told.ailment == Ailment::none && !told.keeps_dying)
      sound_copies_[program].push_back(told.node);
    for (const Streak& streak : told.streaks) streaks_[{program, streak.chain}].push_back({told.node, streak});
  }

  // For a stage that has processes. `known` is the ledger's word on it.
  AttachedProgram judge_stage(const AttachedProgram& told, const AttachedProgram* known, Micros now_us) {
    const bool has_way_out =
        std::ranges::any_of(sound_copies_[key_of_name(told.name)], [&](NodeIndex node) { return node != told.node; });
    AttachedProgram verdict = told;
    verdict.streaks.clear();
    bool has_failures = false;
    bool is_blamed = false;
    bool is_proven = false;
    for (const Streak& streak : told.streaks) {
      if (streak.is_good) continue;
      const bool is_of_illness = told.ailment == Ailment::fails && streak.until_us >= told.ailing_since_us;
      const bool is_excused = has_excuse(told, streak, now_us);
      has_failures |= is_of_illness;
      if (is_of_illness && !is_excused) {
        is_blamed = true;
        is_proven |= streak.length_us() >= micros(timers::kFailAfter) && has_witness(told, streak, does_better);
      } else if (streak.goes_on && (streak.is_deadly || streak.length_us() >= micros(timers::kDoubtAfter))) {
        const bool tries_elsewhere = has_way_out && !is_excused;
        if (tries_elsewhere) verdict.streaks.push_back(streak);
        if (!tries_elsewhere || streak.length_us() >= micros(timers::kPromise)) note_spoiled(told, streak);
      }
    }
    const bool was_blamed = known != nullptr && known->ailment == Ailment::fails;
    // Once its failures are too old to count, it may have chains again. It needs attention until it has done well.
    if (!is_blamed && (has_failures || !was_blamed)) verdict.set_ailment(Ailment::none, 0);
    is_proven |= is_blamed && was_blamed && known->condition == Condition::failed;
    if (is_proven || ((is_blamed || told.keeps_dying) && has_way_out)) {
      verdict.processes = 0;
      verdict.streaks.clear();
      if (!is_blamed) verdict.set_ailment(Ailment::fails, told.since_us);
      if (is_blamed)
        verdict.since_us =
            was_blamed && known->processes == 0 ? known->since_us : std::min(told.ailing_since_us, now_us);
      verdict.condition = is_proven ? Condition::failed : Condition::degraded;
    }
    return verdict;
  }

  // After all stages.
  [[nodiscard]] AttachedProgram judge_end(AttachedProgram told, const AttachedProgram* known) const {
    if (told.ailment == Ailment::fails && is_outdone_on_another_host(told, known)) told.set_ailment(Ailment::none, 0);
    const auto spoiled = spoiled_.find(chain_key(told.name));
    if (told.role == ProgramRole::source && told.ailment == Ailment::none && spoiled != spoiled_.end())
      told.set_ailment(Ailment::spoils, spoiled->second);
    told.streaks.clear();
    return told;
  }

 private:
  struct Witness {
    NodeIndex node;
    Streak streak;
  };

  // Only a good turn ends a source's failing, and a spare host gets no turn. So one on the device's other host counts.
  // That is reported only for a while, after which the ledger's word stands until this copy fails again.
  [[nodiscard]] bool is_outdone_on_another_host(const AttachedProgram& told, const AttachedProgram* known) const {
    const auto copies = hosted_sources_.find(std::pair<NodeIndex, std::string_view>(told.node, told.name));
    if (told.role != ProgramRole::source || copies == hosted_sources_.end() || copies->second.size() < 2 ||
        told.streaks.empty() || std::ranges::any_of(told.streaks, &Streak::goes_on))
      return false;
    const auto is_good_since = [&](const Streak& one) { return one.is_good && one.until_us > told.ailing_since_us; };
    return (known != nullptr && known->ailment != Ailment::fails) ||
           std::ranges::any_of(copies->second, [&](const AttachedProgram* copy) {
             return std::ranges::any_of(copy->streaks, is_good_since);
           });
  }

  // Another node, on the same stage of the same chain.
  [[nodiscard]] bool has_witness(const AttachedProgram& told, const Streak& own,
                                 std::predicate<Streak, Streak> auto relation) const {
    return std::ranges::any_of(streaks_.at({key_of_name(told.name), own.chain}), [&](const Witness& other) {
      return other.node != told.node && other.streak.stage == own.stage && relation(own, other.streak);
    });
  }

  // Two nodes can be sick at once. So a third gets a moment to show it, if the program has one that is sound, and
  // then as long as the stage takes to start there.
  [[nodiscard]] bool awaits_third_node(const AttachedProgram& told, const Streak& own, Micros now_us) const {
    const ProgramKey program = key_of_name(told.name);
    std::optional<NodeIndex> second;
    Micros latest_us = own.from_us;
    for (const auto& [node, other] : streaks_.at({program, own.chain})) {
      if (node == told.node || other.stage != own.stage || !fails_alike(own, other)) continue;
      if (std::exchange(second, node).value_or(node) != node) return false;
      latest_us = std::max(latest_us, other.from_us);
    }
    return std::ranges::any_of(sound_copies_.at(program), [&](NodeIndex node) {
      return node != told.node && node != second && !present_.is_barred(node, program, own.chain) &&
             (now_us - latest_us < micros(timers::kPromise) ||
              (is_starting_ && is_starting_(own.chain, program, node)));
    });
  }

  // A graph that can spare the stage does move to the other node. There it stays, also once the first has forgotten.
  [[nodiscard]] bool has_excuse(const AttachedProgram& told, const Streak& streak, Micros now_us) const {
    const auto spoiled = was_spoiled_.find(streak.chain);
    const bool has_never_done_better =
        spoiled != was_spoiled_.end() && streak.good_until_us < spoiled->second && spoiled->second < streak.from_us;
    return has_never_done_better ||
           (has_witness(told, streak, fails_alike) && !awaits_third_node(told, streak, now_us));
  }

  // It began with the first node's failures.
  void note_spoiled(const AttachedProgram& told, const Streak& streak) {
    Micros& since_us = spoiled_.try_emplace(streak.chain, streak.from_us).first->second;
    for (const auto& [node, other] : streaks_.at({key_of_name(told.name), streak.chain})) {
      if (fails_alike(streak, other)) since_us = std::min(since_us, other.from_us);
    }
  }

  const AttachedPrograms& present_;
  const IsStarting& is_starting_;
  absl::flat_hash_map<std::pair<ProgramKey, ChainKey>, std::vector<Witness>> streaks_;
  absl::flat_hash_map<ProgramKey, std::vector<NodeIndex>> sound_copies_;
  // By device and chain, one for each host.
  absl::flat_hash_map<std::pair<NodeIndex, std::string_view>, std::vector<const AttachedProgram*>> hosted_sources_;
  // Since when their frames fail on a stage that is not to blame, by the ledger and by now.
  absl::flat_hash_map<ChainKey, Micros> was_spoiled_;
  absl::flat_hash_map<ChainKey, Micros> spoiled_;
};

bool makes_sense(const AttachedProgram& told) {
  const auto is_dated = [](const Streak& streak) { return is_instant(streak.from_us) && is_instant(streak.until_us); };
  return told.ailment <= Ailment::fails && is_instant(told.ailing_since_us) && told.streaks.size() <= kMostStreaks &&
         std::ranges::all_of(told.streaks, is_dated);
}

AttachedProgram as_gone(AttachedProgram program, const Testimony& last) {
  const AttachedProgram* told = last.programs.find(program.node, program.role, key_of_name(program.name), program.host);
  const bool hangs = told != nullptr && told->ailment == Ailment::hangs && is_instant(told->ailing_since_us);
  // An agent that has restarted knows nothing of it, and it gets the usual time to come back.
  if (program.processes > 0 || program.condition == Condition::degraded) {
    program.since_us = told != nullptr ? told->since_us : last.sent_us;
    // A stage that hangs has had that time before its agent gives it up.
    if (hangs && program.role == ProgramRole::stage) program.since_us -= micros(timers::kHungAfter);
    program.condition = Condition::suspect;
  }
  program.processes = 0;
  program.streaks.clear();
  program.condition = std::max(program.condition, condition_after(last.sent() - plant_time(program.since_us)));
  program.set_ailment(hangs ? Ailment::hangs : Ailment::none, hangs ? told->ailing_since_us : 0);
  return program;
}

bool is_news(const AttachedProgram& verdict, const AttachedProgram* known) {
  return known == nullptr || verdict.processes != known->processes || verdict.condition != known->condition ||
         verdict.ailment != known->ailment || verdict.failing != known->failing ||
         !std::ranges::equal(verdict.streaks, known->streaks, {}, &Streak::chain, &Streak::chain);
}

}  // namespace

bool has_ailing_program(const Testimony& last) {
  return std::ranges::any_of(last.programs.all, [](const AttachedProgram& told) {
    return told.ailment == Ailment::fails || told.keeps_dying || !told.deaths.empty() ||
           !std::ranges::all_of(told.streaks, &Streak::is_good);
  });
}

IsStarting starting_grants(const ledger::Tables& tables) {
  using Starts = absl::flat_hash_set<std::tuple<ChainKey, ProgramKey, NodeIndex>>;
  // It is seldom asked, so the chains are read only then, and once.
  return [&tables, starts = std::optional<Starts>()](ChainKey key, ProgramKey program, NodeIndex node) mutable {
    if (!starts) {
      tables.chains.for_each([&found = starts.emplace()](const ChainPtr& chain) {
        if (!chain || !chain->spec->attached) return;
        for (const Holding& holding : chain->grants) {
          if (holding.phase != Phase::installing) continue;
          for (const ProgramUse& use : holding.grant->programs)
            found.emplace(holding.grant->chain, use.program, use.node);
        }
      });
    }
    return starts->contains({key, program, node});
  };
}

IsLostHost lost_hosts(const ledger::Tables& tables, PlantTime now) {
  return [&tables, now](NodeIndex host) {
    if (!tables.plant->has_part(node_part(host))) return false;
    const Health& health = tables.health[node_part(host)];
    return health.condition == Condition::failed && now - plant_time(health.since_us) >= timers::kPromise;
  };
}

std::vector<AttachedProgram> judge_programs(const Plant& plant, const Evidence& evidence,
                                            const AttachedPrograms& present, PlantTime now,
                                            const IsStarting& is_starting, const IsLostHost& is_lost,
                                            const absl::btree_set<NodeIndex>* witnesses) {
  const auto is_on_lost_host = [&](const AttachedProgram& one) { return one.host && is_lost && is_lost(*one.host); };
  const auto is_current = [&](const Testimony& last) {
    return last.exists() && now - last.sent() < timers::kOverdueAfter && plant.has_part(node_part(last.node));
  };
  Inquiry inquiry(present, is_starting);
  std::vector<const AttachedProgram*> attached;
  const auto hear = [&](NodeIndex node) {
    const Testimony& last = evidence.of(node);
    if (last.programs.all.empty() || !plant.has_part(node_part(node)) || now - last.sent() >= timers::kLease) return;
    for (const AttachedProgram& told : last.programs.all) {
      if (!makes_sense(told)) continue;
      inquiry.hear(told);
      if (told.processes > 0 && is_current(last) && !is_on_lost_host(told)) attached.push_back(&told);
    }
  };
  if (witnesses != nullptr) std::ranges::for_each(*witnesses, hear);
  for (NodeIndex node = 0; witnesses == nullptr && node < plant.nodes().size(); ++node) hear(node);
  std::ranges::stable_partition(attached, [](const AttachedProgram* told) { return told->role == ProgramRole::stage; });

  std::vector<AttachedProgram> verdicts;
  for (const AttachedProgram* told : attached) {
    const AttachedProgram* known = present.find(told->node, told->role, key_of_name(told->name), told->host);
    AttachedProgram verdict = told->role == ProgramRole::stage ? inquiry.judge_stage(*told, known, micros(now))
                                                               : inquiry.judge_end(*told, known);
    verdict.deaths.clear();
    verdict.keeps_dying = false;
    if (is_news(verdict, known)) verdicts.push_back(std::move(verdict));
  }
  for (const AttachedProgram& known : present.all) {
    if (is_on_lost_host(known) && known.processes > 0) {
      verdicts.push_back({.node = known.node,
                          .role = known.role,
                          .name = known.name,
                          .since_us = micros(now),
                          .condition = Condition::failed,
                          .host = known.host});
      continue;
    }
    const bool is_ageing = known.processes == 0 && known.condition != Condition::failed;
    if (witnesses != nullptr && !is_ageing && !witnesses->contains(known.witness())) continue;
    const Testimony& last = evidence.of(known.witness());
    if (!is_current(last) || last.programs.processes(known.node, known.role, key_of_name(known.name), known.host) > 0)
      continue;
    AttachedProgram gone = as_gone(known, last);
    if (gone != known) verdicts.push_back(std::move(gone));
  }
  return verdicts;
}

std::vector<AttachedProgram> judge_unheard_losses(const ledger::Tables& tables, const Evidence& evidence,
                                                  PlantTime now) {
  std::vector<AttachedProgram> verdicts;
  for (const AttachedProgram& known : tables.programs->all) {
    if (known.role != ProgramRole::stage || !is_silent(known.condition) || known.condition == Condition::failed ||
        tables.health[node_part(known.node)].condition != Condition::unreachable ||
        evidence.of(known.node).has_lease(now) || evidence.awaits(known.node, now))
      continue;
    if (evidence.condition_for(now - plant_time(known.since_us)) == Condition::failed)
      verdicts.emplace_back(known).condition = Condition::failed;
  }
  return verdicts;
}

}  // namespace hollowmere::health

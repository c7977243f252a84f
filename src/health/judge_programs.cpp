#include "health/judge_programs.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <algorithm>

#include "model/timers.h"

namespace hollowmere::health {
namespace {

// Two nodes that fail on a chain's frames within this time of each other fail on the same frames.
constexpr Micros kAtOnce = kSecond;

// Tells a stage that fails from frames that make it fail, by how its other nodes do on the same chain.
class Inquiry {
 public:
  void hear(const AttachedProgram& told) {
    if (told.role != ProgramRole::stage) return;
    const ProgramKey program = key_of_name(told.name);
    if (told.processes > 0 && told.ailment == Ailment::none) has_sound_copy_.insert(program);
    for (const Streak& streak : told.streaks) {
      if (is_instant(streak.from_us) && is_instant(streak.until_us))
        streaks_[{program, streak.chain}].push_back({told.node, streak});
    }
  }

  // For a stage that has processes. `known` is the ledger's word on it.
  AttachedProgram judge_stage(const AttachedProgram& told, const AttachedProgram* known, Micros now_us) {
    bool has_failures = false;
    bool is_blamed = false;
    bool is_proven = false;
    const ProgramKey program = key_of_name(told.name);
    for (const Streak& streak : told.streaks) {
      if (streak.is_good || !is_instant(streak.from_us) || !is_instant(streak.until_us)) continue;
      const auto elsewhere = [&](bool is_good, Micros slack_us) {
        return std::ranges::any_of(streaks_.at({program, streak.chain}), [&](const Witness& other) {
          return other.node != told.node && other.streak.is_good == is_good &&
                 other.streak.from_us <= streak.until_us + slack_us &&
                 streak.from_us <= other.streak.until_us + slack_us;
        });
      };
      const bool is_of_illness = told.ailment == Ailment::fails && streak.until_us >= told.ailing_since_us;
      const bool is_lasting = streak.length_us() >= micros(timers::kFailAfter);
      has_failures |= is_of_illness;
      if (is_of_illness && !elsewhere(false, kAtOnce)) {
        is_blamed = true;
        is_proven |= is_lasting && elsewhere(true, 0);
      } else if (streak.goes_on && is_lasting) {
        spoiled_.try_emplace(streak.chain, streak.from_us);
      }
    }
    AttachedProgram verdict = told;
    const bool was_blamed = known != nullptr && known->ailment == Ailment::fails;
    // Once its failures are too old to count, it may have chains again. It needs attention until it has done well.
    if (!is_blamed && (has_failures || !was_blamed)) verdict.set_ailment(Ailment::none, 0);
    is_proven |= is_blamed && was_blamed && known->condition == Condition::failed;
    if (is_proven || (is_blamed && has_sound_copy_.contains(program))) {
      verdict.processes = 0;
      verdict.since_us = was_blamed && known->processes == 0 ? known->since_us : std::min(told.ailing_since_us, now_us);
      verdict.condition = is_proven ? Condition::failed : Condition::degraded;
    }
    return verdict;
  }

  // After all stages.
  [[nodiscard]] AttachedProgram judge_end(AttachedProgram told, const AttachedProgram* known) const {
    const auto spoiled = spoiled_.find(chain_key(told.name));
    if (told.role != ProgramRole::source || told.ailment != Ailment::none || spoiled == spoiled_.end()) return told;
    const bool is_known = known != nullptr && known->ailment == Ailment::spoils;
    told.set_ailment(Ailment::spoils, is_known ? known->ailing_since_us : spoiled->second);
    return told;
  }

 private:
  struct Witness {
    NodeIndex node;
    Streak streak;
  };

  absl::flat_hash_map<std::pair<ProgramKey, ChainKey>, std::vector<Witness>> streaks_;
  absl::flat_hash_set<ProgramKey> has_sound_copy_;
  absl::flat_hash_map<ChainKey, Micros> spoiled_;  // since when their frames fail on a stage that is not to blame
};

AttachedProgram as_gone(AttachedProgram program, const Testimony& last) {
  const AttachedProgram* told = last.programs.find(program.node, program.role, key_of_name(program.name));
  // An agent that has restarted knows nothing of it, and it gets the usual time to come back.
  if (program.processes > 0 || program.condition == Condition::degraded) {
    program.since_us = told != nullptr ? told->since_us : last.sent_us;
    program.condition = Condition::suspect;
  }
  program.processes = 0;
  program.condition = std::max(program.condition, condition_after(last.sent() - plant_time(program.since_us)));
  const bool hangs = told != nullptr && told->ailment == Ailment::hangs && is_instant(told->ailing_since_us);
  program.set_ailment(hangs ? Ailment::hangs : Ailment::none, hangs ? told->ailing_since_us : 0);
  return program;
}

bool is_news(const AttachedProgram& verdict, const AttachedProgram* known) {
  return known == nullptr || verdict.processes != known->processes || verdict.condition != known->condition ||
         verdict.ailment != known->ailment;
}

}  // namespace

std::vector<AttachedProgram> judge_programs(const Plant& plant, const Evidence& evidence,
                                            const AttachedPrograms& present, PlantTime now) {
  const auto is_current = [&](const Testimony& last) {
    return last.exists() && now - last.sent() < timers::kOverdueAfter && plant.has_part(node_part(last.node));
  };
  Inquiry inquiry;
  std::vector<const AttachedProgram*> attached;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    const Testimony& last = evidence.of(node);
    if (last.programs.all.empty() || !plant.has_part(node_part(node)) || now - last.sent() >= timers::kLease) continue;
    for (const AttachedProgram& told : last.programs.all) {
      if (told.streaks.size() > kMostStreaks || !is_instant(told.ailing_since_us) || told.ailment > Ailment::fails)
        continue;
      inquiry.hear(told);
      if (told.processes > 0 && is_current(last)) attached.push_back(&told);
    }
  }
  std::ranges::stable_partition(attached, [](const AttachedProgram* told) { return told->role == ProgramRole::stage; });

  std::vector<AttachedProgram> verdicts;
  for (const AttachedProgram* told : attached) {
    const AttachedProgram* known = present.find(told->node, told->role, key_of_name(told->name));
    AttachedProgram verdict = told->role == ProgramRole::stage ? inquiry.judge_stage(*told, known, micros(now))
                                                               : inquiry.judge_end(*told, known);
    verdict.streaks.clear();
    if (is_news(verdict, known)) verdicts.push_back(std::move(verdict));
  }
  for (const AttachedProgram& known : present.all) {
    const Testimony& last = evidence.of(known.node);
    if (!is_current(last) || last.programs.processes(known.node, known.role, key_of_name(known.name)) > 0) continue;
    if (AttachedProgram gone = as_gone(known, last); gone != known) verdicts.push_back(std::move(gone));
  }
  return verdicts;
}

}  // namespace hollowmere::health

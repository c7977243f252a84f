#include "ledger/requests/request.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>

#include "ledger/changes/candidate.h"
#include "ledger/changes/checks.h"
#include "ledger/changes/kept_chains.h"
#include "ledger/ledger.h"

namespace hollowmere::ledger {
namespace {

const Candidate* candidate_for(const Decide& decide, const ChainPtr& chain) {
  if (!chain || !chain->versions) return nullptr;
  const std::optional<Candidate>& candidate = decide.at ? (*chain->versions)->timed : (*chain->versions)->immediate;
  return candidate ? &*candidate : nullptr;
}

bool has_spec(const Version& version, const Spec& spec) { return !version.over() && *version.spec == spec; }

bool is_gone(const ChainPtr& chain) { return !chain || (chain->state == State::retired && !chain->versions); }

// For a timed put, no end of an immediate change may take that spec away.
bool is_committed_spec(const Decide& decide, const Wish& wish) {
  if (!wish.chain || wish.is_paired) return false;
  const Version& committed = wish.chain->committed();
  const Candidate* immediate = wish.chain->immediate();
  return has_spec(committed, *wish.put->spec) &&
         (!decide.at || immediate == nullptr || immediate->kind == Candidate::interruption);
}

bool is_met(const Decide& decide, const Wish& wish) {
  if (wish.is_paired) return false;
  if (const Candidate* candidate = wish.candidate) {
    if (wish.put == nullptr || candidate->kind == Candidate::retire)
      return wish.put == nullptr && candidate->kind == Candidate::retire;
    return has_spec(candidate->version ? *candidate->version : wish.chain->committed(), *wish.put->spec);
  }
  if (wish.put != nullptr) return is_committed_spec(decide, wish);
  return is_gone(wish.chain);
}

void mark_pairs(const Decide& decide, Wishes& wishes) {
  absl::flat_hash_map<std::string_view, Wish*> retires;
  for (std::size_t index = 0; index < wishes.size(); ++index) {
    if (wishes[index].put == nullptr) {
      retires.emplace(id_of(decide.steps[index]), &wishes[index]);
    } else if (const auto retire = retires.find(id_of(decide.steps[index])); retire != retires.end()) {
      wishes[index].is_paired = retire->second->is_paired = true;
      retire->second->keeps_timed = wishes[index].put->interrupt;
    }
  }
}

void mark_superseded(const Ledger& ledger, const Decide& decide, Wishes& wishes) {
  struct Named {
    std::int64_t chains = 0;
    bool has_put = false;
  };
  absl::flat_hash_map<ChangeId, Named> changes;
  for (const Wish& wish : wishes) {
    if (wish.candidate == nullptr || !wish.is_last_word()) continue;
    Named& named = changes[wish.candidate->change];
    ++named.chains;
    named.has_put |= wish.put != nullptr;
  }
  // A retire holds whatever becomes of the change, unless it comes with the rest of that change again.
  for (Wish& wish : wishes) {
    if (wish.candidate != nullptr && wish.put == nullptr && !decide.at)
      wish.is_met &= changes[wish.candidate->change].has_put;
  }
  // A timed request also asks for more if it names a chain as it is, of which the change that it repeats knows nothing.
  const ChangePtr repeated = decide.at && changes.size() == 1 ? ledger.find_change(changes.begin()->first) : nullptr;
  const auto is_news = [&](const Wish& wish) {
    return !wish.is_met ||
           (repeated && wish.put != nullptr && wish.candidate == nullptr && !keeps(*repeated, *wish.chain));
  };
  // Retires alone end no change, and simply take their chains out of it.
  const bool asks_more = std::ranges::any_of(wishes, is_news) && (decide.at || std::ranges::any_of(wishes, &Wish::put));
  for (Wish& wish : wishes) {
    wish.supersedes = asks_more && wish.candidate != nullptr &&
                      changes[wish.candidate->change].chains == ledger.chains_left_in(wish.candidate->change);
  }
}

bool readmits(const Decide& decide, const Wish& wish) {
  if (decide.at || wish.put == nullptr || wish.candidate == nullptr || wish.supersedes) return false;
  const Candidate& own = *wish.candidate;
  const Version& leading = wish.chain->leading();
  return own.kind != Candidate::retire && (!own.version || own.has_switched) && leading.state == State::revoked &&
         *leading.spec == *wish.put->spec;
}

bool gets_new_grants(const Decide& decide, const Wish& wish) {
  return wish.put != nullptr && wish.put->keeps.empty() && !needs_no_plan(decide, wish);
}

}  // namespace

bool Wish::is_carried_over() const {
  return supersedes && (is_met || (put != nullptr && !put->keeps.empty() && candidate->kind != Candidate::retire));
}

bool Wish::begins_a_life() const { return is_paired || is_gone(chain); }

Wishes wishes_of(const Ledger& ledger, const Decide& decide, bool with_retired) {
  Wishes wishes;
  wishes.reserve(decide.steps.size());
  for (const Step& step : decide.steps) {
    ChainPtr chain = with_retired ? ledger.find(id_of(step)) : ledger.find_live(id_of(step));
    Wish& wish = wishes.emplace_back(Wish{std::get_if<Put>(&step), std::move(chain)});
    wish.candidate = candidate_for(decide, wish.chain);
  }
  if (decide.changeover) mark_pairs(decide, wishes);
  for (Wish& wish : wishes) wish.is_met = is_met(decide, wish);
  if (std::ranges::any_of(wishes, &Wish::candidate)) mark_superseded(ledger, decide, wishes);
  if (wishes.size() == 1) wishes[0].readmits = readmits(decide, wishes[0]);
  return wishes;
}

bool needs_no_plan(const Decide& decide, const Wish& wish) {
  return wish.put != nullptr && (wish.is_met || is_committed_spec(decide, wish));
}

bool is_worth_keeping(const Version& version) {
  const auto has_failed = [](const Holding& holding) {
    return holding.phase != Phase::draining && holding.checklist.failed != 0;
  };
  // One copy of a simulated chain may deliver long before the other is ready.
  const bool has_begun = version.from_us != 0 ||
                         (!version.is_held && std::ranges::count(version.grants, Phase::active, &Holding::phase) > 0);
  // One branch of a graph may serve its sink while another fails.
  const bool has_worked = version.has_run || has_result(version);
  return !version.over() && (has_worked || (has_begun && std::ranges::none_of(version.grants, has_failed)));
}

bool has_not_begun(const Chain& chain, const Holding& holding) {
  const Version& committed = chain.committed();
  if (holding.phase == Phase::draining) return false;
  if (holding.generation != committed.generation)
    return holding.is_held || (holding.phase == Phase::installing && !holding.spec->attached);
  return !is_worth_keeping(committed) || (holding.phase == Phase::installing && committed.is_releasing());
}

bool can_fail_later(const Decide& decide, const Wishes& wishes) {
  bool retires = false;
  bool adds_what_may_fail = false;
  for (const Wish& wish : wishes) {
    if (wish.is_carried_over()) return true;
    const bool is_in_force = wish.chain && !wish.chain->committed().over();
    retires |= wish.put == nullptr && !wish.is_met && is_in_force;
    if (!gets_new_grants(decide, wish)) continue;
    if (is_in_force && !wish.is_paired && is_worth_keeping(wish.chain->committed())) return true;
    adds_what_may_fail |= wish.put->spec->attached || wish.put->is_successor;
  }
  return decide.at || (retires && adds_what_may_fail);
}

const Wish* first_conflict(const Decide& decide, const Wishes& wishes) {
  if (std::ranges::none_of(wishes, &Wish::candidate) || std::ranges::all_of(wishes, &Wish::is_met)) return nullptr;
  // A put that the open change has made already could still fail with it, and leave this request half made.
  const bool must_keep_retires = can_fail_later(decide, wishes);
  const auto* found = std::ranges::find_if(wishes, [&](const Wish& wish) {
    return wish.candidate != nullptr && !wish.supersedes && !wish.readmits &&
           (wish.put != nullptr || must_keep_retires);
  });
  return found != wishes.end() ? found : nullptr;
}

std::vector<GrantPtr> reusable_by(const Decide& decide, const Wishes& wishes, bool interrupts) {
  std::vector<GrantPtr> grants;
  if (decide.at) return grants;
  const bool may_interrupt_any = std::ranges::any_of(
      wishes, [](const Wish& wish) { return wish.is_paired || (wish.put != nullptr && wish.put->interrupt); });
  // A retire ends its chain's timed change only once it cannot be taken back.
  const bool is_final = decide.changeover && !can_fail_later(decide, wishes);
  for (const Wish& wish : wishes) {
    // A chain that goes back to its committed spec needs no room, but another may need that of the spec which it
    // leaves.
    if (interrupts && decide.changeover && wish.supersedes && !wish.is_met && needs_no_plan(decide, wish) &&
        wish.put->interrupt) {
      for (const Holding& holding : wish.chain->grants) {
        if (holding.is_candidate && !wish.chain->is_upcoming(holding)) grants.push_back(holding.grant);
      }
    }
    if (!wish.chain || wish.readmits || (wish.is_met && !wish.supersedes) ||
        (wish.put != nullptr ? !gets_new_grants(decide, wish) || wish.is_paired : !decide.changeover))
      continue;
    const bool is_interrupted = interrupts && (wish.put != nullptr ? wish.put->interrupt : may_interrupt_any);
    for (const Holding& holding : wish.chain->grants) {
      const bool is_unmissed = wish.put != nullptr ? !decide.changeover && has_not_begun(*wish.chain, holding)
                                                   : !holding.spec->attached || has_not_begun(*wish.chain, holding);
      const bool stays = wish.chain->is_upcoming(holding) && (wish.put != nullptr || wish.is_paired || !is_final);
      if ((is_interrupted || is_unmissed) && !stays) grants.push_back(holding.grant);
    }
  }
  return grants;
}

}  // namespace hollowmere::ledger

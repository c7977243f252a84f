#include "changes/shop_rules.h"

#include <algorithm>

#include "analysis/audit.h"

namespace hollowmere::sequences {
namespace {

using ledger::Change;
using ledger::Ledger;

// What the chain would have if its open changes were aborted.
std::string settled_spec(const Scene& scene, const Ledger& ledger, std::size_t chain) {
  const ChainPtr status = ledger.find(kChains[chain]);
  if (status->committed().state == State::retired) return "retire";
  const Candidate* own = status->immediate();
  const Spec& spec = own != nullptr && own->previous ? **own->previous : *status->committed().spec;
  return std::ranges::find_if(scene.specs[chain], [&](const auto& named) { return *named.second == spec; })->first;
}

// A later request has the last word on the chain, and so has a timed one whose time has come. No put has that against a
// timed change before its time.
bool is_overruled(const Ledger& ledger, const Story& story, std::size_t index, std::size_t chain) {
  const Story::Asked& asked = story.asked[index];
  return std::ranges::any_of(story.asked, [&](const Story::Asked& other) {
    const std::string& wish = other.order.wishes[chain];
    const bool is_later = &other > &asked || (other.order.is_timed && !asked.order.is_timed &&
                                              ledger.tables().time_us >= kSetTime.plant_us);
    return is_later && other.change != asked.change &&
           (asked.order.is_timed && !other.order.is_timed && !other.is_after_set_time ? wish == "retire"
                                                                                      : !wish.empty());
  });
}

// Without a retire, a chain leaves only a change that is made in any case.
bool has_a_door(const Story& story, const Change& change) {
  return change.interrupts || (change.at && story.has_trouble);
}

// A timed put that is set after an open retire takes the chain out of that change, and any other ends with it.
bool is_retired_before(const Story& story, std::size_t index, std::size_t chain) {
  return story.asked[index].order.is_timed &&
         std::ranges::any_of(std::span(story.asked).first(index),
                             [&](const Story::Asked& one) { return one.order.wishes[chain] == "retire"; });
}

void note_outcomes(const Scene& scene, const Ledger& ledger, Story& story) {
  for (std::size_t index = 0; index < story.asked.size(); ++index) {
    Story::Asked& asked = story.asked[index];
    const Change& change = *ledger.find_change(asked.change);
    if (asked.is_decided || change.state < ChangeState::committed) continue;
    asked.is_decided = true;
    for (std::size_t chain = 0; chain < kChains.size(); ++chain) {
      const std::string& wish = asked.order.wishes[chain];
      if (wish.empty()) continue;
      const bool has_left = std::ranges::count(change.left, kChains[chain]) > 0;
      const bool is_moot = is_overruled(ledger, story, index, chain);
      const bool may_leave = is_moot || has_a_door(story, change) || is_retired_before(story, index, chain);
      require(!has_left || may_leave, "a chain has left its change by no door");
      if (has_left || change.state != ChangeState::committed) continue;
      const bool has_it = settled_spec(scene, ledger, chain) == wish;
      require(has_it || is_moot, "a change is committed, and one of its chains lacks its spec");
      if (has_it) story.specs[chain] = wish;
    }
  }
}

// Whether a change that no abort takes back can have given the chain that spec.
bool is_made_in_any_case(const Ledger& ledger, const Story& story, std::size_t chain, const std::string& spec) {
  return std::ranges::any_of(story.asked, [&](const Story::Asked& asked) {
    return asked.order.wishes[chain] == spec && has_a_door(story, *ledger.find_change(asked.change));
  });
}

void check_revision(const Ledger& ledger, const Chain& before, const Chain& after, bool is_request,
                    const Story& story) {
  const Candidate* was = before.immediate();
  const Candidate* is = after.immediate();
  const bool is_set_time = before.timed && (!after.timed || ledger.tables().time_us >= kSetTime.plant_us);
  require(before.state != State::revoked || after.over() || is_request || is_set_time,
          "a revoked chain comes back with no request");
  require(story.has_trouble || after.state != State::revoked, "a chain is revoked on a sound plant");
  if (was == nullptr || !was->version || !was->version->spec->attached ||
      after.committed().generation != was->version->generation || (is != nullptr && is->change == was->change))
    return;
  require(story.answered.contains(after.id() + was->version->spec->stages[0].program) || story.has_waiver ||
              has_a_door(story, *ledger.find_change(was->change)),
          "an untried model is committed");
}

}  // namespace

void check_entry(const Scene& scene, const Ledger& ledger, std::span<const ledger::StatusChange> changes,
                 bool is_request, Story& story) {
  if (changes.empty()) return;
  for (const auto& [before, after] : changes) check_revision(ledger, *before, *after, is_request, story);
  note_outcomes(scene, ledger, story);
  for (std::size_t chain = 0; chain < kChains.size(); ++chain) {
    const std::string spec = settled_spec(scene, ledger, chain);
    if (spec == story.specs[chain]) continue;
    require(is_made_in_any_case(ledger, story, chain, spec), "a chain has a spec that no committed change gave it");
    story.specs[chain] = spec;
  }
}

void check_grants(const Ledger& ledger) {
  const std::vector<std::string> faults = analysis::audit(ledger.plant(), ledger.tables().sorted_chains()).faults;
  if (!faults.empty()) throw Violation{"the audit fails: " + faults.front()};
}

void check_at_rest(const Shop& shop) {
  const Ledger& ledger = shop.ledger();
  for (const Story::Asked& asked : shop.story().asked)
    require(!ledger.find_change(asked.change)->is_open(), "a change is stuck");
  for (const char* id : kChains) {
    const ChainPtr chain = ledger.find(id);
    require(!chain->versions && !chain->old_room && chain->aborting.empty(), "a chain outlasts its change");
    require(chain->over() || chain->state == State::running, "a chain is neither running nor over");
    require(shop.story().has_trouble || !chain->protection_missing, "a chain has lost its protection");
    require(std::ranges::count(chain->grants, false, [](const Holding& one) { return one.grant->is_fallback(); }) <=
                (chain->over()                                 ? 0
                 : chain->spec->protection != Protection::none ? 2
                                                               : 1),
            "room is never freed");
    require(chain->over() ? !chain->duty : chain->duty && chain->duty->generation == chain->generation,
            "the sink ends up with another duty than the status");
  }
}

}  // namespace hollowmere::sequences

#include "ledger/kept_chains.h"

#include <fmt/core.h>
#include <algorithm>

#include "ledger/candidate.h"
#include "ledger/ledger.h"

namespace hollowmere::ledger {

// A request that retires the chain and puts it again ends its timed change, and so joins none.
ChangePtr change_to_join(const Ledger& ledger, const Decide& decide, const Wish& wish) {
  if (decide.at || wish.put == nullptr || !wish.chain || needs_no_plan(decide, wish) ||
      (wish.is_paired && !wish.put->interrupt))
    return nullptr;
  return ledger.change_that_keeps(*wish.chain);
}

RefusalPtr room_is_kept(const std::string& id, const Change& timed) {
  return make_refusal(Reason::change_open,
                      fmt::format("it needs the room of chain {}, whose present spec change {} has set for its time; "
                                  "cancel that change first",
                                  id, timed.id));
}

bool has_time_to_join(const Tables& tables, const Change& timed, const Chain& chain) {
  return tables.time_us + notice_for(chain) <= timed.at->plant_us;
}

RefusalPtr too_late_to_join(const Ledger& ledger, const Decide& decide, const Wish& wish) {
  const ChangePtr timed = change_to_join(ledger, decide, wish);
  if (!timed || has_time_to_join(ledger.tables(), *timed, *wish.chain)) return nullptr;
  return make_refusal(Reason::change_open,
                      fmt::format("change {} asks for chain {} as it is, and its time is too near to put that back; "
                                  "send this again after that time",
                                  timed->id, wish.chain->id()));
}

// The change is to bring back `former`. Copies of its grants serve for that, since a chain's grants share their slots.
ChainPtr Ledger::join(const Change& timed, const Version& former) {
  const std::vector<std::string>& others = timed.chains;
  Change joined = timed;
  if (std::ranges::count(joined.chains, former.id()) == 0) joined.chains.push_back(former.id());
  std::erase(joined.done_at_once, former.id());
  joined.has_programs |= former.spec->attached;
  const ChangePtr change = change_store_.store(tables_, std::move(joined));
  if (const ChainPtr other = others.size() == 1 ? find(others[0]) : nullptr;
      other && other->timed && other->next().change == change->id) {
    Draft chain(*other);
    chain.timed->is_alone = false;
    publish(other, std::move(chain), Telling::nothing);
  }
  const ChainPtr before = find(former.id());
  Draft chain(*before);
  const bool retires = former.state == State::retired;
  chain.timed = {.change = change->id, .kind = retires ? Candidate::retire : Candidate::put};
  if (!retires) {
    Version& version = chain.timed->version.emplace(
        Version{.spec = former.spec, .generation = tables_.revision + 1, .spec_revision = tables_.revision + 1});
    std::tie(version.is_held, version.is_candidate, version.has_frames) = std::tuple(true, true, false);
    std::vector<GrantPtr> grants = place_in_use(former);
    for (GrantPtr& grant : grants) grant = std::make_shared<const Grant>(*grant);
    if (!grants.empty() && book_all(grants)) {
      add_grants(chain, version, grants);
    } else {
      version.has_no_place = true;
      version.trouble = make_refusal(Reason::path_failed, "its path is lost");
      version.displacement =
          former.displacement.value_or(Displacement{node_part(former.spec->source), tables_.time_us});
    }
  }
  follow(tables_, chain, *change);
  return publish(before, std::move(chain));
}

// A chain is in one timed change at most, though several may ask for it as it was. `timed` has just been made or
// called off, and this is how it and its members were before. Those that had joined it now join the next.
void Ledger::pass_on_kept_chains(const Change& timed, std::span<const ChainPtr> members) {
  for (const ChainPtr& member : members) {
    const ChainPtr chain = find(member->id());
    if (!std::ranges::binary_search(timed.as_they_are, member->id()) || !chain || chain->timed) continue;
    const std::optional<Version>& asked = (*member->versions)->timed->version;
    const auto notes_it = [&](const auto& entry) {
      const ChangePtr next = change_store_.find_open(tables_, entry.second);
      // It must have asked for the same, so it was set while the chain was still as both found it.
      return (asked ? next->id < asked->generation : next->id > timed.id) && has_time_to_join(tables_, *next, *chain) &&
             std::ranges::binary_search(next->as_they_are, member->id());
    };
    const auto next = std::ranges::find_if(change_store_.keeping(), notes_it);
    if (next == change_store_.keeping().end()) continue;
    const ChangePtr later = change_store_.find_open(tables_, next->second);
    join(*later, asked.value_or(Version{.spec = member->spec, .state = State::retired}));
  }
}

}  // namespace hollowmere::ledger

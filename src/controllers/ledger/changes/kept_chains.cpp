#include "ledger/changes/kept_chains.h"

#include <fmt/core.h>
#include <algorithm>

#include "base/codec.h"
#include "ledger/changes/candidate.h"
#include "ledger/grants/state_rules.h"
#include "ledger/ledger.h"

namespace hollowmere::ledger {
namespace {

constexpr std::uint64_t kNoSpec = 0;

bool asks_for(const Change& timed, const Version& version) {
  const auto noted = std::ranges::lower_bound(timed.as_they_are, version.id());
  const auto index = static_cast<std::size_t>(noted - timed.as_they_are.begin());
  return index < timed.kept_specs.size() && *noted == version.id() && timed.kept_specs[index] == digest_of(version);
}

Version timed_wish_of(const Chain& chain) {
  return (*chain.versions)->timed->version.value_or(Version{.spec = chain.spec, .state = State::retired});
}

// Whether a client could set that version for a time, as far as the chain's states go.
bool can_go_back(const Ledger& ledger, const Version& former) {
  return former.state == State::retired ||
         !harm_to_state(ledger, Put{.spec = former.spec, .grants = place_in_use(former)}, true);
}

}  // namespace

std::uint64_t digest_of(const Version& version) {
  if (version.state == State::retired) return kNoSpec;
  // Equal specs may differ in which defaults their clients have spelled out.
  Spec spec = *version.spec;
  spec.written = {};
  for (Stage& stage : spec.stages) stage.written = {};
  return key_of_name(encode(spec));
}

bool keeps(const Change& timed, const Chain& chain) { return asks_for(timed, chain.committed()); }

bool is_served_by_its_own(const Change& timed, const Chain& chain) {
  if (!chain.timed) return false;
  const Micros own_us = chain.next().at.wall_us;
  // A retire holds.
  return own_us == timed.at->wall_us ||
         (own_us < timed.at->wall_us && (!chain.next().spec || asks_for(timed, timed_wish_of(chain))));
}

Change with_overruled_chains(const Ledger& ledger, Change timed) {
  const absl::flat_hash_set<std::string> named(timed.chains.begin(), timed.chains.end());
  for (std::size_t index = 0; index < timed.kept_specs.size(); ++index) {
    const std::string& id = timed.as_they_are[index];
    const ChainPtr chain = ledger.find(id);
    if (!chain || is_in(*chain, timed.id)) continue;
    const bool switches_too = chain->timed && chain->next().at.wall_us == timed.at->wall_us;
    if (keeps(timed, *chain) && !switches_too) continue;
    if (!named.contains(id)) timed.chains.push_back(id);
    std::erase(timed.done_at_once, id);
  }
  return timed;
}

// A request that retires the chain and puts it again ends its timed change, and so joins none.
ChangePtr change_to_join(const Ledger& ledger, const Decide& decide, const Wish& wish) {
  if (decide.at || wish.put == nullptr || !wish.chain || needs_no_plan(decide, wish) ||
      (wish.is_paired && !wish.put->interrupt))
    return nullptr;
  const Version& committed = wish.chain->committed();
  const bool alters_it = committed.state == State::retired || *committed.spec != *wish.put->spec;
  return alters_it ? ledger.change_that_keeps(*wish.chain) : nullptr;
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

RefusalPtr why_it_cannot_join(const Ledger& ledger, const Decide& decide, const Wish& wish) {
  const ChangePtr timed = change_to_join(ledger, decide, wish);
  if (timed && wish.chain->timed) {
    return make_refusal(Reason::change_open,
                        fmt::format("change {0} asks for chain {1} as it is, and could not put that back while the "
                                    "chain is in change {2}; send this again after the time of change {0}, or cancel "
                                    "one of the two",
                                    timed->id, wish.chain->id(), wish.chain->next().change));
  }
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

// A chain is in one timed change at most, though several may ask for it. `timed` has just been made or called off, and
// this is how its members were before. Each now joins the next that has noted it with the same wish, or with the spec
// that `timed` has just replaced.
void Ledger::pass_on_kept_chains(const Change& timed, std::span<const ChainPtr> members) {
  for (const ChainPtr& member : members) {
    const ChainPtr chain = find(member->id());
    if (!chain || chain->timed) continue;
    const Version asked = timed_wish_of(*member);
    const Version& former = member->committed();
    const bool has_replaced_it = asked.state != State::retired &&
                                 (is_in(*chain, timed.id) || digest_of(chain->committed()) != digest_of(former));
    const auto& keeping = change_store_.keeping();
    for (auto next = keeping.upper_bound({timed.at->wall_us, UINT64_MAX}); next != keeping.end(); ++next) {
      const ChangePtr later = change_store_.find_open(tables_, next->second);
      const bool asks_the_same = asks_for(*later, asked);
      if (!has_time_to_join(tables_, *later, *chain) ||
          !(asks_the_same || (has_replaced_it && asks_for(*later, former) && can_go_back(*this, former))))
        continue;
      if (chain->immediate() != nullptr || !keeps(*later, *chain)) join(*later, asks_the_same ? asked : former);
      break;
    }
  }
}

}  // namespace hollowmere::ledger

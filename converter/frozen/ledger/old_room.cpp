#include "converter/frozen/ledger/old_room.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>

namespace frozen::ledger {
namespace {

using Ids = absl::flat_hash_set<std::string_view>;
using Member = WayBack::Member;

Ids changed_by(const Ledger& ledger, const Decide& decide) {
  const std::vector<bool> same = ledger.unchanged(decide);
  Ids ids;
  for (std::size_t index = 0; index < decide.steps.size(); ++index) {
    const Step& step = decide.steps[index];
    const ChainPtr chain = ledger.find(id_of(step));
    if (std::holds_alternative<Put>(step) ? !same[index] : chain && chain->state != State::retired)
      ids.insert(id_of(step));
  }
  return ids;
}

// Null if it is room that is being made.
const WayBack* way_of(const Tables& tables, const Nomination& nomination) {
  if (!is_of_a_way_back(nomination)) return nullptr;
  const Put& first = nomination.puts.front();
  const auto found = std::ranges::find_if(tables.ways_back, [&](const WayBackPtr& way) {
    const Member* member = way->find(first.spec->id);
    return way->held_until_us == nomination.until_us && member != nullptr && member->spec &&
           **member->spec == *first.spec;
  });
  return found != tables.ways_back.end() ? found->get() : nullptr;
}

bool is_tried(const Ledger& ledger, const Member& member) {
  const ChainPtr chain = member.tried != 0 ? ledger.find(member.id) : nullptr;
  return chain && chain->handover_us && chain->generation == member.tried;
}

// A put of the same stages may be only an edit, and then its trial goes on.
bool ends(const Ledger& ledger, const WayBack& way, const Decide& decide) {
  if (way.is_due()) return decide.undoes == way.revision;
  Ids replaced;
  for (const Step& step : decide.steps) {
    const Put* put = std::get_if<Put>(&step);
    const ChainPtr chain = ledger.find(id_of(step));
    if (chain && (put == nullptr || put->spec->stages != chain->spec->stages)) replaced.insert(id_of(step));
  }
  return !decide.at && std::ranges::all_of(way.members, [&](const Member& member) {
    return replaced.contains(member.id) || !is_tried(ledger, member);
  });
}

void append(std::vector<GrantPtr>& all, const std::vector<GrantPtr>& more) {
  all.insert(all.end(), more.begin(), more.end());
}

void add_new_grants(OldRoom& room, const Ledger& ledger, const WayBack& way, const Ids& changed) {
  for (const Member* member : left_to_undo(ledger, way)) {
    const ChainPtr chain = ledger.find(member->id);
    if (!chain || changed.contains(member->id)) continue;
    for (const Holding& holding : chain->grants) {
      if (holding.generation == chain->generation && !chain->over() && !chain->is_upcoming(holding))
        (member->spec ? room.changed : room.added).push_back(holding.grant);
    }
  }
}

}  // namespace

std::vector<OldRoom> old_rooms(const Ledger& ledger, const Decide& decide) {
  const Ids changed = changed_by(ledger, decide);
  std::vector<OldRoom> rooms;
  for (const NominationPtr& nomination : ledger.tables().nominations) {
    const WayBack* way = way_of(ledger.tables(), *nomination);
    if (way == nullptr || ends(ledger, *way, decide)) continue;
    const auto tried = std::ranges::find_if(way->members, [&](const Member& one) { return is_tried(ledger, one); });
    OldRoom room{.tried = way->is_due() || tried == way->members.end() ? way->culprit : tried->id};
    for (const Put& put : nomination->puts) {
      if (!changed.contains(put.spec->id)) append(room.kept, put.grants);
    }
    if (!way->is_made) add_new_grants(room, ledger, *way, changed);
    if (!room.kept.empty()) rooms.push_back(std::move(room));
  }
  return rooms;
}

std::vector<GrantPtr> room_of(const Ledger& ledger, const Decide& decide) {
  std::vector<GrantPtr> grants;
  const auto is_named = [&](const WayBackPtr& way) {
    return std::ranges::any_of(decide.steps, [&](const Step& step) { return way->find(id_of(step)) != nullptr; });
  };
  for (const NominationPtr& nomination : ledger.nominations_of(decide)) {
    if (!is_of_a_way_back(*nomination)) append(grants, grants_of({&nomination, 1}));
  }
  if (std::ranges::none_of(ledger.tables().ways_back, is_named)) return grants;
  const Ids changed = changed_by(ledger, decide);
  for (const NominationPtr& nomination : ledger.tables().nominations) {
    const WayBack* way = way_of(ledger.tables(), *nomination);
    if (way == nullptr) continue;
    const bool takes_all = ends(ledger, *way, decide);
    for (const Put& put : nomination->puts) {
      if (takes_all || changed.contains(put.spec->id)) append(grants, put.grants);
    }
  }
  return grants;
}

}  // namespace frozen::ledger

#include "healing/merging.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <tuple>

#include "admission/booking.h"
#include "base/containment.h"
#include "ledger/requests/moves.h"
#include "model/walk.h"
#include "planner/grant_search.h"

namespace hollowmere::healing {
namespace {

using job_pool::Grants;
using Leg = Itinerary::Leg;

// A round is one log entry, and every move in it is work for the agents.
constexpr std::size_t kMostMoves = 256;
// A move disturbs a chain, so the moves must free this share of what their frames took.
constexpr double kLeastGain = 0.15;

// The chains that sit in one batch, or one whose job runs by itself though it could have a seat.
struct Party {
  planner::BatchPlace place;
  std::int32_t seats = 1;
  std::int32_t most_seats = 1;  // that their lists allow there
  std::int64_t slots = 0;       // of a lane, that they take in each period
  std::vector<const Chain*> chains;

  [[nodiscard]] std::int32_t frames() const { return static_cast<std::int32_t>(chains.size()); }
  [[nodiscard]] std::int32_t free_seats() const { return (seats - frames() % seats) % seats; }
};

// The emptiest come first.
std::vector<Party> parties_of(const ledger::Tables& tables) {
  const Plant& plant = *tables.plant;
  absl::btree_map<std::tuple<planner::BatchPlace, std::int32_t, std::string_view>, Party> parties;
  for (const ChainPtr& chain : tables.sorted_chains()) {
    if (chain->grants.empty() || std::ranges::none_of(chain->spec->stages, &Stage::can_be_batched)) continue;
    const Holding& holding = chain->grants.front();
    const std::int32_t period = holding.grant->period_us / plant.timing().slot_us;
    for (const WalkedHop& job : jobs_of(*holding.grant)) {
      const NodeIndex node = index_of_resource(job.resource);
      const Stage& stage = holding.spec->stages[job.stage()];
      if (!stage.can_be_batched()) continue;
      const planner::BatchPlace place{node, program_key(*holding.spec, job.stage()), period,
                                      job.runs().front().first % period};
      const std::int32_t seats = std::max<std::int32_t>(job.hop->seats, 1);
      Party& party = parties[{place, seats, seats > 1 ? std::string_view() : chain->id()}];
      party.place = place;
      party.seats = seats;
      party.chains.push_back(chain.get());
      const std::vector<std::int32_t> lengths = batch_slots_on(stage, plant.nodes()[node], plant.timing().slot_us);
      party.most_seats = static_cast<std::int32_t>(lengths.size());
      party.slots = lengths[std::min(party.frames(), party.most_seats) - 1];
    }
  }
  std::vector<Party> all;
  for (auto& [key, party] : parties) all.push_back(std::move(party));
  std::ranges::stable_sort(all, {}, &Party::frames);
  return all;
}

class Round {
 public:
  Round(planner::Planner& planner, const ledger::Tables& tables) : planner_(planner), tables_(tables) {}
  ~Round() {
    clean_up([this] {
      for (const Leg& leg : legs_) admission::release_all(planner_, leg.to);
    });
    closing().clear();
  }
  Round(const Round&) = delete;
  Round& operator=(const Round&) = delete;

  std::vector<Leg> run(job_pool::Progress& progress) {
    const std::vector<Party> parties = parties_of(tables_);
    absl::flat_hash_map<ProgramKey, std::int32_t> free_seats;
    for (const Party& party : parties) free_seats[party.place.program] += party.free_seats();
    for (const Party& party : parties) {
      if (progress.abandoned || legs_.size() >= kMostMoves) break;
      // A batch that is nearly full is likely to fill up again.
      std::int32_t& free = free_seats[party.place.program];
      if (4 * party.frames() > 3 * party.most_seats || free < party.free_seats() + party.frames()) continue;
      if (try_to_empty(party)) free -= party.free_seats() + party.frames();
    }
    return legs_;
  }

 private:
  [[nodiscard]] std::vector<planner::BatchPlace>& closing() { return planner_.search().bookings().closing(); }

  bool try_to_empty(const Party& party) {
    const auto stays = [&](const Chain* chain) {
      return moved_.contains(chain) || !ledger::is_movable(tables_, *chain);
    };
    if (joined_.contains(party.place) || std::ranges::any_of(party.chains, stays)) return false;
    closing().push_back(party.place);
    const std::size_t earlier = legs_.size();
    if (move_all(party)) {
      moved_.insert(party.chains.begin(), party.chains.end());
      for (const Leg& leg : std::span(legs_).subspan(earlier)) note_seats(*leg.to.front());
      return true;
    }
    for (; legs_.size() > earlier; legs_.pop_back()) admission::release_all(planner_, legs_.back().to);
    closing().pop_back();
    return false;
  }

  // Books the new grants beside the old ones, and says whether they take less.
  bool move_all(const Party& party) {
    std::vector<const Chain*> chains = party.chains;
    chains.erase(std::unique(chains.begin(), chains.end()), chains.end());
    Grants old;
    for (const Chain* chain : chains) std::ranges::copy(grants_of(*chain), std::back_inserter(old));
    const std::size_t errand = legs_.size();
    const std::int64_t before = planner_.search().bookings().lane_slots_booked();
    for (const Chain* chain : chains) {
      Grants grants = admission::try_plan(planner_, *chain->spec);
      if (grants.empty() || !admission::book_all(planner_, grants)) return false;
      legs_.push_back(
          {chain->id(), chain->spec_revision, grants_of(*chain), std::move(grants), Purpose::merge, errand});
    }
    const admission::Unbooked gone(planner_, old);
    const std::int64_t taken = party.slots * (tables_.plant->timing().slots() / party.place.period);
    return static_cast<double>(before - planner_.search().bookings().lane_slots_booked()) >=
           kLeastGain * static_cast<double>(taken);
  }

  void note_seats(const Grant& grant) {
    const std::int32_t period = grant.period_us / tables_.plant->timing().slot_us;
    for (const Seat& seat : grant.seats) {
      const Hop& hop = grant.hops[seat.hop];
      joined_.insert({index_of_resource(hop.resource), seat.program, period, hop.runs.front().first % period});
    }
  }

  planner::Planner& planner_;
  const ledger::Tables& tables_;
  std::vector<Leg> legs_;
  absl::flat_hash_set<const Chain*> moved_;
  absl::btree_set<planner::BatchPlace> joined_;  // these have more frames than the tables show
};

}  // namespace

Itinerary plan_merges(planner::Planner& planner, const ledger::Tables& tables, job_pool::Progress& progress) {
  return {Round(planner, tables).run(progress), tables.plant_version};
}

bool frees_a_seat(const Chain* before, const Chain& after) {
  return before != nullptr && std::ranges::any_of(before->grants, [&](const Holding& holding) {
           return !holding.grant->seats.empty() && std::ranges::count(after.grants, holding.id, &Holding::id) == 0;
         });
}

}  // namespace hollowmere::healing

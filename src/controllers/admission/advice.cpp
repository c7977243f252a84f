#include "admission/advice.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <algorithm>

#include "admission/booking.h"
#include "admission/make_room.h"
#include "planner/grant_search.h"

namespace hollowmere::admission {
namespace {

constexpr std::size_t kMostNamed = 20;
constexpr std::size_t kNamedInMessage = 3;
// A refusal must stay cheap, so only so many puts are tried, each with the beginning of the real search.
constexpr int kMostTrials = 8;

void name_holders(const Holders& holders, const Spec& spec, Refusal& refusal) {
  const std::optional<ResourceIndex> resource = resource_at_fault(refusal);
  const std::vector<const Chain*> chains = resource ? holders.of(*resource) : std::vector<const Chain*>();
  if (chains.empty()) return;
  for (const Chain* chain : std::span(chains).first(std::min(chains.size(), kMostNamed)))
    refusal.chains.push_back(chain->id());
  std::vector<std::string_view> names;
  for (const std::string& id : std::span(refusal.chains).first(std::min(chains.size(), kNamedInMessage)))
    names.push_back(id == spec.id ? std::string_view("this chain itself") : id);
  refusal.message +=
      fmt::format("; {} is held by {}", holders.tables().plant->part_id(part_of(*resource)), fmt::join(names, ", "));
  if (chains.size() > names.size()) refusal.message += fmt::format(" and {} more", chains.size() - names.size());
}

// Whether that step's put would fit in the room of its own chain, and of those that its changeover retires. Timed
// changes keep their grants.
bool fits_with_interrupt(planner::Planner& planner, const Request& request, std::size_t step) {
  const std::vector<ledger::Step>& steps = request.decide.steps;
  const auto& put = std::get<ledger::Put>(steps[step]);
  if (put.interrupt || request.decide.at || (steps.size() > 1 && !request.decide.changeover)) return false;
  Grants interrupted;
  for (std::size_t index = 0; index < steps.size(); ++index) {
    const ChainPtr& present = request.present[index];
    if (!present || (index != step && std::holds_alternative<ledger::Put>(steps[index]))) continue;
    for (const Holding& holding : present->grants) {
      if (!present->is_upcoming(holding)) interrupted.push_back(holding.grant);
    }
  }
  if (interrupted.empty()) return false;
  const Unbooked old(planner, interrupted);
  const Grants others = grants_of(request.decide);
  if (!book_all(planner, others)) return false;
  const bool fits = !try_plan(planner, *put.spec, {.is_new_spec = true}).empty();
  release_all(planner, others);
  return fits;
}

}  // namespace

void advise(planner::Planner& planner, const Holders& holders, Request& request, job_pool::Progress& progress) {
  std::vector<ledger::Step>& steps = request.decide.steps;
  const auto put_that_lacks_room = [](ledger::Step& step) {
    auto* put = std::get_if<ledger::Put>(&step);
    return put != nullptr && put->refusal && lacks_room(**put->refusal) ? put : nullptr;
  };
  const bool tries = std::ranges::count_if(steps, put_that_lacks_room) <= kMostTrials;
  // The planner knows this only until its next plan.
  std::vector<const Chain*> in_the_way;
  for (ledger::Step& step : steps) {
    const ledger::Put* put = put_that_lacks_room(step);
    const bool is_at_a_port = put != nullptr && (*put->refusal)->shortage &&
                              holders.tables().plant->is_paced((*put->refusal)->shortage->resource);
    in_the_way.push_back(is_at_a_port ? holders.find(planner.search().ports().in_the_way_of(*put->spec)) : nullptr);
  }
  std::optional<Request> with_room;
  if (tries && !request.make_room)
    make_room(planner, holders, with_room.emplace(request), progress, request.plans_for_advice);

  for (std::size_t index = 0; index < steps.size(); ++index) {
    ledger::Put* put = put_that_lacks_room(steps[index]);
    if (put == nullptr) continue;
    Refusal refusal = **put->refusal;
    if (const Chain* tight = in_the_way[index]) {
      refusal.chains.push_back(tight->id());
      refusal.message +=
          "; the chain in the way is " + (tight->id() == put->spec->id ? "this one itself" : tight->id());
    } else {
      name_holders(holders, *put->spec, refusal);
    }
    // Without a move, it is the ledger that has changed since the refusal.
    refusal.make_room_helps =
        with_room && !with_room->decide.moves.empty() && !std::get<ledger::Put>(with_room->decide.steps[index]).refusal;
    refusal.interrupt_helps = tries && fits_with_interrupt(planner, request, index);
    if (request.decide.at) refusal.message += "; a timed change must fit beside all that runs until then";
    if (refusal.make_room_helps) refusal.message += "; it would fit with make_room";
    if (refusal.interrupt_helps) refusal.message += "; it would fit with interrupt, at the cost of a gap";
    put->refusal = std::make_shared<const Refusal>(std::move(refusal));
  }
}

}  // namespace hollowmere::admission

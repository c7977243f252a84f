#include "controller/earmarks.h"

#include <algorithm>

namespace hollowmere::controller {
namespace {

// Every round books them again, and must stay short.
constexpr std::size_t kMostBooked = 256;
// Each costs a plan, and parts open and close all the time on hosts that are stalling.
constexpr std::size_t kMostRevisited = 32;

}  // namespace

void Earmarks::foresee(const ledger::Ledger& ledger, std::span<const ChainPtr> chains) {
  absl::erase_if(waiting_, [&](const auto& keyed) {
    const Entry& entry = keyed.second;
    return ledger.find(entry.chain->id()) != entry.chain ||
           (entry.foreseen && std::ranges::count(chains, entry.chain) == 0);
  });
  for (const ChainPtr& chain : chains) waiting_.try_emplace(key_of(*chain), Entry{.chain = chain, .foreseen = true});
}

void Earmarks::book_above(int priority, const ledger::Tables& tables, planner::Planner& planner,
                          const std::vector<PartIndex>& doubted) {
  auto next = waiting_.lower_bound(std::exchange(booked_below_, {-priority, ""}));
  for (; next != waiting_.end() && next->first < booked_below_ && booked_.size() < kMostBooked; ++next) {
    Entry& entry = next->second;
    if (is_outdated(entry, tables) && revisited_++ < kMostRevisited)
      entry = {.chain = entry.chain, .foreseen = entry.foreseen};
    if (entry.place || !entry.sought_at) book(entry, planner, doubted);
  }
}

bool Earmarks::is_outdated(const Entry& entry, const ledger::Tables& tables) const {
  const auto is_closed = [&](PartIndex part) { return !tables.health[part].takes_grants(); };
  return entry.sought_at.value_or(openings_) != openings_ ||
         (entry.place && any_part(*tables.plant, *entry.place, is_closed));
}

void Earmarks::book(Entry& entry, planner::Planner& planner, const std::vector<PartIndex>& doubted) {
  const Chain& chain = *entry.chain;
  for (const Holding& holding : chain.grants) planner.release(*holding.grant);
  if (entry.place && !planner.book(*entry.place)) planner.release(*std::exchange(entry.place, nullptr));
  if (!entry.place) {
    Spec alone = *chain.spec;
    alone.standby = false;
    const planner::Plan plan = planner.plan(alone, {.avoid = doubted, .explain = false});
    if (const auto* grants = std::get_if<std::vector<GrantPtr>>(&plan)) planner.book(*(entry.place = grants->front()));
    entry.sought_at = openings_;
  }
  for (const Holding& holding : chain.grants) planner.book(*holding.grant);
  if (!entry.place) return;
  booked_.push_back(entry.place);
  if (entry.foreseen) precautions_.push_back(entry.place);
}

void Earmarks::release(planner::Planner& planner) {
  for (const GrantPtr& grant : std::exchange(booked_, {})) planner.release(*grant);
  booked_below_ = {INT32_MIN, ""};
  precautions_.clear();
  revisited_ = 0;
}

}  // namespace hollowmere::controller

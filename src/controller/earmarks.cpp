#include "controller/earmarks.h"

#include <algorithm>

#include "ledger/lifecycle.h"

namespace hollowmere::controller {
namespace {

// Every round books them again, and must stay short.
constexpr std::size_t kMostBooked = 256;
// Each costs a plan, and room comes free all the time in a large plant.
constexpr std::size_t kMostRevisited = 32;

}  // namespace

void Earmarks::foresee(const ledger::Ledger& ledger, std::span<const ChainPtr> chains) {
  absl::erase_if(waiting_, [&](const auto& keyed) {
    const Entry& entry = keyed.second;
    const bool over = ledger.find(entry.chain->id()) != entry.chain ||
                      (entry.foreseen ? std::ranges::count(chains, entry.chain) == 0
                                      : !ledger::needs_path(ledger.tables(), *entry.chain));
    if (over && entry.place) ++given_up_;
    return over;
  });
  for (const ChainPtr& chain : chains) waiting_.try_emplace(key_of(*chain), Entry{.chain = chain, .foreseen = true});
}

void Earmarks::book_above(int priority, const ledger::Tables& tables, planner::Planner& planner,
                          const std::vector<PartIndex>& doubted) {
  auto next = waiting_.lower_bound(std::exchange(booked_below_, {-priority, ""}));
  for (; next != waiting_.end() && next->first < booked_below_ && booked_.size() < kMostBooked; ++next) {
    Entry& entry = next->second;
    if (is_outdated(entry, tables, doubted) && revisited_++ < kMostRevisited)
      entry = {.chain = entry.chain, .foreseen = entry.foreseen};
    if (entry.place || !entry.sought_at) book(entry, tables, planner, doubted);
  }
}

bool Earmarks::is_outdated(const Entry& entry, const ledger::Tables& tables,
                           const std::vector<PartIndex>& doubted) const {
  const bool may_do_better = entry.sought_at && *entry.sought_at != openings(tables);
  if (!entry.place) return may_do_better;
  return any_part(*tables.plant, *entry.place, [&](PartIndex part) {
    return !tables.health[part].takes_grants() || (may_do_better && std::ranges::binary_search(doubted, part));
  });
}

void Earmarks::book(Entry& entry, const ledger::Tables& tables, planner::Planner& planner,
                    const std::vector<PartIndex>& doubted) {
  const Chain& chain = *entry.chain;
  for (const Holding& holding : chain.grants) planner.release(*holding.grant);
  if (entry.place && !planner.book(*entry.place)) planner.release(*std::exchange(entry.place, nullptr));
  if (!entry.place) {
    Spec alone = *chain.spec;
    alone.standby = false;
    const planner::Plan plan = planner.plan(alone, {.avoid = doubted, .explain = false});
    if (const auto* grants = std::get_if<std::vector<GrantPtr>>(&plan)) planner.book(*(entry.place = grants->front()));
    entry.sought_at = openings(tables);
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

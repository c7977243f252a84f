#include "controller/repair_queue.h"

#include <algorithm>

namespace hollowmere::controller {
namespace {

// Small rounds get the first chains going while the rest are planned.
constexpr std::size_t kUrgentRound = 64;
constexpr std::size_t kBackgroundRound = 8;
// Each costs a plan while others are out of service.
constexpr std::size_t kMostForeseen = 32;
constexpr Micros kRetryUrgent = 200 * kMillisecond;
constexpr Micros kRetryBackground = kSecond;

}  // namespace

void RepairQueue::consider(const Chain& chain) {
  const auto need = ledger::need_of(core_.tables(), chain);
  if (const auto known = needy_.find(chain.id()); known != needy_.end()) {
    if (known->second.proposed) return;  // it is considered again when its round is over
    due_.erase(known->second.urgency);
    short_of_room_.erase(chain.id());
    needy_.erase(known);
  }
  if (!need) return;
  Urgency urgency = urgency_of(chain, *need);
  due_.insert(urgency);
  needy_.emplace(chain.id(), Entry{std::move(urgency)});
}

void RepairQueue::consider_all() {
  needy_.clear();
  due_.clear();
  short_of_room_.clear();
  core_.tables().chains.for_each([&](const ChainPtr& chain) {
    if (chain) consider(*chain);
  });
}

void RepairQueue::retry() {
  for (const auto& [id, entry] : needy_) {
    const Micros pause = std::get<0>(entry.urgency) == ledger::Need::path ? kRetryUrgent : kRetryBackground;
    // A proposal that was in the way can vanish without a trace in the ledger, so the slow retry is unconditional.
    const Micros waited = core_.now - entry.tried;
    if (!entry.proposed && waited >= (entry.openings != core_.tables().openings ? pause : 5 * pause))
      due_.insert(entry.urgency);
  }
}

// A dead node's links are reported one by one, and the chains on the first must not take all the room.
bool RepairQueue::foresee(const std::vector<PartIndex>& doubted) {
  std::vector<PartIndex> unjudged;
  std::ranges::copy_if(doubted, std::back_inserter(unjudged),
                       [&](PartIndex part) { return core_.tables().health[part].condition < Condition::suspect; });
  std::vector<ChainPtr> chains = core_.ledger->chains_on(unjudged);
  const auto is_unsure = [&](PartIndex part) {
    return core_.tables().health[part].condition >= Condition::suspect || std::ranges::binary_search(unjudged, part);
  };
  std::erase_if(chains, [&](const ChainPtr& chain) {
    const auto is_safe = [&](const Holding& holding) {
      return holding.generation == chain->generation && holding.phase != Phase::draining &&
             !any_part(core_.plant(), *holding.grant, is_unsure);
    };
    return chain->over() || ledger::needs_path(core_.tables(), *chain) || std::ranges::any_of(chain->grants, is_safe);
  });
  std::ranges::stable_sort(chains, std::greater(), [](const ChainPtr& chain) { return chain->spec->priority; });
  chains.resize(std::min(chains.size(), kMostForeseen));
  earmarks_.foresee(*core_.ledger, chains);
  return !unjudged.empty();
}

void RepairQueue::work(const Doubts& doubts) {
  if (doubts.early != early_) {
    // The ledger does not show when an early verdict becomes final.
    std::vector<PartIndex> settled;
    std::ranges::set_difference(std::exchange(early_, doubts.early), doubts.early, std::back_inserter(settled));
    std::erase_if(settled, [&](PartIndex part) { return !is_link_part(part) || !core_.plant().has_part(part); });
    for (const ChainPtr& chain : core_.ledger->chains_on(settled)) consider(*chain);
    // One that has exchanged its dead grant is on that link no more.
    for (const auto& [id, entry] : needy_) {
      if (!settled.empty() && !entry.proposed && std::get<0>(entry.urgency) == ledger::Need::path)
        due_.insert(entry.urgency);
    }
  }
  if (has_work()) plan_round(doubts);
}

void RepairQueue::plan_round(const Doubts& doubts) {
  const bool foreseeing = foresee(doubts.avoid);
  std::vector<ChainPtr> chains;
  const std::size_t most = is_urgent() ? kUrgentRound : kBackgroundRound;
  const auto kind = std::get<0>(*due_.begin());
  while (chains.size() < most && !due_.empty() && std::get<0>(*due_.begin()) == kind) {
    const std::string& id = std::get<std::string>(*due_.begin());
    Entry& entry = needy_.at(id);
    entry.tried = core_.now;
    // Room that is kept for a chain that is never displaced comes free without a trace in the ledger.
    entry.openings = foreseeing ? std::nullopt : std::optional(core_.tables().openings);
    chains.push_back(core_.ledger->find(id));
    due_.erase(due_.begin());
  }
  for (const ChainPtr& chain : chains) earmarks_.remove(*chain);
  Round round = plan_repairs(core_.tables(), core_.picture.planner(), chains, doubts, false, &earmarks_);
  for (const ChainPtr& chain : chains) short_of_room_.erase(chain->id());
  short_of_room_.insert(round.short_of_room.begin(), round.short_of_room.end());
  if (round.repair.items.empty()) return;
  core_.picture.share(round.booked);
  std::vector<std::string> ids;
  for (const ledger::Repair::Item& item : round.repair.items) {
    needy_.at(item.id).proposed = true;
    ids.push_back(item.id);
  }
  proposer_.propose(
      {std::move(round.repair)},
      {std::move(round.booked), [this, ids = std::move(ids)](const CommitResult& /*fate*/) { on_round(ids); }});
}

void RepairQueue::on_round(const std::vector<std::string>& ids) {
  for (const std::string& id : ids) {
    needy_.erase(id);
    if (const ChainPtr chain = core_.ledger->find(id)) consider(*chain);
  }
}

}  // namespace hollowmere::controller

#include "ledger/requests/conditions.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>
#include <algorithm>

#include "ledger/ledger.h"
#include "ledger/requests/request.h"
#include "model/waits.h"

namespace hollowmere::ledger {
namespace {

// The request's own change gives the chain its spec, and is aborted as a whole if that fails.
bool is_tried_by_the_request(const Decide& decide, const Wish& wish) {
  if (wish.candidate != nullptr && (wish.is_met || wish.is_carried_over())) return true;
  return !needs_no_plan(decide, wish) && wish.put->keeps.empty();
}

// Null if the condition holds. `put` is the request's own for that chain, if it has one.
const char* fault_of(const ChainCondition& condition, const ChainPtr& chain, const Decide& decide, const Wish* put) {
  if (condition.since && (!chain || std::max(chain->last_change, chain->spec_revision) > *condition.since))
    return "has been changed since it was read";
  if (condition.need == ChainCondition::nothing || (put != nullptr && is_tried_by_the_request(decide, *put)))
    return nullptr;
  if (!chain) return "is not in force";
  // A put of the committed spec ends the chain's part in its open change.
  const bool goes_back = put != nullptr && put->supersedes && !decide.at;
  const Version& version = goes_back ? chain->committed() : *chain;
  if (version.over() || (!goes_back && (is_retiring(*chain) || chain->is_waiting()))) return "is not in force";
  if (condition.need == ChainCondition::in_force) return nullptr;
  if (untested_of(version) != 0) return "has programs that no real frame has tried";
  if (goes_back) return nullptr;
  if (chain->immediate() != nullptr) return "is in an open change";
  return chain->state == State::running ? nullptr : "is not running";
}

}  // namespace

std::optional<Outcome> unmet_condition(const Ledger& ledger, const Decide& decide) {
  if (decide.if_chains.empty()) return std::nullopt;
  const Wishes wishes = wishes_of(ledger, decide);
  absl::flat_hash_map<std::string_view, const Wish*> puts;
  for (const Wish& wish : wishes) {
    if (wish.put != nullptr) puts.emplace(wish.put->spec->id, &wish);
  }
  for (const ChainCondition& condition : decide.if_chains) {
    const auto own = puts.find(condition.id);
    const char* fault =
        fault_of(condition, ledger.find(condition.id), decide, own != puts.end() ? own->second : nullptr);
    if (fault == nullptr) continue;
    const auto* retire = std::ranges::find(wishes, nullptr, &Wish::put);
    return Outcome{.refusal = std::make_shared<const Refusal>(
                       Refusal{.reason = Reason::stale_revision,
                               .message = fmt::format("it depends on chain {}, which {}", condition.id, fault),
                               .field = "if_chains"}),
                   .refused_step = static_cast<std::uint32_t>(retire != wishes.end() ? retire - wishes.data() : 0)};
  }
  return std::nullopt;
}

}  // namespace hollowmere::ledger

#include "admission/starts.h"

#include <fmt/core.h>
#include <algorithm>

#include "model/waits.h"

namespace hollowmere::admission {
namespace {

constexpr Micros kWaitForRunning = 30 * kSecond;

RefusalPtr why_not_running(const Answer& answer, const Plant& plant) {
  std::string why = "its status says why";
  for (const Result& result : answer.results) {
    if (const std::string words = result.status ? waits_for(*result.status, plant) : ""; !words.empty())
      why = fmt::format("{} waits for {}", result.status->id(), words);
  }
  return make_refusal(Reason::timed_out, "it is admitted, but not running yet; " + why);
}

bool is_in_change(const Chain& chain, ChangeId change) {
  return chain.immediate() != nullptr && chain.immediate()->change == change;
}

}  // namespace

bool is_starting(const Chain& chain) { return chain.state == State::admitted || chain.state == State::displaced; }

bool is_undecided(const Result& result) {
  return result.status && !result.refusal &&
         (is_starting(*result.status) || is_in_change(*result.status, result.change));
}

bool follow(const ChainPtr& chain, Result& result) {
  const Chain& before = *result.status;
  const bool is_back =
      (before.state == State::retired || is_retiring(before)) && chain->state != State::retired && !is_retiring(*chain);
  const auto& failure = chain->failed_change;
  if (failure && (is_back || (!before.failed_change && (*failure)->spec_revision == before.spec_revision)))
    result.refusal = (*failure)->why;
  if (chain->spec_revision != before.spec_revision) return false;
  result.status = chain;
  return true;
}

// A put that another has superseded keeps the last status of its own spec, which is not `running`.
bool Starts::Held::still_awaits(std::size_t step, const ChainPtr& chain) {
  Result& result = answer.results[step];
  return follow(chain, result) && is_undecided(result) && (awaits_commit || is_starting(*chain));
}

void Starts::hold(RequestId id, Answer answer, Micros arrived, bool awaits_commit) {
  Held held{std::move(answer), awaits_commit};
  for (std::size_t step = 0; step < held.answer.results.size(); ++step) {
    const ChainPtr& status = held.answer.results[step].status;
    if (!is_undecided(held.answer.results[step])) continue;
    // The decision may be an old one, repeated for its key.
    const ChainPtr present = context_.ledger().find(status->id());
    if (!present || !held.still_awaits(step, present)) continue;
    waiters_[status->id()].push_back({id, step});
    ++held.starting;
    held.until = std::max(held.until, arrived + kWaitForRunning + startup_of(*status->spec));
  }
  if (held.starting == 0) return context_.answer(id, std::move(held.answer));
  held_.emplace(id, std::move(held));
}

void Starts::on_change(const ChainPtr& chain) {
  const auto found = waiters_.find(chain->id());
  if (found == waiters_.end()) return;
  std::erase_if(found->second, [&](const Waiter& waiter) {
    const auto held = held_.find(waiter.request);
    if (held == held_.end()) return true;
    Answer& answer = held->second.answer;
    if (held->second.still_awaits(waiter.step, chain)) return false;
    answer.revision = context_.ledger().tables().revision;
    if (--held->second.starting > 0) return true;
    context_.answer(waiter.request, std::move(answer));
    held_.erase(held);
    return true;
  });
  if (found->second.empty()) waiters_.erase(found);
}

void Starts::recheck() {
  std::vector<ChainPtr> chains;
  for (const auto& [id, waiters] : waiters_) chains.push_back(context_.ledger().find(id));
  for (const ChainPtr& chain : chains) {
    if (chain) on_change(chain);
  }
}

void Starts::expire() {
  std::erase_if(held_, [&](const auto& held) {
    const Answer& answer = held.second.answer;
    // A trial that has failed with no way back stays open, and nothing is gained by waiting for it.
    // Finding an ended change takes a search, which thousands of waiting puts must not each make.
    const bool is_open = !answer.changes.empty() && context_.ledger().chains_left_in(answer.changes[0]) > 0;
    const ledger::ChangePtr change = is_open ? context_.ledger().find_change(answer.changes[0]) : nullptr;
    const bool has_failed = change && change->state == ChangeState::trial && change->reason;
    if (!has_failed && context_.now() <= held.second.until) return false;
    context_.answer(held.first, has_failed ? answer : Answer{why_not_running(answer, context_.ledger().plant())});
    return true;
  });
}

}  // namespace hollowmere::admission

#include "admission/starts.h"

#include <fmt/core.h>
#include <algorithm>

namespace hollowmere::admission {
namespace {

constexpr Micros kWaitForRunning = 30 * kSecond;

RefusalPtr why_not_running(const Answer& answer) {
  std::string why = "its status says why";
  for (const Result& result : answer.results) {
    const Chain* chain = result.status.get();
    if (chain != nullptr && (chain->source_missing || chain->sink_missing))
      why =
          fmt::format("no program is attached as the {} of {}", chain->source_missing ? "source" : "sink", chain->id());
  }
  return make_refusal(Reason::timed_out, "it is admitted, but not running yet; " + why);
}

}  // namespace

bool is_starting(const Chain& chain) { return chain.state == State::admitted || chain.state == State::displaced; }

bool follow(const ChainPtr& chain, Result& result) {
  if (chain->failed_change && (*chain->failed_change)->spec_revision == result.status->spec_revision)
    result.refusal = (*chain->failed_change)->why;
  if (chain->spec_revision != result.status->spec_revision) return false;
  result.status = chain;
  return true;
}

void Starts::hold(RequestId id, Answer answer, Micros arrived) {
  Held held{std::move(answer)};
  for (std::size_t step = 0; step < held.answer.results.size(); ++step) {
    const ChainPtr& status = held.answer.results[step].status;
    if (!status || !is_starting(*status)) continue;
    // The decision may be an old one, repeated for its key.
    const ChainPtr present = context_.ledger().find(status->id());
    if (!present || !follow(present, held.answer.results[step]) || !is_starting(*present)) continue;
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
    // A put that another has superseded gets the last status of its own spec, which is not `running`.
    if (follow(chain, answer.results[waiter.step]) && is_starting(*chain)) return false;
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
    if (context_.now() <= held.second.until) return false;
    context_.answer(held.first, {why_not_running(held.second.answer)});
    return true;
  });
}

}  // namespace hollowmere::admission

#include "controller/admissions.h"

#include <algorithm>

#include "agent/settings.h"
#include "ledger/lifecycle.h"

namespace hollowmere::controller {
namespace {

using ledger::Decide;
using ledger::Put;

constexpr std::size_t kPlansAtOnce = 32;
constexpr std::size_t kJobsAtOnce = 512;
constexpr std::size_t kJobsPerWorker = 128;
// With fewer waiting, handing one to a worker takes longer than planning it.
constexpr std::size_t kCrowd = 4;
// For all controllers together. Whatever is proposed queues on each controller's thread in front of agents' pulses and
// of repairs, so a flood has to wait here instead. This many are some tens of milliseconds of work.
constexpr std::size_t kMostProposed = 768;
constexpr int kMostRaces = 16;
constexpr Micros kWaitForRoom = 1'200 * kMillisecond;
constexpr Micros kWaitForFrames = agent::kMaxLag + 10 * kMillisecond;
constexpr Micros kWaitForRunning = 30 * kSecond;

// Counted by its steps, so that single requests do not queue behind a changeover.
std::size_t weight_of(const Job& job) { return std::max<std::size_t>(job.decide.steps.size(), 1); }

bool is_refused(const ledger::Step& step) { return std::holds_alternative<Put>(step) && std::get<Put>(step).refusal; }

bool is_in_doubt(const Health& health) {
  return health.condition == Condition::suspect || health.condition == Condition::unreachable;
}

bool is_starting(const Chain& chain) { return chain.state == State::admitted || chain.state == State::displaced; }

}  // namespace

void Admissions::add(RequestId id, Write write) {
  const bool dry_run = write.dry_run;
  pending_.emplace_hint(pending_.end(), id, Pending{std::move(write), core_.now, dry_run});
  if (dry_run) {
    proposer_.barrier([this, id] { ready_.push_back(id); });
  } else {
    ready_.push_back(id);
  }
}

bool Admissions::has_work() const {
  const bool room = busy_.empty() || std::ranges::min(busy_) < kJobsPerWorker;
  return !ready_.empty() && core_.serving() && proposed_ * core_.settings.members < kMostProposed && room;
}

void Admissions::work() {
  const bool crowded = !busy_.empty() && (ready_.size() > kCrowd || std::ranges::max(busy_) > 0);
  for (std::size_t left = crowded ? kJobsAtOnce : kPlansAtOnce, fetched = 0; left > 0 && has_work(); --left) {
    if (fetched-- == 0) fetched = prefetch_ready() - 1;
    const auto request = pending_.find(ready_.front());
    ready_.pop_front();
    if (request != pending_.end()) start(request, crowded);
  }
}

// The first few, and says how many.
std::size_t Admissions::prefetch_ready() const {
  const std::size_t count = std::min(ready_.size(), kWave);
  ledger::Wave::List<const Decide*> decides;
  for (const RequestId id : ready_ | std::views::take(count)) {
    const auto request = pending_.find(id);
    const Decide* decide =
        request == pending_.end() ? nullptr : std::get_if<Decide>(&request->second.write.command.action);
    if (decide != nullptr) prefetch(decides.emplace_back(decide)->steps.data());
  }
  core_.ledger->prefetch(ledger::wave_of(decides).ids);
  return count;
}

// Chains from nearby sources compete for the same slots, so they go to the same worker, which sees its own plans.
std::optional<std::uint32_t> Admissions::idle_worker(const Decide& decide) const {
  const Put* put = decide.steps.empty() ? nullptr : std::get_if<Put>(&decide.steps.back());
  if (busy_.empty() || (put == nullptr && decide.steps.size() <= 1)) return std::nullopt;
  const std::size_t zone = put != nullptr ? core_.plant().zone_of(put->spec->source) : 0;
  const std::size_t usual = zone % busy_.size();
  const std::size_t idlest = std::ranges::min_element(busy_) - busy_.begin();
  return busy_[usual] < busy_[idlest] + kJobsPerWorker / 4 ? usual : idlest;
}

void Admissions::start(Iterator request, bool crowded) {
  Pending& pending = request->second;
  if (must_let_frames_pass(request)) return;
  const Decide* decide = std::get_if<Decide>(&pending.write.command.action);
  if (decide == nullptr) return propose(request, pending.write.command, {});
  Job job = job_for(*core_.ledger, *decide);
  job.ticket = request->first;
  job.dry_run = pending.write.dry_run;
  job.decide.basis = pending.caught_up ? std::nullopt : std::optional(core_.tables().openings);
  ++core_.counters.plans;
  const auto worker = crowded || decide->steps.size() > kCrowd ? idle_worker(*decide) : std::nullopt;
  if (!worker) return plan_here(request, std::move(job));
  job.era = core_.picture.era();
  // Under a crowd the controllers would all reach for the same best gap.
  if (crowded && decide->steps.size() == 1) {
    job.shares = core_.settings.members;
    job.share = core_.settings.self;
  }
  busy_[*worker] += weight_of(job);
  core_.picture.give(*worker, std::move(job));
}

// A budget is freed by plant time, but an agent that lags may still hold its last frames. So a change of the plant
// waits out the most that an agent may lag, and starts again if it might break a grant that is made meanwhile.
bool Admissions::must_let_frames_pass(Iterator request) {
  auto* change = std::get_if<ledger::SetPlant>(&request->second.write.command.action);
  if (change == nullptr) return false;
  if (alterations_.erase(request->first) > 0) {
    change->proven_below = core_.tables().next_grant;
    return false;
  }
  if (change->plant_version != core_.tables().plant_version) return false;
  Alteration alteration(core_.plant(), *change);
  if (alteration.parts().empty()) return false;
  const std::vector<ChainPtr> chains = core_.ledger->chains_on(alteration.parts());
  alterations_.emplace(request->first, std::move(alteration));
  parked_.push_back({request->first, core_.now + kWaitForFrames});
  for (const ChainPtr& chain : chains) restart_alterations(chain.get());
  return true;
}

// Those that do not spare the chain; all of them if it is null.
void Admissions::restart_alterations(const Chain* chain) {
  std::erase_if(alterations_, [&](const auto& alteration) {
    const auto request = pending_.find(alteration.first);
    if (request == pending_.end()) return true;
    auto& change = std::get<ledger::SetPlant>(request->second.write.command.action);
    const bool current = chain != nullptr && change.plant_version == core_.tables().plant_version;
    if (current && alteration.second.spares(core_.plant(), *chain)) return false;
    // No plant has this version. The answer then comes from the log, and not from a ledger that may be behind.
    change.plant_version = 0;
    return true;
  });
}

void Admissions::on_planned(std::uint32_t worker, std::vector<Job> jobs) {
  in_waves(jobs, [&](std::span<Job> some) {
    ledger::Wave::List<const Decide*> decides;
    for (const Job& job : some) {
      if (job.era == core_.picture.era()) prefetch(decides.emplace_back(&job.decide)->steps.data());
    }
    const ledger::Wave wave = ledger::wave_of(decides);
    core_.ledger->prefetch(wave.ids);
    core_.picture.prefetch(wave.grants);
    for (Job& job : some) take_plan(worker, std::move(job));
  });
}

void Admissions::take_plan(std::uint32_t worker, Job job) {
  busy_[worker] -= weight_of(job);
  const auto request = pending_.find(job.ticket);
  const bool current = job.era == core_.picture.era();
  for (GrantPtr& grant : job.booked) {
    if (current) core_.picture.give(worker, Release{std::move(grant)});
  }
  if (request == pending_.end()) return;
  if (!current || !core_.serving()) return ready_.push_front(job.ticket);
  if (job.dry_run) return finish(request, preview(job));
  // The worker's picture was a little old, and blind to the other workers. Its grants are kept if they still fit.
  plan_here(request, std::move(job));
}

void Admissions::plan_here(Iterator request, Job job) {
  const bool refused = std::ranges::any_of(job.decide.steps, is_refused);
  if (!refused && !job.booked.empty()) job = job_for(*core_.ledger, std::move(job.decide));
  std::vector<GrantPtr> held = refused ? std::vector<GrantPtr>() : core_.picture.plan(job);
  if (job.dry_run) return finish(request, preview(job));
  if (const auto wait = held.empty() ? worth_waiting(request, job.decide) : std::nullopt)
    return parked_.push_back(*wait);
  propose(request, {std::move(job.decide), request->second.write.command.claim}, std::move(held));
}

// A refusal is put off for a moment if its cause is about to pass: the chain's own old grant is draining, or the
// part in the way is only in doubt.
std::optional<Admissions::Parked> Admissions::worth_waiting(Iterator request, const Decide& decide) const {
  const Micros until = request->second.arrived + kWaitForRoom;
  const auto refused = std::ranges::find_if(decide.steps, is_refused);
  if (refused == decide.steps.end() || core_.now >= until) return std::nullopt;
  const Put& put = std::get<Put>(*refused);
  const Refusal& refusal = **put.refusal;
  if (refusal.reason == Reason::path_unhealthy && refusal.part) {
    const Health& health = core_.tables().health[*refusal.part];
    if (!is_in_doubt(health) || core_.plant_now() - health.since_us >= 2 * kWaitForRoom) return std::nullopt;
    return Parked{request->first, until, refusal.part};
  }
  const ChainPtr chain = core_.ledger->find(put.spec->id);
  if (refusal.reason == Reason::impossible || !chain) return std::nullopt;
  for (const Holding& holding : chain->grants) {
    const Micros drained = ledger::drained_at(holding) - core_.plant_now() + core_.now;
    if (holding.phase == Phase::draining && drained < until) return Parked{request->first, drained};
  }
  return std::nullopt;
}

Reply Admissions::preview(const Job& job) const {
  Reply reply;
  for (std::size_t index = 0; index < job.decide.steps.size(); ++index) {
    const ledger::Step& step = job.decide.steps[index];
    const Put* put = std::get_if<Put>(&step);
    Result& result = reply.results.emplace_back(Result{.refusal = core_.ledger->mismatch(step)});
    if (!result.refusal && put != nullptr && put->refusal) result.refusal = *put->refusal;
    if (result.refusal) continue;
    const ChainPtr present = core_.ledger->find(ledger::id_of(step));
    if (present && (put != nullptr ? job.unchanged[index] : present->state == State::retired)) {
      result.status = present;
    } else if (put == nullptr) {
      result.status = std::make_shared<const Chain>(Chain{present->spec, State::retired});
    } else {
      Chain planned{put->spec};
      for (const GrantPtr& grant : put->grants) planned.grants.push_back({.spec = put->spec, .grant = grant});
      result.status = std::make_shared<const Chain>(std::move(planned));
    }
  }
  return reply;
}

void Admissions::propose(Iterator request, ledger::Command command, std::vector<GrantPtr> held) {
  ++proposed_;
  proposer_.propose(std::move(command),
                    {std::move(held), [this, id = request->first](Fate fate) { on_fate(id, std::move(fate)); }});
}

void Admissions::on_fate(RequestId id, Fate fate) {
  --proposed_;
  const auto request = pending_.find(id);
  if (request == pending_.end()) return;
  Pending& pending = request->second;
  if (fate.kind == Fate::applied && (!fate.outcome.again || fate.outcome.refusal)) {
    return answer(request, std::move(fate.outcome));
  }
  if (fate.kind == Fate::unknown) {
    // Its first attempt may still be on its way, so no other answer would be safe.
    return finish(request,
                  {make_refusal(Reason::timed_out,
                                "this controller fell behind; the outcome is unknown, so retry with the same key")});
  }
  if (fate.kind == Fate::applied) {
    ++core_.counters.lost_races;
    pending.caught_up = true;
    if (++pending.races > kMostRaces) {
      return finish(request, {make_refusal(Reason::busy, "other requests kept taking the same slots; try again")});
    }
  }
  ready_.push_front(id);
}

void Admissions::answer(Iterator request, ledger::Outcome outcome) {
  Pending& pending = request->second;
  Reply reply{.refusal = outcome.refusal.value_or(nullptr), .revision = outcome.revision};
  if (const Decide* decide = std::get_if<Decide>(&pending.write.command.action))
    reply.results.resize(decide->steps.size());
  if (reply.refusal && outcome.refused_step < reply.results.size())
    reply.results[outcome.refused_step].refusal = reply.refusal;
  for (std::size_t step = 0; step < outcome.statuses.size() && step < reply.results.size(); ++step) {
    ChainPtr& status = reply.results[step].status = std::move(outcome.statuses[step]);
    if (!pending.write.wait_running || !is_starting(*status)) continue;
    // The decision may be an old one, repeated for its key.
    const ChainPtr present = core_.ledger->find(status->id());
    if (!present || present->generation != status->generation) continue;
    status = present;
    if (!is_starting(*present)) continue;
    waiters_[status->id()].push_back({request->first, step});
    ++pending.starting;
    pending.patience = std::max(pending.patience, kWaitForRunning + startup_of(*status->spec));
  }
  if (pending.starting == 0) return finish(request, std::move(reply));
  pending.reply = std::move(reply);
}

void Admissions::on_change(const ChainPtr& chain) {
  restart_alterations(chain.get());
  const auto found = waiters_.find(chain->id());
  if (found == waiters_.end()) return;
  std::erase_if(found->second, [&](const Waiter& waiter) {
    const auto request = pending_.find(waiter.request);
    if (request == pending_.end()) return true;
    Reply& reply = *request->second.reply;
    ChainPtr& status = reply.results[waiter.step].status;
    // A put that another has superseded gets the last status of its own spec, which is not `running`.
    if (chain->generation == status->generation) status = chain;
    if (status == chain && is_starting(*chain)) return false;
    reply.revision = core_.tables().revision;
    if (--request->second.starting == 0) finish(request, std::move(reply));
    return true;
  });
  if (found->second.empty()) waiters_.erase(found);
}

void Admissions::recheck_waiters() {
  restart_alterations(nullptr);
  std::vector<ChainPtr> chains;
  for (const auto& [id, waiters] : waiters_) chains.push_back(core_.ledger->find(id));
  for (const ChainPtr& chain : chains) {
    if (chain) on_change(chain);
  }
}

void Admissions::expire() {
  std::erase_if(parked_, [&](const Parked& parked) {
    const bool known = parked.doubted && *parked.doubted < core_.tables().health.size();
    const bool waits = core_.now < parked.until && (!known || is_in_doubt(core_.tables().health[*parked.doubted]));
    if (!waits) ready_.push_front(parked.request);
    return !waits;
  });
  for (auto next = pending_.begin(); next != pending_.end();) {
    const auto request = next++;
    const Pending& pending = request->second;
    if (!pending.reply) {
      if (RefusalPtr refusal = core_.overdue(pending.arrived)) finish(request, {std::move(refusal)});
    } else if (core_.now - pending.arrived > pending.patience) {
      finish(request, {make_refusal(Reason::timed_out, "it is admitted, but not running yet; its status says why")});
    }
  }
  if (!core_.serving()) std::erase_if(ready_, [&](RequestId id) { return !pending_.contains(id); });
}

void Admissions::finish(Iterator request, Reply reply) {
  core_.reply(request->first, std::move(reply));
  pending_.erase(request);
}

}  // namespace hollowmere::controller

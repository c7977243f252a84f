#include "controller/admissions.h"

#include <algorithm>

#include "agent/settings.h"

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
constexpr int kUncheckedRaces = 3;
constexpr int kMostRaces = 16;
constexpr Micros kWaitForFrames = agent::kMaxLag + 10 * kMillisecond;

// Counted by its steps, so that single requests do not queue behind a changeover.
std::size_t weight_of(const Job& job) { return std::max<std::size_t>(job.decide.steps.size(), 1); }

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
  return !ready_.empty() && core_.serving() && core_.now >= core_.admit_from &&
         proposed_ * core_.settings.members < kMostProposed && room;
}

void Admissions::work() {
  const bool crowded = !busy_.empty() && (ready_.size() > kCrowd || std::ranges::max(busy_) > 0 || proposed_ > kWave);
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
    if (decide != nullptr) decides.push_back(decide);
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
  auto* change = std::get_if<ledger::SetPlant>(&pending.write.command.action);
  if (change != nullptr && alterations_.must_wait(request->first, *core_.ledger, *change))
    return parked_.push_back({request->first, {core_.now + kWaitForFrames}});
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

void Admissions::on_planned(std::uint32_t worker, std::vector<Job> jobs) {
  in_waves(jobs, [&](std::span<Job> some) {
    ledger::Wave::List<const Decide*> decides;
    for (const Job& job : some) {
      if (job.era == core_.picture.era()) decides.push_back(&job.decide);
    }
    const ledger::Wave wave = ledger::wave_of(decides);
    prefetch_hops(wave.grants);
    if (races_.wants_checks(core_.now)) {
      core_.ledger->prefetch(wave.ids);
      core_.picture.prefetch(wave.grants);
    }
    for (Job& job : some) take_plan(worker, std::move(job));
  });
}

void Admissions::take_plan(std::uint32_t worker, Job job) {
  busy_[worker] -= weight_of(job);
  const auto request = pending_.find(job.ticket);
  const bool current = job.era == core_.picture.era();
  for (const GrantPtr& grant : job.booked) {
    if (current) core_.picture.give(worker, Release{grant});
  }
  if (request == pending_.end()) return;
  if (!current || !core_.serving()) return ready_.push_front(job.ticket);
  if (job.dry_run) return finish(request, preview(job));
  // The worker's picture was a little old, and blind to the other workers. Where that seldom matters, it is left to the
  // log to find out. Otherwise the grants are kept if they still fit.
  const bool single = job.decide.steps.size() == 1 && !job.booked.empty();
  if (!single || request->second.races >= kUncheckedRaces || races_.wants_checks(core_.now))
    return plan_here(request, std::move(job));
  for (const GrantPtr& grant : job.booked) core_.picture.book(grant);
  request->second.unchecked = true;
  propose(request, {std::move(job.decide), request->second.write.command.claim}, std::move(job.booked));
}

void Admissions::plan_here(Iterator request, Job job) {
  const bool refused = ledger::first_refused(job.decide) != nullptr;
  const bool puts =
      std::ranges::any_of(job.decide.steps, [](const auto& step) { return std::holds_alternative<Put>(step); });
  if (!refused && !job.booked.empty()) job = job_for(*core_.ledger, std::move(job.decide));
  std::vector<GrantPtr> held = refused || !puts ? std::vector<GrantPtr>() : core_.picture.plan(job);
  if (job.dry_run) return finish(request, preview(job));
  if (const auto respite = respite_for(core_, job.decide, request->second.arrived))
    return parked_.push_back({request->first, *respite});
  propose(request, {std::move(job.decide), request->second.write.command.claim}, std::move(held));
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
  const bool check = !held.empty() && !request->second.unchecked;
  proposer_.propose(
      std::move(command),
      {std::move(held), [this, id = request->first](CommitResult fate) { on_fate(id, std::move(fate)); }, check});
}

void Admissions::on_fate(RequestId id, CommitResult fate) {
  --proposed_;
  const auto request = pending_.find(id);
  if (request == pending_.end()) return;
  Pending& pending = request->second;
  if (std::exchange(pending.unchecked, false)) races_.note_unchecked(fate.outcome.again, core_.now);
  if (fate.kind == CommitResult::applied && (!fate.outcome.again || fate.outcome.refusal)) {
    return answer(request, std::move(fate.outcome));
  }
  if (fate.kind == CommitResult::unknown) {
    // Its first attempt may still be on its way, so no other answer would be safe.
    return finish(request,
                  {make_refusal(Reason::timed_out,
                                "this controller fell behind; the outcome is unknown, so retry with the same key")});
  }
  if (fate.kind == CommitResult::applied) {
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
  Reply reply{
      .refusal = outcome.refusal.value_or(nullptr), .revision = outcome.revision, .repeated = outcome.repeated.value};
  if (const Decide* decide = std::get_if<Decide>(&pending.write.command.action))
    reply.results.resize(decide->steps.size());
  if (reply.refusal && outcome.refused_step < reply.results.size())
    reply.results[outcome.refused_step].refusal = reply.refusal;
  for (std::size_t step = 0; step < outcome.statuses.size() && step < reply.results.size(); ++step)
    reply.results[step].status = std::move(outcome.statuses[step]);
  if (!pending.write.wait_running) return finish(request, std::move(reply));
  starts_.hold(request->first, std::move(reply), pending.arrived);
  pending_.erase(request);
}

void Admissions::on_change(const ChainPtr& chain) {
  alterations_.on_change(core_.tables(), *chain);
  starts_.on_change(chain);
}

void Admissions::on_snapshot() {
  alterations_.spoil_all();
  starts_.recheck();
}

void Admissions::expire() {
  std::erase_if(parked_, [&](const Parked& parked) {
    const bool over = parked.respite.is_over(core_);
    if (over) ready_.push_front(parked.request);
    return over;
  });
  for (auto next = pending_.begin(); next != pending_.end();) {
    const auto request = next++;
    if (RefusalPtr refusal = core_.overdue(request->second.arrived)) finish(request, {std::move(refusal)});
  }
  starts_.expire();
  if (!core_.serving()) std::erase_if(ready_, [&](RequestId id) { return !pending_.contains(id); });
}

void Admissions::finish(Iterator request, Reply reply) {
  alterations_.forget(request->first);
  core_.reply(request->first, std::move(reply));
  pending_.erase(request);
}

}  // namespace hollowmere::controller

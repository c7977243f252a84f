#include "attachment/workers.h"

#include <algorithm>

#include "model/timers.h"

namespace hollowmere::attachment {
namespace {

constexpr std::size_t kMostRemembered = 4'096;

Cause cause_of(const Answer& answer, const Process::Loan& loan) {
  const bool is_good = answer.outcome == HM_MADE || answer.outcome == HM_HAD_NOTHING;
  if (is_good && answer.kept_length > loan.kept.size()) return Cause::too_large;
  if (answer.outcome == HM_HAD_NOTHING) return Cause::nothing;
  if (answer.outcome != HM_MADE) return Cause::failed;
  return answer.length > loan.output.size() ? Cause::too_large : Cause::none;
}

HostTime expiry_of(const Process::Loan& loan) {
  if (!loan.is_over) return loan.finish_by() + loan.grace;
  return loan.finish_by() + loan.excused + (loan.is_stuck ? timers::kHungAfter : timers::kFailingAfter);
}

}  // namespace

template <class Test>
void Workers::enqueue(Batch batch, Test is_over) {
  for (const Turn& turn : batch) {
    if (is_over(turn)) end(turn.tag, Cause::overran);
  }
  std::erase_if(batch, is_over);
  if (batch.empty()) return;
  if (waiting_.empty()) longest_booked_ = {};
  longest_booked_ = std::max(longest_booked_, std::ranges::max_element(batch, {}, &Turn::booked)->booked);
  const HostTime earliest = std::ranges::min_element(batch, {}, &Turn::finish_by)->finish_by;
  waiting_.emplace(earliest, std::move(batch));
}

void Workers::call(Turn turn, HostTime now) {
  prefetch(this);
  if (turn.stage == 0 && !empty()) processes_.begin()->second.prefetch_for_loan();
  if (ready() == 0) return end(turn.tag, hangs() ? Cause::overran : Cause::absent);
  if (gathering_.emplace_back(std::move(turn)).frames_after > 0) return;
  const bool is_next = waiting_.empty() && gathering_.size() == 1 && gathering_.front().finish_by > now;
  if (Process* process = is_next ? best_idle() : nullptr) {
    lend(*process, gathering_, now);
    return gathering_.clear();
  }
  enqueue(std::exchange(gathering_, {}), [&](const Turn& one) { return one.finish_by <= now; });
  hand_out(now);
}

void Workers::on_answer(int socket, const Answer& answer, HostTime now) {
  Process& process = processes_.at(socket);
  const Process::Loan loan = process.take_back(answer.number);
  const Cause cause = loan.is_over ? Cause::overran : cause_of(answer, loan);
  process.failures = cause == Cause::none || cause == Cause::nothing ? 0 : process.failures + 1;
  if (loan.is_over) {
    events_.overruns.push_back({loan.tag, now - loan.began});
  } else {
    Done& done = events_.done.emplace_back(Done{loan.tag, cause, {}, now - loan.began});
    if (cause == Cause::none) done.output = process.output_of(loan, answer.length);
    if (process.failures == 0 && answer.kept_length) done.kept = loan.kept.first(*answer.kept_length);
    done.taken = answer.taken;
  }
  if (run_times_.size() >= kMostRemembered) run_times_.clear();
  if (loan.record.stage > 0) {
    auto& run_times = run_times_[{loan.record.text, loan.record.stage}];
    run_times = {now - loan.began, run_times[0]};
  }
  if (!process.is_idle() || waiting_.empty()) return;
  // A turn that starts too late to finish makes the next one late too, and on a full lane that would never end.
  std::vector<Batch> doubtful;
  while (!waiting_.empty() && waiting_.begin()->first - now < longest_booked_)
    doubtful.push_back(std::move(waiting_.extract(waiting_.begin()).mapped()));
  for (Batch& batch : doubtful)
    enqueue(std::move(batch), [&](const Turn& turn) { return turn.finish_by < now + least_time_for(turn); });
  hand_out(now);
}

// A stage has no claim to a turn that its booked time no longer fits, but gets it if its own frames have taken less.
// A source books no time, and may spend a whole period waiting for its release.
Duration Workers::least_time_for(const Turn& turn) const {
  const auto known = run_times_.find({turn.instance.chain, turn.stage});
  if (turn.stage == 0 || known == run_times_.end()) return {};
  return std::min(turn.booked, std::ranges::min(known->second));
}

void Workers::leave(int socket) {
  const auto gone = processes_.extract(socket);
  if (!gone) return;
  const Process& process = gone.mapped();
  const std::size_t unread = process.left_unread();
  for (std::size_t left = process.loans().size(); const Process::Loan& loan : process.loans()) {
    const bool was_read = left-- > unread;
    const bool was_killed = process.was_killed && !loan.is_stuck;
    if (!loan.is_over)
      events_.done.push_back({.tag = loan.tag, .cause = Cause::absent, .has_died = was_read, .was_killed = was_killed});
    if (loan.is_over && was_read && !process.hangs) events_.unanswered.push_back({loan.tag, true, was_killed});
  }
  if (ready() > 0) return;
  for (const auto& [finish_by, batch] : std::exchange(waiting_, {})) {
    for (const Turn& turn : batch) end(turn.tag, Cause::absent);
  }
}

void Workers::drop_overdue(HostTime time) {
  while (!waiting_.empty() && waiting_.begin()->first <= time)
    enqueue(std::move(waiting_.extract(waiting_.begin()).mapped()),
            [&](const Turn& turn) { return turn.finish_by <= time; });
}

void Workers::hand_out(HostTime now) {
  drop_overdue(now);
  for (Process* process = best_idle(); process != nullptr && !waiting_.empty(); process = best_idle())
    lend(*process, waiting_.extract(waiting_.begin()).mapped(), now);
}

// One whose GPU has gone bad gives up at once, and would otherwise take its healthy neighbours' frames.
Process* Workers::best_idle() {
  Process* best = nullptr;
  for (auto& [socket, process] : processes_) {
    if (process.is_idle() && (best == nullptr || process.failures < best->failures)) best = &process;
  }
  return best;
}

// The frames that the process's memory has no room for wait until it has answered the others.
void Workers::lend(Process& process, std::span<Turn> batch, HostTime now) {
  absl::InlinedVector<Process::Loan, 1> loans;
  Batch rest;
  for (Turn& turn : batch) {
    if (std::optional<Process::Loan> loan = loans.size() < HM_MOST_FRAMES ? process.prepare(turn) : std::nullopt) {
      loan->tag = turn.tag;
      loan->began = now;
      loan->grace = turn.grace;
      loans.push_back(std::move(*loan));
    } else {
      loans.empty() ? end(turn.tag, Cause::late) : rest.push_back(std::move(turn));
    }
  }
  enqueue(std::move(rest), [](const Turn&) { return false; });
  for (std::size_t left = loans.size(); Process::Loan & loan : loans) {
    const std::uint64_t tag = loan.tag;
    loan.record.frames_after = --left;
    if (!process.lend(std::move(loan))) end(tag, Cause::absent);
  }
}

void Workers::expire(HostTime now) {
  drop_overdue(now);
  for (auto& [socket, process] : processes_) {
    const bool was_hung = process.hangs;
    for (std::size_t left = process.loans().size(); Process::Loan & loan : process.loans()) {
      --left;
      if (expiry_of(loan) <= now && !std::exchange(loan.is_over, true)) {
        events_.done.push_back(
            {.tag = loan.tag, .cause = Cause::overran, .is_at_work = true, .is_unread = process.unread() > left});
      } else if (expiry_of(loan) <= now && !was_hung) {
        loan.is_stuck = true;
        const bool hangs = expiry_of(loan) <= now;
        process.hangs |= hangs;
        if (process.unread() <= left) events_.unanswered.push_back({loan.tag, hangs});
      }
    }
  }
}

void Workers::excuse(Duration stall) {
  for (auto& [socket, process] : processes_) {
    for (Process::Loan& loan : process.loans()) loan.excused += stall;
  }
}

HostTime Workers::next_expiry() const {
  HostTime next = waiting_.empty() ? host_time(kNever) : waiting_.begin()->first;
  for (const auto& [socket, process] : processes_) {
    for (const Process::Loan& loan : process.loans()) {
      if (!loan.is_over || !process.hangs) next = std::min(next, expiry_of(loan));
    }
  }
  return next;
}

}  // namespace hollowmere::attachment

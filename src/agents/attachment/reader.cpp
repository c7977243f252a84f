#include "attachment/reader.h"

#include <algorithm>
#include <atomic>

#include "model/timers.h"

namespace hollowmere::attachment {
namespace {

// How far a sink may fall behind.
constexpr std::size_t kMostResults = 128;
constexpr std::size_t kMostResultBytes = 2 * kLargestFrame;
// How many of them its ring or its socket holds. Their memory is not freed when they become late.
constexpr std::size_t kMostLent = HM_MOST_FRAMES;
constexpr std::size_t kMostLentBytes = kMostResultBytes;
// A result that has left the socket when the agent looks so soon after its deadline was taken in time.
constexpr Duration kPromptLook = timers::kTickSlack;
// After a later look the sink's answer decides, if that comes before the cycle has to be counted.
constexpr Duration kWaitForWord = timers::kMaxLag - 3 * timers::kTick;

HostTime verdict_due(const Process::Loan& loan) {
  return loan.finish_by() + (loan.awaits_word ? kWaitForWord : Duration());
}

// A sink that takes a result late says so at once in its byte of the output memory, and answers only when it is done.
bool is_marked_late(const Process::Loan& loan) {
  return loan.output.size() > 0 && std::atomic_ref(*loan.output.data()).load(std::memory_order_relaxed) != std::byte();
}

void set_lease(const Process& process, const Process::Loan& loan, HostTime lease) {
  auto* shared = reinterpret_cast<hm_result_output*>(loan.output.data());
  const Micros until_us = lease == host_time(kNever) ? INT64_MAX : micros(lease + process.clock_lead);
  std::atomic_ref(shared->lease_us).store(until_us, std::memory_order_relaxed);
}

}  // namespace

void Reader::deliver(Result result, HostTime now) {
  prefetch(this);
  const Process& process = processes_.begin()->second;
  process.prefetch_for_loan();
  if (!process.has_mapped()) return events_.taken.push_back({result.tag, Cause::absent});
  skipped_ += result.skipped;
  // Such words must not take the place of parts, or count as skipped ones.
  if (result.is_idle && (!process.watches_path || !waiting_.empty())) return events_.taken.push_back({result.tag});
  std::size_t bytes = 0;
  for (const Waiting& one : waiting_) bytes += one.result.payload.size();
  if (waiting_.size() + process.loans().size() > kMostResults || bytes >= kMostResultBytes) {
    ++skipped_;
    return miss(result.tag, now);
  }
  waiting_.push_back({std::move(result), std::exchange(skipped_, 0)});
  hand_out(now);
}

bool Reader::renew_lease(PlantTime from, HostTime lease) {
  const Process& process = processes_.begin()->second;
  bool has_any = false;
  for (const Process::Loan& loan : process.loans()) {
    if (loan.record.instance < micros(from)) continue;
    set_lease(process, loan, lease);
    has_any = true;
  }
  for (Waiting& one : waiting_) {
    if (one.result.instance.name < from) continue;
    one.result.lease = lease;
    has_any = true;
  }
  return has_any;
}

void Reader::on_answer(int socket, const Answer& answer, HostTime now) {
  const Process::Loan loan = processes_.at(socket).take_back(answer.number);
  if (!loan.is_over) events_.taken.push_back({loan.tag, answer.outcome == HM_TOOK_LATE ? Cause::overran : Cause::none});
  hand_out(now);
  const auto loans = processes_.at(socket).loans();
  behind_since_ = loans.size() > 1 ? loans[1].missed : waiting_.empty() ? std::nullopt : waiting_.front().missed;
  judge(now);
}

void Reader::leave(int socket) {
  const auto gone = processes_.extract(socket);
  if (!gone) return;
  const auto loans = gone.mapped().loans();
  for (const Process::Loan& loan : loans) {
    const bool had_it = &loan == &loans.front() && !gone.mapped().is_held(loan);
    if (!loan.is_over) events_.taken.push_back({loan.tag, Cause::absent, had_it});
  }
  for (const Waiting& one : std::exchange(waiting_, {})) {
    if (!one.missed) events_.taken.push_back({one.result.tag, Cause::absent});
  }
}

std::uint32_t Reader::untaken() const {
  const Process& process = processes_.begin()->second;
  std::uint32_t count = skipped_;
  for (const Process::Loan& loan : process.loans().last(std::min(process.unread(), process.loans().size())))
    count += loan.record.skipped + (loan.record.subject == HM_OF_PATH ? 0 : 1);
  for (const Waiting& one : waiting_) count += one.skipped + 1;
  return count;
}

bool Reader::may_lend(const Result& result) const {
  const Process& process = processes_.begin()->second;
  if (process.loans().empty()) return process.has_mapped();
  std::size_t bytes = result.payload.size();
  for (const Process::Loan& loan : process.loans()) bytes += loan.record.input_length;
  return process.minds_deadlines() && process.loans().size() < kMostLent && bytes <= kMostLentBytes;
}

void Reader::hand_out(HostTime now) {
  mark_overdue(now);
  Process& process = processes_.begin()->second;
  for (; !waiting_.empty() && may_lend(waiting_.front().result); waiting_.pop_front()) {
    const auto& [result, skipped, missed] = waiting_.front();
    hm_agent_record record = record_of(HM_RESULT, result.instance, result.deadline);
    record.cause = static_cast<std::uint32_t>(result.cause);
    record.stage = result.stage ? *result.stage : -1;
    record.skipped = skipped;
    set_tag(record, result.part_tag);
    record.run = result.place.run;
    record.parts = result.place.parts;
    if (result.is_idle) record.subject = HM_OF_PATH;
    record.taken_us = result.taken ? micros(*result.taken) : 0;
    record.state_since = result.state_since ? micros(*result.state_since) : 0;
    if (std::optional<Process::Loan> loan = process.prepare(record, result)) {
      *loan->output.data() = std::byte();
      set_lease(process, *loan, result.lease);
      if (!result.hop.empty()) process.name_hop(*loan, result.hop);
      loan->tag = result.tag;
      loan->is_over = missed.has_value();
      loan->missed = missed;
      if (process.lend(std::move(*loan))) continue;
    }
    if (!process.is_idle()) return;
    (waiting_.size() > 1 ? waiting_[1].skipped : skipped_) += skipped + 1;
    if (!missed) miss(result.tag, now);
  }
}

void Reader::mark_overdue(HostTime now) {
  for (auto& [result, skipped, missed] : waiting_) {
    if (result.deadline >= now || missed) continue;
    missed = now;
    if (result.cause == Cause::none || result.cause == Cause::nothing) {
      result.cause = Cause::late;
      result.hop = node_;
    }
    result.payload = {};
    miss(result.tag, now);
  }
}

void Reader::miss(std::uint64_t tag, HostTime now) {
  events_.taken.push_back({tag, Cause::overran});
  behind_since_ = behind_since_.value_or(now);
}

void Reader::expire(HostTime now) {
  mark_overdue(now);
  Process& process = processes_.begin()->second;
  std::size_t left = process.loans().size();
  for (Process::Loan& loan : process.loans()) {
    --left;
    if (loan.is_over || verdict_due(loan) >= now) continue;
    if (process.unread() > left || is_marked_late(loan)) loan.missed = now;
    loan.awaits_word = !loan.missed && now > loan.finish_by() + kPromptLook;
    if (verdict_due(loan) >= now) continue;
    loan.is_over = true;
    loan.missed ? miss(loan.tag, now) : events_.taken.push_back({loan.tag});
  }
  judge(now);
}

void Reader::judge(HostTime now) {
  Process& process = processes_.begin()->second;
  process.hangs = !process.is_idle() && behind_since_ && now >= *behind_since_ + timers::kHungAfter;
}

void Reader::excuse(Duration stall) {
  if (behind_since_ && !processes_.begin()->second.hangs) *behind_since_ += stall;
}

HostTime Reader::next_expiry() const {
  HostTime next = host_time(kNever);
  const auto after = [&](HostTime deadline) { next = std::min(next, deadline + Duration(1)); };
  for (const Waiting& one : waiting_) {
    if (!one.missed) after(one.result.deadline);
  }
  for (const auto& [socket, process] : processes_) {
    for (const Process::Loan& loan : process.loans()) {
      if (!loan.is_over) after(verdict_due(loan));
      if (behind_since_ && !process.hangs) after(*behind_since_ + timers::kHungAfter);
    }
  }
  return next;
}

}  // namespace hollowmere::attachment

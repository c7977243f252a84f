#include "attachment/crew.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/error.h"

namespace hollowmere::attachment {
namespace {

// A process that is this far past its turn counts as dead until it answers, so that its chains go elsewhere.
constexpr Duration kStuckAfter{kSecond};
// How far a sink may fall behind. The records fit its socket's buffer.
constexpr std::size_t kMostResults = 128;
constexpr std::size_t kMostResultBytes = 2 * kLargestFrame;

std::shared_ptr<Arena> new_arena() {
  std::shared_ptr<Arena> arena = Arena::make();
  if (!arena) throw InputError("the agent has no memory or open files left");
  return arena;
}

}  // namespace

bool Crew::Process::is_ready() const {
  return has_mapped && (loans.empty() || loans.front().phase != Loan::Phase::stuck);
}

void Crew::join(int socket, uid_t user) {
  if (user != user_) throw InputError("another user's process is attached under that name");
  if (role_ != Role::stage && !empty()) throw InputError("another process is attached under that name");
  if (!inputs_) {
    inputs_ = new_arena();
    if (!inputs_->seal()) throw InputError("the agent cannot seal memory, which takes Linux 5.1 or later");
  }
  const Process& process = processes_[socket] = {.outputs = new_arena()};
  const std::array files{inputs_->descriptor(), process.outputs->descriptor()};
  if (!send_record(socket, record_of(HM_ATTACHED), files)) throw InputError("the agent cannot pass on its memory");
}

void Crew::on_ready(int socket, HostTime now) {
  Process& process = processes_.at(socket);
  if (process.has_mapped) throw InputError("it said twice that it is ready");
  if (!process.outputs->is_sealed()) throw InputError("it has not sealed its memory");
  process.has_mapped = true;
  hand_out(now);
}

void Crew::on_answer(int socket, const Answer& answer, HostTime now) {
  Process& process = processes_.at(socket);
  if (process.loans.empty() || process.loans.front().number != answer.number) {
    throw InputError("it answered a turn that it did not have");
  }
  const Loan loan = std::move(process.loans.front());
  process.loans.pop_front();
  process.lent_bytes -= loan.input.size();
  if (role_ == Role::sink) return;
  if (loan.phase == Loan::Phase::running) {
    Done& done = events_.done.emplace_back(Done{.tag = loan.tag, .run_time = now - loan.began});
    if (answer.failed) {
      done.cause = Cause::failed;
    } else if (answer.length > loan.output.size()) {
      done.cause = Cause::too_large;
    } else {
      done.output = loan.output.first(answer.length);
    }
  } else {
    events_.overruns.push_back({loan.tag, now - loan.began});
  }
  hand_out(now);
}

void Crew::leave(int socket) {
  const auto gone = processes_.extract(socket);
  if (!gone || role_ == Role::sink) return;
  for (const Loan& loan : gone.mapped().loans) {
    if (loan.phase == Loan::Phase::running) end(loan.tag, Cause::absent);
  }
  if (ready() > 0) return;
  for (const auto& [finish_by, turn] : std::exchange(waiting_, {})) end(turn.tag, Cause::absent);
}

std::size_t Crew::ready() const {
  return std::ranges::count_if(processes_, [](const auto& entry) { return entry.second.is_ready(); });
}

Buffer Crew::buffer(std::size_t size) {
  std::optional<Buffer> shared = inputs_->allocate(size);
  return shared ? std::move(*shared) : Buffer(size);
}

void Crew::call(Turn turn, HostTime now) {
  CHECK(role_ != Role::sink);
  if (ready() == 0) return end(turn.tag, Cause::absent);
  const HostTime finish_by = turn.finish_by;
  waiting_.emplace(finish_by, std::move(turn));
  hand_out(now);
}

void Crew::hand_out(HostTime now) {
  for (auto& [socket, process] : processes_) {
    while (process.has_mapped && process.loans.empty() && !waiting_.empty()) {
      Turn turn = std::move(waiting_.extract(waiting_.begin()).mapped());
      std::optional<Buffer> output = process.outputs->allocate(turn.output_bytes);
      hm_agent_record record = record_of(HM_TURN, turn.instance, turn.finish_by);
      record.stage = turn.stage;
      if (turn.finish_by <= now) {
        end(turn.tag, Cause::overran);
      } else if (!output) {
        end(turn.tag, Cause::too_large);
      } else if (!lend(socket, process, record, {0, turn.input, *output, turn.tag, now, turn.finish_by})) {
        end(turn.tag, Cause::absent);
      }
    }
  }
}

bool Crew::deliver(const Result& result) {
  CHECK(role_ == Role::sink);
  if (ready() == 0) return false;
  auto& [socket, process] = *processes_.begin();
  hm_agent_record record = record_of(HM_RESULT, result.instance, result.deadline);
  record.cause = static_cast<std::uint32_t>(result.cause);
  record.stage = result.stage ? *result.stage : -1;
  record.skipped = process.skipped;
  const bool sent = process.loans.size() < kMostResults && process.lent_bytes < kMostResultBytes &&
                    lend(socket, process, record, {.input = result.payload});
  process.skipped = sent ? 0 : process.skipped + 1;
  return sent;
}

bool Crew::lend(int socket, Process& process, hm_agent_record record, Loan loan) {
  if (loan.input.size() > 0 && !inputs_->offset_of(loan.input)) {
    std::optional<Buffer> copy = inputs_->allocate(loan.input.size());
    if (!copy) return false;
    std::ranges::copy(loan.input.bytes(), copy->data());
    loan.input = std::move(*copy);
  }
  record.number = loan.number = process.sent + 1;
  record.input_offset = inputs_->offset_of(loan.input).value_or(0);
  record.input_length = loan.input.size();
  record.output_offset = process.outputs->offset_of(loan.output).value_or(0);
  record.output_capacity = loan.output.size();
  if (!send_record(socket, record)) return false;
  ++process.sent;
  process.lent_bytes += loan.input.size();
  process.loans.push_back(std::move(loan));
  return true;
}

void Crew::expire(HostTime now) {
  while (!waiting_.empty() && waiting_.begin()->first <= now) {
    end(waiting_.extract(waiting_.begin()).mapped().tag, Cause::overran);
  }
  for (auto& [socket, process] : processes_) {
    if (process.loans.empty() || process.loans.front().phase_ends > now) continue;
    Loan& loan = process.loans.front();
    const bool was_running = loan.phase == Loan::Phase::running;
    if (was_running) end(loan.tag, Cause::overran);
    loan.phase = was_running ? Loan::Phase::overdue : Loan::Phase::stuck;
    loan.phase_ends = was_running ? now + kStuckAfter : host_time(kNever);
  }
}

HostTime Crew::next_expiry() const {
  HostTime next = waiting_.empty() ? host_time(kNever) : waiting_.begin()->first;
  for (const auto& [socket, process] : processes_) {
    if (!process.loans.empty()) next = std::min(next, process.loans.front().phase_ends);
  }
  return next;
}

}  // namespace hollowmere::attachment

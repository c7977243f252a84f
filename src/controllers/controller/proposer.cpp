#include "controller/proposer.h"

#include <algorithm>

#include "admission/plan_request.h"
#include "base/codec.h"

namespace hollowmere::controller {
namespace {

// A lost batch shows only when a later one is applied, so an empty one follows a batch that is slow.
constexpr Micros kProbeAfter = 25 * kMillisecond;
constexpr Micros kSlowAfter = 200 * kMillisecond;
constexpr Micros kSlowFor = 5 * kSecond;
constexpr std::size_t kMostFlights = 4'096;

}  // namespace

void Proposer::propose(ledger::Command command, Done done) {
  commands_.push_back(std::move(command));
  open_.callbacks.of_commands.push_back(std::move(done));
}

// The leader's planners keep off what the others have planned, from when it is appended.
Proposer::Done Proposer::hold_until_applied(const ledger::Command& command) {
  const auto* decide = std::get_if<ledger::Decide>(&command.action);
  if (decide == nullptr || decide->plant_version != standing_.tables().plant_version) return {};
  if (ledger::first_refused(*decide) != nullptr) return {};
  return [hold = pool_.hold(admission::grants_of(*decide))](const CommitResult& /*result*/) {};
}

// Whether the batch goes into the next entry.
bool Proposer::admits(replica::Term term, const Batch& batch) {
  if (!standing_.leading() || term != standing_.role.term || flights_.size() >= kMostFlights) return false;
  if (std::exchange(entry_term_, term) != term) {
    entry_.clear();
    appended_.clear();
  }
  std::uint64_t& last = appended_[batch.origin];
  if (batch.sequence <= last) return false;
  last = batch.sequence;
  return true;
}

void Proposer::on_proposal(Proposal proposal) {
  Batch& batch = proposal.decoded.value;
  if (!admits(proposal.term, batch)) return;
  Flight& flight = flights_.emplace_back(Flight{batch.origin, batch.sequence, proposal.term, standing_.now});
  for (const ledger::Command& command : batch.commands)
    flight.callbacks.of_commands.push_back(hold_until_applied(command));
  entry_.push_back(std::move(batch));
}

void Proposer::send_batch() {
  const auto is_probe = [](const Flight& flight) {
    return flight.callbacks.of_commands.empty() && flight.callbacks.barriers.empty();
  };
  // Old probes need no answer.
  while (flights_.size() >= kMostFlights - 1 && is_probe(flights_.back())) flights_.pop_back();
  open_.origin = boot_;
  open_.sequence = ++sequence_;
  open_.term = standing_.role.term;
  open_.sent_at = standing_.now;
  Batch batch{open_.origin, open_.sequence, std::exchange(commands_, {})};
  commands_.reserve(batch.commands.size());
  if (!standing_.leading()) {
    send_(*standing_.role.leader, Proposal{open_.term, encode_batch(batch)});
  } else if (admits(open_.term, batch)) {
    entry_.push_back(std::move(batch));
  }
  flights_.push_back(std::exchange(open_, {}));
  last_sent_ = standing_.now;
}

std::optional<ProposedEntry> Proposer::flush() {
  if (!flights_.empty() && standing_.now - flights_.front().sent_at > kSlowAfter)
    slow_until_ = standing_.now + kSlowFor;
  if (!standing_.serving()) return std::nullopt;
  const bool probe = !flights_.empty() && standing_.now - last_sent_ >= kProbeAfter;
  const bool wanted = !commands_.empty() || !open_.callbacks.barriers.empty();
  if (probe || (wanted && flights_.size() < kMostFlights)) send_batch();
  // What was gathered in a term that is over must not be decided.
  if (!standing_.leading() || entry_term_ != standing_.role.term) entry_.clear();
  if (entry_.empty() || standing_.clock.is_in_doubt()) return std::nullopt;
  last_sent_ = standing_.now;
  return ProposedEntry{standing_.plant_now(), std::exchange(entry_, {}), standing_.wall_us};
}

Proposer::Flight Proposer::take_first() {
  Flight flight = std::move(flights_.front());
  flights_.pop_front();
  return flight;
}

void Proposer::give_up(Flight flight, CommitResult::Kind kind) {
  for (const Done& done : flight.callbacks.of_commands) {
    if (!done) continue;
    if (flight.origin == boot_) ++lost_;
    done({kind});
  }
  std::ranges::move(flight.callbacks.barriers, std::back_inserter(open_.callbacks.barriers));
}

Proposer::Callbacks Proposer::take_callbacks(const LogEntry::DecidedBatch& batch) {
  const auto is_it = [&](const Flight& flight) {
    return flight.origin == batch.origin && flight.sequence == batch.sequence;
  };
  Flight flight;
  if (std::ranges::any_of(flights_, is_it)) {
    while (!is_it(flights_.front())) give_up(take_first(), CommitResult::lost);
    flight = take_first();
  }
  flight.callbacks.of_commands.resize(batch.commands);
  return std::move(flight.callbacks);
}

void Proposer::on_term(replica::Term term) {
  while (!flights_.empty() && flights_.front().term < term) give_up(take_first(), CommitResult::lost);
}

void Proposer::on_snapshot() {
  while (!flights_.empty()) give_up(take_first(), CommitResult::unknown);
  commands_.clear();
  give_up(std::exchange(open_, {}), CommitResult::lost);
}

}  // namespace hollowmere::controller

#include "controller/proposer.h"

#include <algorithm>

#include "admission/plan_request.h"
#include "base/codec.h"

namespace hollowmere::controller {
namespace {

// A lost batch shows only when a later one is applied, so an empty one follows a batch that is slow.
constexpr Micros kProbeAfter = 25 * kMillisecond;
constexpr std::size_t kMostFlights = 4'096;
// A write that is under way delays the next request by up to a sync. So while requests follow each other closely,
// reports of starts wait to share the next one's entry. A client that waits for `running` never makes such a streak.
constexpr Micros kHoldStartsFor = 3 * kMillisecond;
constexpr std::size_t kStreak = 4;

bool only_reports_starts(const Batch& batch) {
  return !batch.commands.empty() && std::ranges::all_of(batch.commands, [](const ledger::Command& command) {
    return std::holds_alternative<ledger::Started>(command.action);
  });
}

}  // namespace

void Proposer::propose(ledger::Command command, Done done) {
  commands_.push_back(std::move(command));
  open_.callbacks.push_back(std::move(done));
}

// The leader's planners keep off what the others have planned, from when it is appended.
Proposer::Done Proposer::hold_until_applied(const ledger::Command& command) {
  const auto* decide = std::get_if<ledger::Decide>(&command.action);
  if (decide == nullptr || decide->plant_version != core_.tables().plant_version) return {};
  if (ledger::first_refused(*decide) != nullptr) return {};
  return [hold = core_.pool.hold(admission::grants_of(*decide))](const CommitResult& /*result*/) {};
}

// Whether the batch goes into the next entry.
bool Proposer::admits(replica::Term term, const Batch& batch) {
  if (!core_.leading() || term != core_.role.term || flights_.size() >= kMostFlights) return false;
  if (std::exchange(entry_term_, term) != term) {
    entry_.clear();
    encoded_.clear();
    appended_.clear();
  }
  std::uint64_t& last = appended_[batch.origin];
  if (batch.sequence <= last) return false;
  last = batch.sequence;
  return true;
}

void Proposer::on_proposal(const Proposal& proposal) {
  Batch batch;
  try {
    batch = decode<Batch>(proposal.batch);
  } catch (const DecodeError&) {
    return;
  }
  if (!admits(proposal.term, batch)) return;
  Flight& flight = flights_.emplace_back(Flight{batch.origin, batch.sequence, proposal.term});
  for (const ledger::Command& command : batch.commands) flight.callbacks.push_back(hold_until_applied(command));
  encoded_ += proposal.batch;
  entry_.push_back(std::move(batch));
}

void Proposer::flush() {
  if (!core_.serving()) return;
  const bool probe = !flights_.empty() && core_.now - last_sent_ >= kProbeAfter;
  const bool wanted = !commands_.empty() || !open_.barriers.empty();
  if (probe || (wanted && flights_.size() < kMostFlights)) {
    while (flights_.size() >= kMostFlights - 1 && flights_.back().callbacks.empty() &&
           flights_.back().barriers.empty()) {
      flights_.pop_back();  // old probes need no answer
    }
    open_.origin = core_.settings.boot;
    open_.sequence = ++sequence_;
    open_.term = core_.role.term;
    Batch batch{open_.origin, open_.sequence, std::exchange(commands_, {})};
    commands_.reserve(batch.commands.size());
    if (!core_.leading()) {
      core_.send(*core_.role.leader, Proposal{open_.term, encode(batch)});
    } else if (admits(open_.term, batch)) {
      Encoder(encoded_).put(batch);
      entry_.push_back(std::move(batch));
    }
    flights_.push_back(std::exchange(open_, {}));
    last_sent_ = core_.now;
  }
  if (entry_.empty()) return;
  if (!std::ranges::all_of(entry_, only_reports_starts)) {
    streak_ = core_.now < hold_until_ ? streak_ + 1 : 0;
    hold_until_ = core_.now + kHoldStartsFor;
  } else if (streak_ >= kStreak && core_.now < hold_until_) {
    return;
  } else {
    streak_ = 0;
  }
  auto entry = std::make_shared<const LogEntry>(LogEntry{core_.plant_now(), std::exchange(entry_, {})});
  auto bytes = std::make_shared<const std::string>(encode_entry(entry->plant_us, encoded_));
  encoded_.clear();
  core_.out.submits.push_back({entry_term_, bytes});
  submitted_.emplace_back(std::move(bytes), std::move(entry));
  last_sent_ = core_.leading() ? core_.now : last_sent_;
}

std::shared_ptr<const LogEntry> Proposer::take_own(const replica::Bytes& bytes) {
  while (!submitted_.empty()) {
    auto [encoded, entry] = std::move(submitted_.front());
    submitted_.pop_front();
    if (encoded == bytes) return std::move(entry);
  }
  return nullptr;
}

Proposer::Flight Proposer::take_first() {
  Flight flight = std::move(flights_.front());
  flights_.pop_front();
  return flight;
}

void Proposer::give_up(Flight flight, CommitResult::Kind kind) {
  for (const Done& done : flight.callbacks) {
    if (!done) continue;
    if (flight.origin == core_.settings.boot) ++core_.counters.lost_proposals;
    done({kind});
  }
  std::ranges::move(flight.barriers, std::back_inserter(open_.barriers));
}

void Proposer::on_batch(const Batch& batch, const Apply& apply) {
  const auto is_it = [&](const Flight& flight) {
    return flight.origin == batch.origin && flight.sequence == batch.sequence;
  };
  Flight flight;
  if (std::ranges::any_of(flights_, is_it)) {
    while (!is_it(flights_.front())) give_up(take_first(), CommitResult::lost);
    flight = take_first();
  }
  flight.callbacks.resize(batch.commands.size());
  auto callback = flight.callbacks.begin();
  in_waves(batch.commands, [&](std::span<const ledger::Command> commands) {
    core_.ledger->prefetch(commands);
    for (const ledger::Command& command : commands) {
      ledger::Outcome outcome = apply(command);
      // Its hold ends with it, right after the ledger has booked the same, which spares the planners both.
      if (const Done done = std::exchange(*callback++, {})) done({CommitResult::applied, std::move(outcome)});
    }
  });
  for (const auto& done : flight.barriers) done();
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

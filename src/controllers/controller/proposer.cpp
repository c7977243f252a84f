#include "controller/proposer.h"

#include <algorithm>

#include "admission/plan_request.h"
#include "base/codec.h"

namespace hollowmere::controller {
namespace {

// A lost batch shows only when a later one is applied, so an empty one follows a batch that is slow.
constexpr Micros kProbeAfter = 25 * kMillisecond;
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
    encoded_.clear();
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
  Flight& flight = flights_.emplace_back(Flight{batch.origin, batch.sequence, proposal.term});
  for (const ledger::Command& command : batch.commands)
    flight.callbacks.of_commands.push_back(hold_until_applied(command));
  encoded_ += proposal.batch;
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
  Batch batch{open_.origin, open_.sequence, std::exchange(commands_, {})};
  commands_.reserve(batch.commands.size());
  if (!standing_.leading()) {
    send_(*standing_.role.leader, Proposal{open_.term, encode_batch(batch)});
    open_.commands = std::move(batch.commands);
  } else if (admits(open_.term, batch)) {
    encoded_ += encode_batch(batch);
    entry_.push_back(std::move(batch));
  }
  flights_.push_back(std::exchange(open_, {}));
  last_sent_ = standing_.now;
}

std::optional<Outbox::Submit> Proposer::flush() {
  if (!standing_.serving()) return std::nullopt;
  const bool probe = !flights_.empty() && standing_.now - last_sent_ >= kProbeAfter;
  const bool wanted = !commands_.empty() || !open_.callbacks.barriers.empty();
  if (probe || (wanted && flights_.size() < kMostFlights)) send_batch();
  if (entry_.empty()) return std::nullopt;
  auto entry =
      std::make_shared<const LogEntry>(LogEntry{standing_.plant_now(), std::exchange(entry_, {}), standing_.wall_us});
  auto bytes = std::make_shared<const std::string>(encode_entry(entry->plant_us, entry->wall_us, encoded_));
  encoded_.clear();
  submitted_.emplace_back(bytes, std::move(entry));
  if (standing_.leading()) last_sent_ = standing_.now;
  return Outbox::Submit{entry_term_, std::move(bytes)};
}

std::shared_ptr<const LogEntry> Proposer::read(const replica::Bytes& bytes) {
  while (!submitted_.empty()) {
    auto [encoded, entry] = std::move(submitted_.front());
    submitted_.pop_front();
    if (encoded == bytes) return std::move(entry);
  }
  LogEntry entry = decode_entry(*bytes, boot_);
  const bool is_whole =
      std::ranges::all_of(entry.batches, [&](Batch& one) { return one.origin != boot_ || recall(one); });
  return std::make_shared<const LogEntry>(is_whole ? std::move(entry) : decode_entry(*bytes));
}

bool Proposer::recall(Batch& batch) {
  for (Flight& flight : flights_) {
    if (flight.sequence != batch.sequence || !flight.commands) continue;
    batch.commands = *std::exchange(flight.commands, {});
    return true;
  }
  return false;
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

Proposer::Callbacks Proposer::take_callbacks(const Batch& batch) {
  const auto is_it = [&](const Flight& flight) {
    return flight.origin == batch.origin && flight.sequence == batch.sequence;
  };
  Flight flight;
  if (std::ranges::any_of(flights_, is_it)) {
    while (!is_it(flights_.front())) give_up(take_first(), CommitResult::lost);
    flight = take_first();
  }
  flight.callbacks.of_commands.resize(batch.commands.size());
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

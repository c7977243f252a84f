#include "delivery/collector.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "base/overloaded.h"

#include "model/timers.h"

namespace hollowmere::delivery {
namespace {

// The low bits of a query's number say which controller asked.
constexpr std::uint64_t kQueryStep = 8;
constexpr Micros kRoundEvery = 500 * kMillisecond;
constexpr Micros kLongestRound = 2 * kSecond;
// The more rows or agents there are, the rarer the rounds, so that they stay a small share of the work.
constexpr Micros kPausePerRow = 200;
constexpr Micros kPausePerAgent = 500;
// The disk gets the counts that no client has seen less often. They are lost only if their agent and all controllers
// die together.
constexpr int kRoundsInACheckpoint = 20;

Micros pause_for(std::size_t rows) { return std::max(kRoundEvery, static_cast<Micros>(rows) * kPausePerRow); }

}  // namespace

Collector::Collector(std::uint32_t self, std::uint32_t members, Links links, Checkpoint saved)
    : self_(self), members_(members), links_(std::move(links)), saved_(std::move(saved)) {}

void Collector::on_snapshot(const ledger::Tables& tables) {
  const std::vector<SinkRecord> records = std::exchange(saved_.records, {});
  saved_.epoch = tables.epoch;  // what was delivered in an earlier one still was
  for (const SinkRecord& record : records) store_.merge(record);
}

void Collector::on_verdicts(const ledger::Tables& tables, std::span<const PartIndex> parts) {
  store_.note_silences(tables, parts);
  // A dead sink's record is all that is left of it.
  const auto is_dead = [&](PartIndex part) {
    return !is_link_part(part) && tables.health[part].condition == Condition::failed;
  };
  if (std::ranges::any_of(parts, is_dead)) next_checkpoint_ = 0;
}

void Collector::on_tallies(std::uint64_t boot, std::vector<NodeIndex> nodes, protocol::Tallies tallies,
                           Micros plant_us) {
  // A clock that has jumped ahead counts cycles that were never due, and a count is never taken back.
  if (tallies.at_us > plant_us + micros(timers::kDownAfter)) return;
  Tally tally{tallies.query,
              {.boot = boot,
               .nodes = std::move(nodes),
               .from_us = tallies.from_us,
               .counted_us = tallies.at_us,
               .chains = std::make_shared<const std::vector<Delivery>>(store_.follow(boot, std::move(tallies.chains))),
               .waited_us = tallies.waited_us},
              tallies.traffic};
  take(tally);
  links_.send_to_all(std::move(tally));
}

void Collector::take(const Tally& tally) {
  store_.merge(tally.record);
  store_.set_traffic(tally.traffic);
  if (!round_ || tally.query != round_->query) return;
  round_->agents.insert(tally.record.boot);
  for (const NodeIndex node : tally.record.nodes) round_->awaited.erase(node);
}

void Collector::on_message(std::uint32_t from, const Message& message, const ledger::Tables& tables) {
  const auto answer = [&](const Pull& pull) {
    links_.send(from, Pulled{pull.query, store_.records_other_than(pull.digests),
                             pull.ask_agents ? store_.digests() : std::vector<Digest>()});
    const Micros known_us = std::max(tables.time_us, tables.revision >= pull.revision ? pull.time_us : 0);
    if (pull.ask_agents) links_.ask_agents({pull.query, known_us, plant_us_}, pull.awaited);
  };
  const auto adopt = [&](const Pulled& pulled) {
    for (const SinkRecord& record : pulled.records) store_.merge(record);
    if (!round_ || pulled.query != round_->query) return;
    round_->pulled[from] = pulled.digests;
    if (round_->result) push(from);
  };
  const auto keep = [&](const Push& push) {
    for (const SinkRecord& record : push.records) store_.merge(record);
    if (push.query != 0) keep_for(from, push.query, push.to_disk);
  };
  const auto note = [&](const Pushed& pushed) { note_pushed(from, pushed.query); };
  std::visit(Overloaded{answer, adopt, keep, note, [this](const Tally& tally) { take(tally); }}, message);
}

std::shared_ptr<Checkpoint> Collector::poll(const ledger::Tables& tables, bool serving, Micros now, Micros plant_us) {
  plant_us_ = plant_us;
  // A round that nobody waits for gives way to one that somebody does.
  if (readers_.empty() && (!next_readers_.empty() || (!round_ && serving && now >= next_round_)))
    start_round(tables, now);
  if (round_ && advance_round(tables, now)) end_round(tables, now);
  if (now < next_checkpoint_) return nullptr;
  for (Unsaved& each : unsaved_) each.polled = std::min(each.polled, now);
  next_checkpoint_ = now + kRoundsInACheckpoint * pause_for(store_.rows());
  return checkpoint();
}

void Collector::keep_for(std::uint32_t member, std::uint64_t query, bool to_disk) {
  if (!to_disk) return confirm(member, query);
  const auto known = std::ranges::find(unsaved_, member, &Unsaved::member);
  if (known != unsaved_.end() && known->query == query) return;
  (known != unsaved_.end() ? *known : unsaved_.emplace_back()) = {member, query};
  save_soon();
}

void Collector::on_saved(Micros polled) {
  std::erase_if(unsaved_, [&](const Unsaved& each) {
    if (each.polled > polled) return false;
    confirm(each.member, each.query);
    return true;
  });
}

void Collector::confirm(std::uint32_t member, std::uint64_t query) {
  member == self_ ? note_pushed(self_, query) : links_.send(member, Pushed{query});
}

void Collector::note_pushed(std::uint32_t member, std::uint64_t query) {
  if (round_ && query == round_->query) round_->pushed.insert(member);
}

void Collector::end_round(const ledger::Tables& tables, Micros now) {
  for (const Done& done : std::exchange(readers_, {})) done(*round_->result);
  round_.reset();
  // Each controller has its own pace. Rounds that come together fetch the same counts from every side.
  const Micros pause =
      std::max(pause_for(store_.live_rows()), static_cast<Micros>(store_.live_processes()) * kPausePerAgent);
  next_round_ = now + pause * (2 * members_ + self_) / (2 * members_);
  if (!next_readers_.empty()) start_round(tables, now);
}

void Collector::start_round(const ledger::Tables& tables, Micros now) {
  readers_ = std::exchange(next_readers_, {});
  queries_ = std::max<std::uint64_t>(queries_ + 1, plant_us_);
  round_ =
      Round{.query = queries_ * kQueryStep + self_, .started = now, .to_disk = std::exchange(next_to_disk_, false)};
  for (NodeIndex node = 0; !readers_.empty() && node < tables.addresses.size(); ++node) {
    if (!tables.addresses[node].empty()) round_->awaited.insert(node);
  }
  ask(tables, now, std::nullopt);
}

void Collector::ask(const ledger::Tables& tables, Micros now, const Awaited& awaited) {
  round_->asked = now;
  const bool has_readers = !readers_.empty();
  links_.send_to_all(Pull{round_->query, store_.digests(), has_readers, tables.revision, tables.time_us, awaited});
  links_.ask_agents({has_readers ? round_->query : 0, tables.time_us, plant_us_}, awaited);
}

bool Collector::is_complete(const ledger::Tables& tables) const {
  const auto is_given_up = [&](NodeIndex node) {
    if (!tables.plant->has_part(node_part(node))) return true;
    const Condition condition = tables.health[node_part(node)].condition;
    return is_out_of_touch(condition) || condition == Condition::failed;
  };
  if (round_->result) return 2 * round_->pushed.size() > members_;
  return is_majority(round_->pulled.size()) && std::ranges::all_of(round_->awaited, is_given_up);
}

void Collector::push(std::uint32_t to) {
  links_.send(to, Push{round_->query, store_.records_other_than(round_->pulled.at(to)), round_->to_disk});
}

bool Collector::advance_round(const ledger::Tables& tables, Micros now) {
  // After a restart, only the agents know all that has been shown.
  if (!round_->result && !round_->awaited.empty() && links_.awaits_agents()) round_->started = now;
  if (!is_complete(tables) && now - round_->started < kLongestRound) {
    // An agent may have changed its controller.
    if (now - round_->asked > kRoundEvery)
      ask(tables, now, std::vector(round_->awaited.begin(), round_->awaited.end()));
    return false;
  }
  if (round_->result) return true;
  // By itself this controller may not know of the process that took over a sink.
  if (is_majority(round_->pulled.size())) {
    // Whichever controller the process comes back to must know what has been counted for it.
    std::vector<SinkRecord> presumed = store_.presume_lost(tables, links_.absent_at);
    if (!presumed.empty()) links_.send_to_all(Push{.records = std::move(presumed)});
    store_.name_old_rows(tables);
    store_.sum_up_old_records();
  }
  if (readers_.empty()) return true;
  round_->result = result(tables);
  round_->started = round_->asked = now;
  for (const auto& [member, digests] : round_->pulled) push(member);
  keep_for(self_, round_->query, round_->to_disk);
  return is_complete(tables);
}

Counts Collector::result(const ledger::Tables& tables) const {
  absl::flat_hash_set<std::string_view> agents;
  tables.addresses.for_each([&](const std::string& address) {
    if (!address.empty()) agents.insert(address);
  });
  Counts counts = store_.counts();
  counts.unheard_agents = agents.size() - std::min(round_->agents.size(), agents.size());
  return counts;
}

std::shared_ptr<Checkpoint> Collector::checkpoint() const {
  return std::make_shared<Checkpoint>(Checkpoint{saved_.epoch, store_.records_other_than({})});
}

}  // namespace hollowmere::delivery

#include "controller/controller.h"

#include <fmt/core.h>
#include <algorithm>

#include "admission/admissions.h"
#include "base/codec.h"
#include "base/overloaded.h"
#include "controller/core.h"
#include "controller/proposer.h"
#include "controller/reads.h"
#include "delivery/collector.h"
#include "feed/feed.h"
#include "health/monitor.h"
#include "ledger/features.h"
#include "repair/service.h"

namespace hollowmere::controller {
namespace {

constexpr Micros kTick = 10 * kMillisecond;
constexpr std::size_t kSlowToFree = 2'048;  // bytes of an entry
constexpr Micros kChoresEvery = 50 * kMillisecond;

void count(const ledger::Change& change, Counters& counters, std::map<std::string, Micros>& displaced_at) {
  const Chain& after = *change.after;
  if (!change.before || change.before->state == after.state) return;
  if (after.state == State::revoked) ++counters.revoked;
  if (after.state == State::displaced) {
    if (displaced_at.emplace(after.id(), after.changed_us).second) ++counters.displaced;
    return;
  }
  if (after.state == State::admitted) return;
  const auto since = displaced_at.extract(after.id());
  if (!since || after.state != State::running) return;
  const Micros took = after.changed_us - since.mapped();
  ++counters.replaced;
  ++counters
        .replacement_buckets[std::ranges::lower_bound(Counters::kOutageBounds, took) - Counters::kOutageBounds.begin()];
  counters.replacement_sum_us += took;
}

void count(const ledger::SetHealth& set, const ledger::Tables& before, Counters& counters) {
  for (const auto& verdict : set.verdicts) {
    if (!is_link_part(verdict.part) || !before.plant->has_part(verdict.part)) continue;
    const Condition was = before.health[verdict.part].condition;
    if (!is_silent(was) && is_silent(verdict.condition)) ++counters.suspicions;
    if (is_silent(was) && was != Condition::failed && !is_silent(verdict.condition)) ++counters.false_alarms;
  }
}

}  // namespace

// Passes each event to the parts that it concerns, and decides what is worked on first.
class Controller::Parts final : private admission::Context {
 public:
  Parts(const Settings& settings, delivery::Checkpoint notes)
      : core(settings),
        deliveries(settings.self, settings.members,
                   {[this](replica::Member to, delivery::Message message) { core.send(to, std::move(message)); },
                    [this](delivery::Message message) { core.send_to_all(std::move(message)); },
                    [this](const protocol::AskTallies& ask) { feed.ask_tallies(ask); }},
                   std::move(notes)) {}

  void on_role(const replica::Role& role) {
    if (role.leader && role.term != std::exchange(led_term_, role.term)) ++core.counters.leader_changes;
    core.role = role;
  }

  void on_snapshot(const replica::Snapshot& snapshot) {
    proposer.on_snapshot();
    auto loaded = std::make_unique<ledger::Ledger>(ledger::decode_tables(*snapshot.data), core.settings.remembered);
    if (core.ledger && core.tables().epoch != loaded->tables().epoch) monitor.forget_evidence();
    core.out.garbage.emplace_back(std::exchange(core.ledger, std::move(loaded)));
    deliveries.on_snapshot(core.tables());
    core.applied = snapshot.index;
    core.applied_term = snapshot.term;
    ++core.counters.snapshots_loaded;
    core.out.events.clear();
    core.out.history_restart = core.tables().revision;
    core.out.compact.reset();
    log_bytes_ = log_entries_ = 0;
    displaced_at_.clear();
    core.pool.on_new_ledger(*core.ledger);
    on_new_plant();
    admissions.on_new_ledger();
    repairs.reset(*core.ledger);
  }

  void on_entry(const replica::Entry& logged, std::shared_ptr<const LogEntry> entry) {
    if (std::exchange(core.applied_term, logged.term) != logged.term) proposer.on_term(logged.term);
    core.applied = logged.index;
    if (!logged.data->empty()) {
      if (auto own = proposer.take_own(logged.data)) entry = std::move(own);
      if (!entry) entry = std::make_shared<const LogEntry>(decode_entry(*logged.data));
      core.ledger->advance(entry->plant_us);
      spread_changes();
      const Proposer::Apply apply_one = [this](const ledger::Command& command) { return apply(command); };
      for (const Batch& batch : entry->batches) proposer.on_batch(batch, apply_one);
      if (logged.data->size() >= kSlowToFree) core.out.garbage.push_back(std::move(entry));
    }
    log_bytes_ += logged.data->size();
    if (++log_entries_ < core.settings.snapshot_entries && log_bytes_ < core.settings.snapshot_bytes) return;
    log_bytes_ = log_entries_ = 0;
    core.out.compact = {logged.index, core.ledger->view()};
    ++core.counters.snapshots_taken;
  }

  void on_gossip(replica::Member from, Gossip gossip) {
    std::visit(
        Overloaded{[&](const Proposal& proposal) { proposer.on_proposal(proposal); },
                   [&](FeatureOffer offer) { features.on_offer(from, offer, core.now); },
                   [&](health::PeerMessage& message) { monitor.on_peer(situation(), from, std::move(message)); },
                   [&](const delivery::Message& message) { deliveries.on_message(from, message, core.tables()); }},
        gossip);
  }

  void on_request(RequestId id, Request request) {
    const std::size_t waiting = admissions.size() + reads.size() + deliveries.readers();
    if (const auto* read = std::get_if<ReadCluster>(&request)) {
      auto cluster = std::make_shared<Cluster>(describe());
      cluster->waiting = waiting;
      const bool caught_up = core.ledger && !core.role.quarantined;
      core.reply(id,
                 {.view = caught_up && read->with_view ? core.ledger->view() : nullptr, .cluster = std::move(cluster)});
    } else if (waiting >= core.settings.max_waiting) {
      ++core.counters.turned_away;
      core.reply(id, {make_refusal(Reason::busy, "too many requests are waiting at this controller; try again")});
    } else if (Write* write = std::get_if<Write>(&request); write != nullptr && !write->dry_run) {
      admissions.add(id, std::move(*write));
    } else {
      reads.add({id, std::move(request), core.now});
    }
  }

  Outbox poll() {
    if (core.now >= next_chores_) do_chores();
    if (core.ledger) {
      monitor.work(situation());
      if (core.serving()) feed.work(*core.ledger, host_time(core.now), plant_time(core.plant_now()));
      repairs.work(*core.ledger, host_time(core.now), core.leading());
      admissions.work();
      if (core.serving()) reads.work();
      core.out.notes = deliveries.poll(core.tables(), core.serving(), core.now, core.plant_now());
      free_drained();
      proposer.flush();
      core.out.chores = core.ledger->take_chores();
    }
    collect_output();
    core.counters.plans = admissions.counters().plans;
    core.counters.lost_races = admissions.counters().lost_races;
    core.out.tasks = core.pool.take_tasks(core.now);
    return std::exchange(core.out, {});
  }

  [[nodiscard]] Micros next_poll() const {
    if (admissions.has_work()) return core.now;
    const bool expecting = core.ledger && (core.ledger->next_expiry() != kNever || !proposer.is_idle());
    const Micros due = std::min(next_chores_, micros(repairs.next_due().value_or(host_time(kNever))));
    return expecting ? std::min({core.now + kTick, due, proposer.next_flush()}) : due;
  }

  Core core;
  Proposer proposer{core};
  FeatureGate features{core.settings.self, core.settings.members, ledger::supported_feature_version(), proposer,
                       [this](replica::Member to, FeatureOffer offer) { core.send(to, offer); }};
  health::Monitor monitor{core.settings.self, core.settings.members, proposer, core.clock};
  delivery::Collector deliveries;
  feed::Feed feed{proposer,
                  deliveries.store(),
                  {[this](std::uint64_t boot, const protocol::Heartbeat& heartbeat) {
                     return monitor.on_heartbeat(situation(), boot, heartbeat);
                   },
                   [this](std::uint64_t boot, const std::vector<NodeIndex>& nodes, protocol::Tallies tallies) {
                     deliveries.on_tallies(boot, nodes, std::move(tallies), core.plant_now());
                   }},
                  Duration(core.settings.least_hold_us)};
  admission::Admissions admissions{*this, proposer, core.pool, core.settings.self, core.settings.members};
  Reads reads{proposer, [this](std::vector<Reads::Read> ready) { answer_reads(std::move(ready)); }};
  repair::Service repairs{proposer, core.pool};

 private:
  [[nodiscard]] const ledger::Ledger& ledger() const override { return *core.ledger; }
  [[nodiscard]] Micros now() const override { return core.now; }
  [[nodiscard]] Micros plant_now() const override { return core.plant_now(); }
  [[nodiscard]] bool serving() const override { return core.serving(); }
  [[nodiscard]] RefusalPtr overdue(Micros since) const override { return core.overdue(since); }
  void answer(RequestId id, admission::Answer answer) override {
    core.reply(id, {.refusal = std::move(answer.refusal),
                    .revision = answer.revision,
                    .repeated = answer.repeated,
                    .results = std::move(answer.results)});
  }

  [[nodiscard]] health::Monitor::Situation situation() const {
    return {host_time(core.now), core.ledger ? &core.tables() : nullptr, core.role, core.applied, core.caught_up(),
            feed.subscribers()};
  }

  [[nodiscard]] Cluster describe() const {
    Cluster cluster{.self = core.settings.self,
                    .role = core.role,
                    .members = monitor.members(situation()),
                    .agents = monitor.agents(situation()),
                    .counters = core.counters};
    if (const auto now = core.clock.read(host_time(core.now))) cluster.plant_us = micros(*now);
    if (!core.serving()) cluster.role.leader.reset();
    return cluster;
  }

  void collect_output() {
    health::Monitor::Output health = monitor.take_output();
    for (auto& [peer, message] : health.to_peers) core.send(peer, std::move(message));
    core.out.verdicts = std::move(health.verdicts);
    core.out.hurry = health.hurry;
    feed::Feed::Output fed = feed.take_output(host_time(core.now));
    core.out.to_agents = std::move(fed.frames);
    core.out.close = std::move(fed.close);
  }

  void answer_reads(std::vector<Reads::Read> ready) {
    ledger::View view;
    for (auto& [id, request, arrived] : ready) {
      if (Write* dry_run = std::get_if<Write>(&request)) {
        admissions.add(id, std::move(*dry_run));
      } else if (std::holds_alternative<ReadDelivery>(request)) {
        deliveries.read([this, id = id](const delivery::Counts& counts) {
          core.reply(id, {.tallies = counts.tallies, .unheard_agents = counts.unheard_agents});
        });
      } else if (const auto* wanted = std::get_if<ReadChain>(&request)) {
        Result result{core.ledger->find(wanted->id)};
        if (!result.status)
          result.refusal = make_refusal(Reason::not_found, fmt::format("there is no chain {}", wanted->id));
        core.reply(id, {.refusal = result.refusal, .results = {result}});
      } else if (std::holds_alternative<ReadLedger>(request)) {
        if (!view) view = core.ledger->view();
        core.reply(id, {.view = view});
      } else {
        core.reply(id, {});
      }
    }
  }

  ledger::Outcome apply(const ledger::Command& command) {
    if (const auto* set = std::get_if<ledger::SetHealth>(&command.action)) {
      count(*set, core.tables(), core.counters);
    }
    const std::uint64_t plant_version = core.tables().plant_version;
    ledger::Outcome outcome = core.ledger->apply(command);
    admissions.on_applied(command, outcome);
    spread_changes();
    const std::vector<PartIndex> parts = ledger::parts_changed_by(command, core.plant());
    deliveries.on_verdicts(core.tables(), parts);
    core.pool.on_parts(parts);
    admissions.on_parts(parts);
    repairs.on_parts(*core.ledger, parts, host_time(core.now));
    if (const auto* agent = std::get_if<ledger::Register>(&command.action)) feed.on_registered(agent->nodes);
    if (core.tables().plant_version != plant_version) {
      core.pool.on_new_plant();
      on_new_plant();
    }
    return outcome;
  }

  void spread_changes() {
    std::vector<ledger::Change> changes = core.ledger->take_changes();
    core.pool.on_changes(changes);
    for (ledger::Change& change : changes) {
      repairs.on_change(*core.ledger, *change.after);
      admissions.on_change(change.after);
      count(change, core.counters, displaced_at_);
      core.out.events.push_back(change.after);
      feed.on_change(change, host_time(core.now));
    }
  }

  void on_new_plant() {
    feed.start_over(core.tables());
    core.out.plant = core.tables().plant;
  }

  // Any entry moves the ledger's time on, and that is what frees a drained grant.
  void free_drained() {
    if (freeing_ || !core.leading() || core.ledger->next_expiry() > core.plant_now() - kTick / 2) return;
    freeing_ = true;
    proposer.barrier([this] { freeing_ = false; });
  }

  void do_chores() {
    next_chores_ = core.now + kChoresEvery;
    if (core.serving()) features.tend(core.tables().feature_version, *core.role.leader, core.now);
    admissions.tend();
    reads.expire([this](const Reads::Read& read) {
      const RefusalPtr refusal = core.overdue(read.arrived);
      if (refusal) core.reply(read.id, {refusal});
      return refusal != nullptr;
    });
  }

  std::map<std::string, Micros> displaced_at_;
  replica::Term led_term_ = 0;
  std::size_t log_bytes_ = 0;
  std::size_t log_entries_ = 0;
  Micros next_chores_ = 0;
  bool freeing_ = false;
};

Controller::Controller(const Settings& settings, delivery::Checkpoint notes)
    : parts_(std::make_unique<Parts>(settings, std::move(notes))) {}

Controller::~Controller() = default;

void Controller::on_notice(const replica::Notice& notice, Micros now, std::shared_ptr<const LogEntry> decoded) {
  parts_->core.now = now;
  std::visit(Overloaded{[&](const replica::Entry& entry) { parts_->on_entry(entry, std::move(decoded)); },
                        [&](const replica::Snapshot& snapshot) { parts_->on_snapshot(snapshot); },
                        [&](const replica::Role& role) { parts_->on_role(role); }},
             notice);
}

void Controller::on_peer(replica::Member from, std::string_view bytes, Micros now) {
  Core& core = parts_->core;
  core.now = now;
  if (!core.ledger || from >= core.settings.members) return;
  Envelope envelope;
  try {
    envelope = decode<Envelope>(bytes);
  } catch (const DecodeError&) {
    return;
  }
  if (envelope.epoch == core.tables().epoch) parts_->on_gossip(from, std::move(envelope.gossip));
}

void Controller::on_request(RequestId id, Request request, Micros now) {
  parts_->core.now = now;
  parts_->on_request(id, std::move(request));
}

void Controller::on_agent(SessionId session, std::string_view bytes, Micros now) {
  parts_->core.now = now;
  parts_->feed.on_frame(session, bytes);
}

void Controller::on_agent_closed(SessionId session, Micros now) {
  parts_->core.now = now;
  parts_->feed.on_closed(session);
}

void Controller::on_planned(planning::Finished finished, Micros now) {
  parts_->core.now = now;
  parts_->core.pool.on_finished(std::move(finished));
}

Outbox Controller::poll(Micros now) {
  parts_->core.now = now;
  return parts_->poll();
}

Micros Controller::next_poll() const {
  return std::min(parts_->next_poll(), parts_->core.serving() ? micros(parts_->feed.next_work()) : kNever);
}

const ledger::Ledger* Controller::ledger() const { return parts_->core.ledger.get(); }

std::shared_ptr<const delivery::Checkpoint> Controller::notes() const {
  return ledger() != nullptr ? parts_->deliveries.checkpoint() : nullptr;
}

const Counters& Controller::counters() const { return parts_->core.counters; }

}  // namespace hollowmere::controller

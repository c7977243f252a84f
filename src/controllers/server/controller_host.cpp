#include "server/controller_host.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/log.h"
#include "base/priority.h"
#include "base/wall_clock.h"
#include "converter/old_ledger.h"
#include "replica/layout.h"
#include "server/backup.h"
#include "server/former_access.h"

namespace hollowmere::server {
namespace {

// So long the log is applied before the agents and the peers are heard again.
constexpr Micros kSlice = 300;
// Of a data directory. Later notes differ only by fields that have been added.
constexpr std::uint32_t kLastConvertedFormat = 4;

delivery::Checkpoint notes_in(const replica::Store& store) {
  const std::optional<replica::Notes> notes = store.read_notes();
  if (!notes) return {};
  return notes->format <= kLastConvertedFormat ? converter::convert_notes(notes->format, notes->bytes)
                                               : decode<delivery::Checkpoint>(notes->bytes);
}

}  // namespace

ControllerHost::ControllerHost(const std::filesystem::path& directory, const Membership& membership,
                               const Threads& threads)
    : directory_(directory),
      credentials_(membership.credentials),
      planners_(threads.planners, [this] { thread_.post([] {}); }),
      cuts_(membership.addresses.size()),
      replica_(directory, membership, cuts_),
      peers_(thread_.loop(), net::Channel::control, membership, cuts_,
             [this](replica::Member from, std::string_view bytes) {
               if (auto envelope = controller::read_envelope(bytes))
                 core_.on_peer(from, std::move(*envelope), time_for_core());
             }),
      bulk_gossip_(membership, cuts_, thread_.loop(),
                   [this](replica::Member from, controller::Envelope envelope) {
                     core_.on_peer(from, std::move(envelope), time_for_core());
                   }),
      sessions_(threads.agents, threads.handshakes, cuts_, thread_.loop(),
                [this](std::span<const Sessions::Arrival> arrivals) { hear(arrivals); }),
      core_({.self = membership.self,
             .members = static_cast<std::uint32_t>(membership.addresses.size()),
             .boot = net::random_number(),
             .workers = threads.planners,
             .stored = replica_.stored()},
            notes_in(replica_.idle_store())) {
  // An old ledger is loaded only once the members have agreed on its log. A revoked certificate must have no part in
  // that.
  if (replica_.old_access()) enforce(replica_.old_access());
}

ControllerHost::~ControllerHost() {
  replica_.stop();
  thread_.stop();
  bulk_gossip_.stop();
  decider_.stop();
  judge_.stop();
  sessions_.stop();
  planners_.stop();
  archiver_.stop();
  try {
    if (const auto notes = core_.notes()) replica_.idle_store().save_notes(encode(*notes));
  } catch (const replica::StoreError& error) {
    log(Level::warning, "counts_not_saved", {{"cause", error.what()}});
  }
}

void ControllerHost::start(const OnFatal& on_fatal) {
  planners_.start(on_fatal);
  archiver_.start("archiver", on_fatal);
  archiver_.post([] { set_thread_priority(Priority::lower); });
  sessions_.start(on_fatal);
  bulk_gossip_.start(on_fatal);
  decider_.start("decider", on_fatal);
  decider_.post([this] { decider_watch_.set_applying(true); });  // all that it computes is for an entry
  judge_.start("judge", on_fatal);
  judge_.post([this] { judge_watch_.set_applying(true); });
  thread_.start("controller", on_fatal, [this] { return round(); });
  const auto on_notices = [this](std::vector<replica::Notice> notices) {
    thread_.post([this, notices = std::move(notices), cluster = status().lineage.cluster] {
      for (const replica::Notice& notice : notices) unapplied_.emplace_back(cluster, notice);
    });
  };
  replica_.start(on_notices, on_fatal);
}

net::Route ControllerHost::route(net::Channel channel) {
  if (channel == net::Channel::agent) return sessions_.route();
  if (channel == net::Channel::gossip) return bulk_gossip_.route();
  return channel == net::Channel::control ? peers_.route() : replica_.route(channel);
}

void ControllerHost::simulate(std::string_view fault) {
  cuts_.obey(fault);
  sessions_.cuts_changed();
}

void ControllerHost::call(controller::Request request, std::function<void(controller::Reply)> done) {
  std::unique_lock lock(calls_mutex_);
  calls_.push_back({std::move(request), std::move(done)});
  if (calls_.size() > 1) return;
  lock.unlock();
  thread_.post([] {});
}

PlantPtr ControllerHost::plant() const {
  const std::lock_guard lock(plant_mutex_);
  return plant_;
}

ledger::AccessPtr ControllerHost::access() const {
  const std::lock_guard lock(plant_mutex_);
  return access_;
}

std::optional<std::vector<ChainPtr>> ControllerHost::events(Revision after, std::size_t most) const {
  return history_.read(after, most);
}

std::string ControllerHost::backup(const ledger::Tables& tables, Micros wall_us) const {
  return encode_backup(status().lineage.cluster, tables, wall_us);
}

Micros ControllerHost::time_for_core() {
  core_.set_slew(slew_.read());
  return monotonic_now();
}

Micros ControllerHost::round() {
  apply_some();
  for (job_pool::Finished& finished : planners_.take_finished()) core_.on_planned(std::move(finished), monotonic_now());
  take_calls(monotonic_now());
  const Micros polled = time_for_core();
  controller::Outbox outbox = core_.poll(polled, wall_now_us());
  // Without its decider or its judge a controller cannot lead, so the replica must take it for stuck then too.
  const bool is_deciding = undecided_ == 0 || decider_watch_.has_run(monotonic_now());
  if (is_deciding && (!awaits_judge_ || judge_watch_.has_run(monotonic_now()))) replica_.applier().end_round();
  if (outbox.decide) decide(std::move(outbox.decide));
  if (outbox.judge) judge(std::move(outbox.judge));
  if (outbox.hurry) replica_.hurry();
  const std::int64_t room_left = room_for_puts_.exchange(std::max<std::int64_t>(core_.room_for_puts(), 0));
  is_log_slow_ = core_.is_log_slow();
  if (room_left < 0) core_.on_turned_away(-room_left);
  std::vector<controller::Outbox::ToPeer> bulk;
  for (controller::Outbox::ToPeer& message : outbox.to_peers)
    message.is_bulk ? bulk.push_back(std::move(message)) : peers_.send(message.to, message.bytes);
  bulk_gossip_.send(std::move(bulk));
  if (outbox.notes) {
    replica_.save_notes([notes = std::move(outbox.notes)] { return encode(*notes); },
                        [this, polled] { thread_.post([this, polled] { core_.on_notes_saved(polled); }); });
  }
  if (outbox.compact) take_snapshot(*std::exchange(outbox.compact, {}));
  if (next_snapshot_ && saving_.expired()) take_snapshot(*std::exchange(next_snapshot_, {}));
  publish(outbox);
  deliver(outbox);
  give_chores(outbox);
  const Micros now = monotonic_now();
  return std::min(unapplied_.empty() ? core_.next_poll() : now, peers_.redial(now));
}

// With a backlog, the log gets at least as much time as all else has taken.
void ControllerHost::apply_some() {
  Micros now = monotonic_now();
  replica_.applier().set_applying(true);
  for (const Micros until = now + std::max(kSlice, now - paused_at_); !unapplied_.empty() && now < until;) {
    const auto& [cluster, notice] = unapplied_.front();
    if (std::holds_alternative<replica::Snapshot>(notice)) core_.on_cluster(cluster);
    core_.on_notice(notice, now);
    if (std::holds_alternative<replica::Snapshot>(notice)) recall_former_access(cluster);
    unapplied_.pop_front();
    now = monotonic_now();
  }
  replica_.applier().set_applying(false);
  paused_at_ = unapplied_.empty() ? kNever : now;
}

// A member has set its former ledger aside before it is sent the snapshot of a new epoch.
void ControllerHost::recall_former_access(std::uint64_t cluster) {
  const std::uint64_t epoch = core_.ledger()->tables().epoch;
  if (std::exchange(recalled_in_, epoch) == epoch) return;
  archiver_.post([this, cluster, epoch] {
    controller::FormerAccess former = read_former_access(directory_, cluster, epoch);
    for (const ledger::RevokedKey& key : former.revoked_keys) credentials_.revoke({key.sha256});
    thread_.post([this, epoch, former = std::move(former)] { core_.on_former_access(epoch, former); });
  });
}

void ControllerHost::decide(controller::Outbox::Decide work) {
  ++undecided_;
  decider_.post([this, work = std::move(work)] {
    controller::Outbox::Decision decision = work();
    if (decision.entry) replica_.submit(decision.term, std::move(decision.entry));
    for (ledger::Chore& chore : decision.chores) archiver_.post(std::move(chore));
    decider_watch_.end_round();
    --undecided_;
  });
}

void ControllerHost::judge(std::function<health::Ruling()> work) {
  awaits_judge_ = true;
  judge_.post([this, work = std::move(work)] {
    thread_.post([this, ruling = work()]() mutable {
      awaits_judge_ = false;
      core_.on_ruling(std::move(ruling), time_for_core());
    });
    judge_watch_.end_round();
  });
}

// Reading the clocks would take longer than a beat does.
void ControllerHost::hear(std::span<const Sessions::Arrival> arrivals) {
  constexpr int kBeatsAtOneTime = 64;
  Micros now = 0;
  int beats = 0;
  for (const Sessions::Arrival& arrival : arrivals) {
    if (beats++ % kBeatsAtOneTime == 0) now = time_for_core();
    core_.on_agent(arrival, now);
    if (!arrival.beat || arrival.heartbeat) beats = 0;
  }
}

void ControllerHost::give_chores(controller::Outbox& outbox) {
  if (!outbox.verdicts.empty()) {
    archiver_.post([verdicts = std::move(outbox.verdicts)] {
      for (const health::VerdictRecord& verdict : verdicts) log(Level::info, "verdict", describe(verdict));
    });
  }
  if (!outbox.garbage.empty()) archiver_.post([garbage = std::move(outbox.garbage)] {});
  for (ledger::Chore& chore : history_.take_chores()) archiver_.post(std::move(chore));
  for (ledger::Chore& chore : outbox.chores) archiver_.post(std::move(chore));
}

void ControllerHost::take_calls(Micros now) {
  std::vector<Call> calls;
  {
    const std::lock_guard lock(calls_mutex_);
    calls.swap(calls_);
  }
  for (Call& call : calls) {
    waiting_.emplace(next_request_, std::move(call.done));
    core_.on_request(next_request_++, std::move(call.request), now);
  }
}

void ControllerHost::enforce(const ledger::AccessPtr& access) {
  std::vector<std::string> revoked;
  for (const ledger::RevokedKey& key : access->revoked) revoked.push_back(key.sha256);
  credentials_.revoke(revoked);
  const std::lock_guard lock(plant_mutex_);
  access_ = access;
}

// The tokens go first, so that a revoked one sees nothing later.
void ControllerHost::publish(controller::Outbox& outbox) {
  if (const ledger::Ledger* ledger = core_.ledger(); ledger != nullptr && ledger->tables().access != access_)
    enforce(ledger->tables().access);
  if (outbox.plant) {
    const std::lock_guard lock(plant_mutex_);
    outbox.garbage.push_back(std::exchange(plant_, outbox.plant));
  }
}

// A client that has its reply must find that revision in the history.
void ControllerHost::deliver(controller::Outbox& outbox) {
  planners_.give(std::move(outbox.tasks));
  const bool news = outbox.history_restart || !outbox.events.empty();
  if (outbox.history_restart) history_.restart(*outbox.history_restart);
  if (news) history_.append(std::move(outbox.events));
  for (auto& [request, reply] : outbox.replies) {
    const auto waiter = waiting_.extract(request);
    CHECK(waiter);
    waiter.mapped()(std::move(reply));
  }
  if (news) wake_watchers_();
  sessions_.send(std::move(outbox.to_agents), slew_);
}

// A view keeps old statuses alive, so a second one waits for a slow disk only if it has other tokens.
void ControllerHost::take_snapshot(controller::Outbox::Compact compact) {
  if (next_snapshot_) archiver_.post([outdated = std::exchange(next_snapshot_, {})] {});
  if (!saving_.expired()) {
    if (compact.view->access == saved_access_) return archiver_.post([dropped = std::move(compact)] {});
    next_snapshot_ = std::move(compact);
    return;
  }
  saved_access_ = compact.view->access;
  const replica::Index index = compact.index;
  auto state = std::make_shared<replica::Source::element_type>([index, view = std::move(compact.view)](auto& sink) {
    const Micros began = monotonic_now();
    std::size_t bytes = 0;
    ledger::save_tables(*view, [&](std::string_view piece) {
      sink(piece);
      bytes += piece.size();
    });
    log(Level::info, "snapshot_taken", {{"index", index}, {"bytes", bytes}, {"took_us", monotonic_now() - began}});
  });
  saving_ = state;
  replica_.compact(index, std::move(state));
}

}  // namespace hollowmere::server

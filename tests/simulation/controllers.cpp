#include "simulation/controllers.h"

#include "base/codec.h"
#include "job_pool/pool.h"
#include "protocol/lone_messages.h"
#include "replica/tally.h"

namespace hollowmere::simulation {
namespace {

constexpr Micros kHop = 150;  // to a client or an agent; constant, so that a connection keeps its order
constexpr Micros kConnectTimeout = kSecond;
constexpr Micros kRetransmit = 200 * kMillisecond;
constexpr int kOnTheStream = 2;  // packets for a frame that is no postcard, with its acknowledgement

std::size_t size_of(const feed::Arrival& arrival) {
  if (arrival.heartbeat) return encode(*arrival.heartbeat).size();
  return arrival.beat ? encode(*arrival.beat).size() : arrival.frame.value_or("").size();
}

}  // namespace

Controllers::Controllers(World& world, const Mix& mix, std::uint32_t members, const PlantPtr& plant, Record& record)
    : group(world, cramped_options(world, members), *this),
      world_(world),
      record_(record),
      settings_{.members = members,
                .workers = world.below(5),
                .max_waiting = world.percent(20) ? 6U : 1000U,
                .snapshot_entries = static_cast<std::size_t>(world.spread(40, 400)),
                // It only words a refusal, with the search that requests to make room go through in full.
                .plans_for_advice = world.percent(3) ? admission::kPlansForAdvice : 0},
      least_hold_(world.percent(25) ? 60 * kMillisecond : 0),
      slowest_plan_(world.spread(100, 10 * kMillisecond)),
      handshake_time_(mix.has(Feature::slow_handshakes) ? world.spread(3 * kMillisecond, 400 * kMillisecond) : 0),
      time_for_a_frame_(mix.has(Feature::busy_controllers) ? world.spread(100, 2 * kMillisecond) : 0),
      time_for_an_entry_(mix.has(Feature::busy_controllers) ? world.spread(100, 2 * kMillisecond) : 0),
      network_busy_until_(members),
      shells_(members),
      notes_(members) {
  group.seed(0, Tally::kLineage, bytes_of(ledger::encode_tables(ledger::genesis(plant, Tally::kLineage.epoch))));
}

void Controllers::boot(Member member) {
  controller::Settings settings = settings_;
  settings.self = member;
  settings.boot = world_.bits();
  if (group[member].lost_data) notes_[member] = {};
  shells_[member].core = std::make_unique<controller::Controller>(settings, notes_[member]);
  shells_[member].outlet = feed::Outlet({}, least_hold_);
  shells_[member].powered = true;
  for (OnFrame& on_frame : std::exchange(shells_[member].half_open, {}))
    world_.after(world_.noise_for("reset", member).between(kHop, kRetransmit),
                 [on_frame = std::move(on_frame)] { on_frame(std::nullopt); });
  std::vector<Planner>& planners = shells_[member].planners;
  for (const job_pool::Lane lane : job_pool::lanes_of_workers(settings.workers))
    planners.push_back({job_pool::Worker(planners.size()), lane});
}

void Controllers::crash(Member member) {
  const Shell shell = std::exchange(shells_[member], {});
  count(shell.core->counters());
  for (const auto& [id, on_reply] : shell.calls) world_.after(kHop, [on_reply = on_reply] { on_reply(std::nullopt); });
  shells_[member].powered = world_.chance_for("power", member).percent(50);
  for (const auto& [id, on_frame] : shell.sessions) {
    if (shells_[member].powered) {
      world_.after(kHop, [on_frame = on_frame] { on_frame(std::nullopt); });
    } else {
      shells_[member].half_open.push_back(on_frame);
    }
  }
}

void Controllers::notice(Member member, const replica::Notice& notice) {
  if (const auto* entry = std::get_if<replica::Entry>(&notice)) {
    record_.apply(*entry);
    group[member].process.occupy(time_for_an_entry_);
  }
  shells_[member].core->on_notice(notice, group[member].process.now());
}

void Controllers::call(Member member, controller::Request request, OnReply on_reply) {
  Process& process = group[member].process;
  if (!process.up()) return world_.after(kHop, [on_reply = std::move(on_reply)] { on_reply(std::nullopt); });
  shells_[member].calls.emplace(++numbers_, std::move(on_reply));
  process.give_after(kHop, [this, member, &process, id = numbers_, request = std::move(request)] {
    shells_[member].core->on_request(id, request, process.now());
  });
}

Controllers::Session Controllers::connect(Member member, std::uint8_t rank, OnFrame on_frame) {
  const Process& process = group[member].process;
  if (process.up()) {
    shells_[member].sessions.emplace(numbers_ + 1, std::move(on_frame));
    shells_[member].intake.open(numbers_ + 1);
    if (handshake_time_ > 0) shells_[member].handshakes.emplace(numbers_ + 1, rank);
    shake_hands(member);
  } else {
    world_.after(shells_[member].powered ? kHop : kConnectTimeout,
                 [on_frame = std::move(on_frame)] { on_frame(std::nullopt); });
  }
  return {member, process.life(), ++numbers_};
}

bool Controllers::passes(Member member, controller::SessionId session) {
  Shell& shell = shells_[member];
  if (shell.cuts > 0) shell.broken.insert(session);
  return !shell.broken.contains(session);
}

void Controllers::cut_from_agents_for(Member member, Micros duration) {
  world_.count("fault: controller cut off from agents");
  world_.trace("{} is cut off from agents", member);
  ++shells_[member].cuts;
  world_.after(duration, [this, member] {
    Shell& shell = shells_[member];
    if (shell.cuts == 0 || --shell.cuts > 0) return;
    for (const controller::SessionId id : std::exchange(shell.broken, {})) {
      if (!shell.sessions.contains(id)) continue;
      world_.after(kHop, [on_frame = shell.sessions.at(id)] { on_frame(std::nullopt); });
      hang_up({member, group[member].process.life(), id});
    }
  });
}

Micros Controllers::wait_on_network(Member member, int packets) {
  Micros& until = network_busy_until_[member];
  until = std::max(until, world_.now()) + packets * time_for_a_packet_;
  return until - world_.now();
}

void Controllers::to_session(const Session& session, int packets, Input input) {
  world_.after(kHop + wait_on_network(session.member, packets), [this, session, input = std::move(input)]() mutable {
    if (group[session.member].process.life() != session.life || !passes(session.member, session.id)) return;
    shells_[session.member].unread[session.id].push_back(std::move(input));
    read_sockets(session.member);
  });
}

// One socket after another, in no order. So after a pause it has heard some agents, and not yet the others.
void Controllers::read_sockets(Member member) {
  Shell& shell = shells_[member];
  Process& process = group[member].process;
  while (process.running() && !shell.is_reading) {
    std::vector<controller::SessionId> readable;
    for (const auto& [id, inputs] : shell.unread) {
      if (!shell.handshakes.contains(id)) readable.push_back(id);
    }
    if (readable.empty()) return;
    const auto socket = shell.unread.extract(process.noise_for("socket").any_of(readable));
    for (const Input& input : socket.mapped()) {
      if (shell.sessions.contains(socket.key())) process.give([&] { input(shell, process.now()); });
    }
    if (time_for_a_frame_ == 0) continue;
    shell.is_reading = true;
    process.give_after(time_for_a_frame_ * std::ssize(socket.mapped()), [&shell] { shell.is_reading = false; });
  }
}

void Controllers::take_time_for(Member member, std::size_t bytes) {
  if (time_for_a_kilobyte_ > 0) group[member].process.occupy(time_for_a_kilobyte_ * static_cast<Micros>(bytes) / 1'000);
}

void Controllers::read_arrivals(Member member) {
  Shell& shell = shells_[member];
  const Micros now = group[member].process.now();
  if (host_time(now) < shell.intake.next_due()) return;
  for (const feed::Arrival& arrival : shell.intake.collect()) {
    if (time_for_a_kilobyte_ > 0) take_time_for(member, size_of(arrival));
    shell.core->on_agent(arrival, now);
  }
  shell.intake.note_read();
}

void Controllers::shake_hands(Member member) {
  Shell& shell = shells_[member];
  Process& process = group[member].process;
  if (shell.handshakes.empty() || !process.running() || std::exchange(shell.is_shaking_hands, true)) return;
  const auto next = std::ranges::min_element(shell.handshakes, {}, [](const auto& each) { return each.second; });
  process.give_after(handshake_time_, [this, &shell, id = next->first] {
    world_.count("slow handshakes");
    shell.is_shaking_hands = false;
    shell.handshakes.erase(id);
  });
}

void Controllers::send(const Session& session, std::string frame) {
  const bool is_postcard = protocol::is_lone_beat(frame);
  if (is_postcard && !on_beat(session)) return;
  bytes_in_ += frame.size();
  const int packets = is_postcard ? 1 : kOnTheStream;
  to_session(session, packets, [this, id = session.id, frame = std::move(frame)](Shell& shell, Micros now) {
    const auto admits = [](const protocol::Hello&) { return true; };
    world_.require(shell.intake.take(id, frame, admits, shell.outlet, host_time(now)), "an agent floods a controller");
  });
}

void Controllers::hang_up(const Session& session) {
  to_session(session, kOnTheStream, [id = session.id](Shell& shell, Micros /*now*/) {
    shell.sessions.erase(id);
    shell.intake.close(id);
  });
}

bool Controllers::is_confirmed(const Session& session) const {
  const Shell& shell = shells_[session.member];
  return shell.sessions.contains(session.id) && shell.cuts == 0 && !shell.broken.contains(session.id);
}

void Controllers::turn(Member member) {
  Group::Host& host = group[member];
  shake_hands(member);
  read_sockets(member);
  read_arrivals(member);
  // Wall clocks lie years apart and run backwards, which must change nothing but the stamps. One also jumps at
  // each start. Two that jumped alike, or the only one, would pass for a long outage. So would two that are ahead of
  // two leaders' stamps by the same time, so no two pairs are equally far apart.
  const bool jumps = member == 0 && shells_.size() > 1;
  const Micros wall_us = 100'000'000 * kSecond * (1 << member) - (jumps ? host.process.now() : world_.now());
  controller::Outbox outbox = shells_[member].core->poll(host.process.now(), wall_us);
  const auto decision = outbox.decide ? outbox.decide() : controller::Outbox::Decision();
  for (const ledger::Chore& chore : decision.chores) chore();
  if (decision.entry) {
    record_.note_decided(*decision.entry, decision.commands);
    host.replica->submit(decision.term, decision.entry);
  }
  host.replica->applier_ran(host.process.now());
  if (outbox.hurry) host.replica->hurry(host.process.now());
  for (auto& [peer, bytes, is_bulk] : outbox.to_peers) {
    const auto carry = [this, member, peer = peer, bytes = bytes_of(std::move(bytes))] {
      group.carry(member, peer, [this, member, peer, bytes] {
        bytes_in_ += bytes->size();
        take_time_for(peer, bytes->size());
        shells_[peer].core->on_peer(member, controller::read_envelope(*bytes).value(), group[peer].process.now());
      });
    };
    const Micros wait = wait_on_network(member, 0) + wait_on_network(peer, 0);
    wait > 0 ? world_.after(wait, carry) : carry();
  }
  if (outbox.judge) {
    host.process.give_after(host.process.noise_for("judge").spread(20, kMillisecond),
                            [this, member, &host, ruling = outbox.judge()] {
                              shells_[member].core->on_ruling(ruling, host.process.now());
                            });
  }
  for (std::uint32_t planner = 0; planner < outbox.tasks.size(); ++planner) {
    if (!outbox.tasks[planner].empty()) plan(member, planner, std::move(outbox.tasks[planner]));
  }
  publish(member, outbox);
  for (const ledger::Chore& chore : outbox.chores) chore();
  if (outbox.notes) {
    host.process.give_after(kMillisecond, [this, member, notes = outbox.notes, polled = host.process.now()] {
      notes_[member] = *notes;
      shells_[member].core->on_notes_saved(polled);
    });
  }
  if (outbox.compact) {
    const Micros takes = host.process.noise_for("compact").spread(100, 20 * kMillisecond);
    host.process.give_after(takes, [&host, compact = std::move(*outbox.compact)] {
      host.replica->compact(compact.index, replica::source_of(bytes_of(ledger::save_tables(*compact.view))));
    });
  }
  const Shell& shell = shells_[member];
  const Micros due =
      std::min(shell.core->next_poll(), micros(std::min(shell.outlet.next_due(), shell.intake.next_due())));
  host.process.wake(due - host.process.now());
}

void Controllers::publish(Member member, controller::Outbox& outbox) {
  Shell& shell = shells_[member];
  shell.told = outbox.history_restart.value_or(shell.told);
  for (const ChainPtr& event : outbox.events) {
    world_.require(event->revision == ++shell.told, "the events of controller {} have a gap", member);
    record_.require_true(*event, "an event");
  }
  for (auto& [id, reply] : outbox.replies) {
    auto call = shell.calls.extract(id);
    world_.require(!call.empty(), "controller {} answers a request twice", member);
    world_.after(kHop,
                 [on_reply = std::move(call.mapped()), reply = std::optional(std::move(reply))] { on_reply(reply); });
  }
  const auto tell = [&](controller::SessionId id, std::optional<std::string> frame) {
    const auto found = shell.sessions.find(id);
    if (found == shell.sessions.end() || !passes(member, id)) return;
    const Micros wait = wait_on_network(member, frame && protocol::is_lone_ack(*frame) ? 1 : kOnTheStream);
    world_.after(kHop + wait,
                 [on_frame = found->second, frame = std::move(frame)]() mutable { on_frame(std::move(frame)); });
  };
  const HostTime now = host_time(group[member].process.now());
  for (const feed::WelcomePtr& welcome : feed::take_welcomes(outbox.to_agents)) make_tables(member, welcome);
  shell.outlet.take(outbox.to_agents, now);
  feed::Outlet::Output output = shell.outlet.take_output(now);
  for (auto& [id, frame] : output.frames) tell(id, std::move(frame));
  for (const controller::SessionId id : output.close) {
    tell(id, std::nullopt);
    if (!passes(member, id)) continue;
    shell.sessions.erase(id);
    shell.intake.close(id);
  }
}

void Controllers::make_tables(Member member, const feed::WelcomePtr& welcome) {
  Shell& shell = shells_[member];
  Process& process = group[member].process;
  shell.tables_busy_until =
      std::max(shell.tables_busy_until, world_.now()) + process.noise_for("table").spread(20, slowest_plan_);
  process.give_after(shell.tables_busy_until - world_.now(), [&shell, &process, order = feed::Order(welcome)] {
    shell.outlet.take({&order, 1}, host_time(process.now()));
  });
}

// The work is done at once and its results come late, which is when they are most likely to be stale.
void Controllers::plan(Member member, std::uint32_t number, std::vector<job_pool::Task> tasks) {
  // A background job stands for one of any length.
  constexpr Micros kSlowestInBackground = 300 * kMillisecond;
  Planner& planner = shells_[member].planners[number];
  for (job_pool::Task& task : tasks) {
    std::optional<job_pool::Finished> finished = planner.worker.run(std::move(task));
    if (!finished) continue;
    world_.count("jobs on planner threads");
    const Micros slowest = planner.lane == job_pool::Lane::background ? kSlowestInBackground : slowest_plan_;
    finished->took = group[member].process.noise_for("job").spread(20, slowest);
    planner.busy_until = std::max(planner.busy_until, world_.now()) + finished->took;
    group[member].process.give_after(planner.busy_until - world_.now(), [this, member, job = std::move(*finished)] {
      shells_[member].core->on_planned(job, group[member].process.now());
    });
  }
}

bool Controllers::work_together(std::size_t members) const {
  if (group.weather() != Weather{}) return false;
  for (unsigned set = 1; set < 1U << group.size(); ++set) {
    bool works = std::popcount(set) == static_cast<int>(members);
    for (Member member = 0; works && member < group.size(); ++member) {
      if ((set >> member & 1) == 0) continue;
      const Group::Host& host = group[member];
      works = host.process.running() && !host.role.quarantined && !host.disk_is_slow(world_.now()) &&
              shells_[member].cuts == 0 && shells_[member].handshakes.empty();
      for (Member other = 0; other < group.size(); ++other)
        works &= (set >> other & 1) == 0 || other == member || !host.cut_to[other];
    }
    if (works) return true;
  }
  return false;
}

bool Controllers::all_answered() const {
  return std::ranges::all_of(shells_, [](const Shell& shell) { return shell.calls.empty(); });
}

void Controllers::require_equal_ledgers() const {
  const std::string truth = ledger::encode_tables(record_.tables());
  for (Member member = 0; member < group.size(); ++member) {
    world_.require(ledger::encode_tables(shells_[member].core->ledger()->tables()) == truth,
                   "replicas disagree: controller {} ends with another ledger", member);
  }
}

void Controllers::count(const controller::Counters& counters) {
  world_.count("proposals lost and made again", counters.lost_proposals);
  world_.count("requests turned away as busy", counters.turned_away);
}

void Controllers::count_all() {
  for (const Shell& shell : shells_) count(shell.core->counters());
}

}  // namespace hollowmere::simulation

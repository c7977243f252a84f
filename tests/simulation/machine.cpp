#include "simulation/machine.h"

#include "base/codec.h"
#include "model/timers.h"

namespace hollowmere::simulation {
namespace {

using attachment::Cause;
using attachment::Program;
using attachment::Role;

constexpr std::size_t kSocketParcels = 400;

template <class Item>
Micros first_of(const std::multimap<Micros, Item>& pending) {
  return pending.empty() ? kNever : pending.begin()->first;
}

constexpr Micros kLateWake = 50;

}  // namespace

Machine::Machine(World& world, Process& process, Programs& programs, NodeIndex node, std::int32_t lanes, Send send)
    : world_(world),
      process_(process),
      programs_(programs),
      node_(node),
      send_(std::move(send)),
      core_({world.bits()}, *this, *this),
      lane_free_at_(lanes) {}

void Machine::obey(const std::vector<carrier::Order>& orders) {
  for (const carrier::Order& order : orders) {
    if (const auto* install = std::get_if<protocol::Install>(&order))
      chains_[install->holding.id] = install->holding.grant->chain;
    core_.obey(order, process_.now());
  }
  most_late_us > 0 ? wake(process_.now()) : run();
}

void Machine::on_parcel(std::string from, std::string parcel) {
  const auto head = Decoder(parcel).get<carrier::ParcelHead>();
  if (const auto chain = chains_.find(head.label.frame.grant); chain != chains_.end() && !head.is_notice)
    note_input(chain->second, head.label.taken_us, process_.now() + head.injected_us);
  if (parcels_.size() < kSocketParcels) parcels_.emplace_back(std::move(from), process_.now(), std::move(parcel));
  wake(process_.now() + process_.noise_for("parcel").between(20, 100));
}

void Machine::note_input(ChainKey chain, Micros instance_us, Micros at) {
  Micros& last = came_at_[{instance_us, chain}];
  last = std::max(last, at);
  while (came_at_.begin()->first.first < instance_us - kSecond) came_at_.erase(came_at_.begin());
}

void Machine::tell_of_call(const Program& program, std::span<const attachment::Turn> batch, Micros run_time) {
  const Micros now = process_.now();
  for (const auto& [other, crew] : crews_) {
    if (other.role == Role::stage &&
        (crew.free_at.size() < lane_free_at_.size() || programs_.state_of(other).mood != Mood::well) &&
        !is_broken_model_name(other.name))
      calm_since_ = std::max(calm_since_, now);
  }
  Called called{program.name, batch, now, run_time, {}, calm_since_};
  for (const attachment::Turn& turn : batch) {
    const ChainKey chain = chain_key(turn.instance.chain);
    const auto came = came_at_.find({micros(turn.instance.name), chain});
    called.came_at.push_back(came == came_at_.end() ? -kNever : came->second);
    note_input(chain, micros(turn.instance.name), now + run_time);
  }
  on_call(called);
}

void Machine::on_program(const Program& program) {
  const Programs::State state = programs_.state_of(program);
  crews_[program].has_hung = false;
  for (auto* pending : {&stuck_at_, &dies_at_, &back_at_})
    std::erase_if(*pending, [&](const auto& entry) { return entry.second == program; });
  set_ready(program, state.processes);
  for (auto& [at, answer] : answers_) {
    if (answer.program == program && state.processes == 0) answer.done = {answer.done.tag, Cause::absent};
  }
}

void Machine::push(attachment::Push push, Micros age_us) {
  if (ready(push.source) == 0) return;
  push.taken = host_time(process_.now() - age_us);
  Crew& crew = crews_[push.source];
  crew.pushes.push_back(std::move(push));
  ask(crew);
  if (process_.running()) run();
}

void Machine::ask(Crew& crew) {
  if (!crew.pushes.empty() && !std::exchange(crew.has_asked, true)) events_.pushes.push_back(crew.pushes.front());
}

void Machine::answer_push(const Program& source, attachment::Uptake uptake) {
  Crew& crew = crews_[source];
  if (!std::exchange(crew.has_asked, false)) return;
  programs_.note_push(crew.pushes.front(), node_, uptake);
  crew.pushes.pop_front();
  ask(crew);
}

void Machine::set_ready(const Program& program, std::size_t processes) {
  if (ready(program) == processes) return;
  crews_[program].free_at.resize(processes);
  if (processes == 0) {
    crews_[program].pushes.clear();
    crews_[program].has_asked = false;
    std::erase_if(events_.pushes, [&](const attachment::Push& push) { return push.source == program; });
    programs_.parts.end_process(program, node_);
  }
  if (program.role == Role::stage) calm_since_ = std::max(calm_since_, process_.now());
  events_.presence.push_back({program, processes, crews_[program].has_hung});
  wake(process_.now());
}

void Machine::crash(const Program& program, Micros at) {
  world_.count("deaths of a program with a frame in hand");
  dies_at_.emplace(at, program);
}

carrier::Report Machine::take_report() { return std::exchange(core_.report(), {.counters = core_.report().counters}); }

void Machine::send(const std::string& to, const net::DatagramRoute& route, std::string_view head,
                   std::span<const std::byte> payload) {
  if (on_sent) on_sent({Decoder(head).get<carrier::ParcelHead>(), route, head.size(), payload.size(), process_.now()});
  send_(to, std::string(head).append(reinterpret_cast<const char*>(payload.data()), payload.size()));
}

void Machine::add_landing(const carrier::Landing& landing) {
  if (landing.most_bytes > kFramePayload && !inlets_.contains(landing.from))
    inlets_.emplace(landing.from,
                    Inlet{inlets_.size(), carrier::Gatherer(std::bind_front(&Machine::buffer_for, this))});
  if (const auto inlet = inlets_.find(landing.from); inlet != inlets_.end()) inlet->second.gatherer.expect(landing);
}

void Machine::remove_landings(GrantId grant) {
  for (auto& [from, inlet] : inlets_) inlet.gatherer.forget(grant);
}

// The gatherers run ahead of the carrier, as their threads do.
void Machine::read_parcels() {
  const Micros now = process_.now();
  const auto parcels = std::exchange(parcels_, {});
  std::vector<std::optional<carrier::Gathered>> haul;
  for (const auto& [from, came, parcel] : parcels) {
    haul.emplace_back();
    if (const auto inlet = inlets_.find(from); inlet != inlets_.end()) {
      auto& [number, gatherer] = inlet->second;
      haul.back() = gatherer.take(std::make_shared<std::string>(from), parcel, {number, came, now, now});
    }
  }
  for (auto gathered = haul.begin(); const auto& [from, came, parcel] : parcels) {
    *gathered ? core_.on_gathered(**gathered, now) : core_.on_parcel(from, parcel, now, now - came);
    ++gathered;
  }
}

std::size_t Machine::ready(const Program& program) const {
  const auto found = crews_.find(program);
  return found == crews_.end() ? 0 : found->second.free_at.size();
}

attachment::Buffer Machine::buffer_for(const Program& /*program*/, std::size_t size) {
  return attachment::Buffer(size);
}

// A job waits for a free process and a free lane, so one that was not booked makes another late. Gives its end.
Micros Machine::take_lane(Crew& crew, Micros run_time, Micros finish_by) {
  Micros& process = *std::ranges::min_element(crew.free_at);
  Micros& lane = *std::ranges::min_element(lane_free_at_);
  const Micros start = std::max({process_.now(), process, lane});
  // As attachment::Workers, it does not hand a process that comes free a turn which that cannot finish.
  const bool is_in_vain = start >= finish_by || (process > process_.now() && process + run_time > finish_by);
  return is_in_vain ? kNever : process = lane = start + run_time;
}

void Machine::call(const Program& program, attachment::Turn turn) {
  Crew& crew = crews_[program];
  if (crew.batch.emplace_back(std::move(turn)).frames_after > 0) return;
  const std::vector<attachment::Turn> batch = std::exchange(crew.batch, {});
  if (batch.size() > 1) world_.count("batches of attached frames");
  const Micros now = process_.now();
  const Micros latest = micros(std::ranges::max_element(batch, {}, &attachment::Turn::finish_by)->finish_by);
  const Mood mood = programs_.state_of(program).mood;
  const bool is_there = ready(program) > 0;
  if (is_there && mood == Mood::hung && !std::exchange(crew.has_hung, true))
    stuck_at_.emplace(latest + micros(timers::kHungAfter), program);

  const bool is_source = program.role == Role::source;
  const Micros lead = micros(batch[0].instance.release) - now;
  const Micros run_time = is_source && programs_.source_answers_after_us ? lead + *programs_.source_answers_after_us
                          : is_source
                              ? world_.noise_for("source", program.name).between(0, std::max<Micros>(0, lead) / 2)
                              : run_time_of(program.name, batch.size());
  const Micros at = !is_there || mood == Mood::hung || mood == Mood::overrunning ? kNever
                    : is_source                                                  ? now + run_time
                                                                                 : take_lane(crew, run_time, latest);
  if (is_source && at != kNever) {
    const attachment::Instance& instance = batch[0].instance;
    note_input(chain_key(instance.chain), micros(instance.name), std::max(at, micros(instance.release)));
  }
  if (!is_source && (at == kNever || mood != Mood::well)) calm_since_ = std::max(calm_since_, latest);
  if (on_call && !is_source && at != kNever) tell_of_call(program, batch, run_time);
  for (const attachment::Turn& each : batch) {
    if (world_.traces_frames && !is_source) {
      world_.trace("stage {} on {} is called for {} of {}: it needs {} us, and has {}", program.name, program.node,
                   micros(each.instance.name), each.instance.chain, run_time, micros(each.finish_by) - now);
    }
    const auto end = [&](Micros time, Cause cause, attachment::Buffer output = {}, std::optional<Duration> took = {}) {
      programs_.note_turn(program, node_, each, cause);
      return &answers_.emplace(time, Answer{program, {each.tag, cause, std::move(output), took}})->second.done;
    };
    if (!is_there) {
      end(now, mood == Mood::hung ? Cause::overran : Cause::absent);
    } else if (at > micros(each.finish_by + each.grace)) {
      const bool is_at_work = at != kNever || mood == Mood::hung || mood == Mood::overrunning;
      end(micros(each.finish_by + (is_at_work ? each.grace : Duration())), Cause::overran)->is_at_work = is_at_work;
    } else if (mood == Mood::failing) {
      end(at, Cause::failed, {}, Duration(run_time));
    } else if (mood == Mood::crashing) {
      end(at, Cause::absent)->has_died = true;
      if (&each == &batch.front()) crash(program, at);
    } else if (is_source && programs_.was_stopped(program.node, world_.now())) {
      end(at, Cause::nothing, {}, Duration(run_time));
    } else {
      attachment::Done made{.tag = each.tag, .run_time = Duration(run_time)};
      programs_.work(program, each, made);
      *end(at, made.cause) = made;
    }
  }
}

void Machine::deliver(const Program& sink, attachment::Result result) {
  if (ready(sink) > 0 && programs_.state_of(sink).mood == Mood::crashing && result.cause == Cause::none) {
    events_.taken.push_back({result.tag, Cause::absent, true});
    return crash(sink, process_.now());
  }
  const bool is_late = process_.now() > micros(result.deadline);
  events_.taken.push_back({result.tag, ready(sink) == 0 ? Cause::absent : is_late ? Cause::overran : Cause::none});
  if (programs_.on_word) programs_.on_word(sink, result, process_.now());
  if (ready(sink) > 0) programs_.hear(sink, node_, result, is_late);
}

void Machine::wake(Micros at) {
  if (at == kNever) return;
  const Micros late_us = most_late_us > 0 ? process_.noise_for("late").between(most_late_us / 2, most_late_us) : 0;
  const Micros time = world_.now() + std::max<Micros>(1, at - process_.now()) + late_us;
  if (time >= wake_at_) return;
  wake_at_ = time;
  due_at_ = std::min(due_at_, std::max(at, process_.now()));
  world_.at(time, [this, &process = process_, life = process_.life()] {
    if (process.life() != life || wake_at_ != world_.now()) return;
    wake_at_ = kNever;
    if (process.running()) run();
  });
}

void Machine::run() {
  const Micros now = process_.now();
  if (now - kLateWake > due_at_) calm_since_ = std::max(calm_since_, now);
  if (now >= due_at_) due_at_ = kNever;
  read_parcels();
  for (; !stuck_at_.empty() && stuck_at_.begin()->first <= now; stuck_at_.erase(stuck_at_.begin()))
    set_ready(stuck_at_.begin()->second, 0);
  for (; !dies_at_.empty() && dies_at_.begin()->first <= now; dies_at_.erase(dies_at_.begin())) {
    const Program& program = dies_at_.begin()->second;
    if (ready(program) == 0) continue;
    set_ready(program, ready(program) - 1);
    back_at_.emplace(now + world_.chance_for("restart", program.name).spread(10 * kMillisecond, 400 * kMillisecond),
                     program);
  }
  for (; !back_at_.empty() && back_at_.begin()->first <= now; back_at_.erase(back_at_.begin()))
    set_ready(back_at_.begin()->second, ready(back_at_.begin()->second) + 1);
  do {
    for (; !answers_.empty() && answers_.begin()->first <= now; answers_.erase(answers_.begin()))
      events_.done.push_back(std::move(answers_.begin()->second.done));
    if (!events_.done.empty() || !events_.presence.empty() || !events_.taken.empty() || !events_.pushes.empty())
      core_.on_programs(std::exchange(events_, {}), now);
  } while (core_.step(now) || !events_.taken.empty() || !events_.pushes.empty());
  if (!core_.report().presence.empty()) process_.wake(0);
  wake(std::min({core_.next_step(), first_of(answers_), first_of(stuck_at_), first_of(dies_at_), first_of(back_at_)}));
}

}  // namespace hollowmere::simulation

#include "carrier/outlets.h"

#include <algorithm>

#include "simulator/physics.h"

namespace hollowmere::carrier {
namespace {

using attachment::Cause;

// After a longer stall the sink is not told of each cycle that it has missed.
constexpr Micros kMostCatchUp = 2 * kSecond;

constexpr std::size_t kMostClosed = 1'024;

// The chance that a result comes after the sink was told of its absence, if the last link keeps to its profile.
constexpr double kNegligible = 1e-9;

// The stages that a result has passed, up to the one at fault.
std::vector<attachment::Origin> origins_of(const Flow& flow, const Message& message) {
  std::vector<attachment::Origin> origins;
  const std::size_t passed = message.cause() == Cause::none ? SIZE_MAX : message.culprit().value_or(0);
  const Spec& spec = *flow.holding.spec;
  Messages behind{flow.places[message.label.frame.hop].message};
  for (std::size_t stage = spec.stages.size(); stage-- > 0;) {
    const auto place = std::ranges::find(flow.places, made_by(stage), &Flow::Place::message);
    if (place == flow.places.end() || std::ranges::count(behind, made_by(stage)) == 0) continue;
    std::ranges::copy(inputs_of(spec, stage), std::back_inserter(behind));
    if (stage < passed)
      origins.push_back(
          {spec.stages[stage].program, id_at(flow, place - flow.places.begin()), static_cast<std::uint8_t>(stage + 1)});
  }
  std::ranges::reverse(origins);
  return origins;
}

}  // namespace

// A deadline may lie many periods after the last slot. To wait for it would leave the sink without a word for so long.
Outlets::Timing Outlets::timing_of(const Flow& flow, std::size_t place) const {
  const Micros deadline_us = flow.places[place].deadline_us;
  Timing timing{flow.holding.generation, flow.period_us, flow.rate, flow.release_us, deadline_us, deadline_us};
  timing.from_us = flow.holding.from_us;
  if (flow.holding.until_us != 0) timing.until_us = flow.holding.until_us;
  const dataplane::Port* entry = flow.places[place].entry;
  if (entry == nullptr || flow.grant().hops[place - 1].runs.empty()) return timing;
  const Run& last = flow.grant().hops[place - 1].runs.back();
  const Micros sent_us = (Micros{last.first} + last.count) * fabric_.timing().slot_us - flow.release_us;
  const Micros crossing_us = Micros{entry->link.delay_us} + fabric_.timing().clock_error_us +
                             simulator::draw_jitter(fabric_.jitter(entry->link.jitter), kNegligible);
  const Micros wait_us = flow.rate ? flow.rate.wait_us(deadline_us) : 0;
  timing.patience_us = std::min(deadline_us, sent_us + wait_us + crossing_us + flow.period_us / 2);
  return timing;
}

Outlets::Outlet& Outlets::outlet_of(Key key) {
  auto& [kept_key, outlet] = *outlets_.try_emplace(std::move(key)).first;
  outlet.key = &kept_key;
  return outlet;
}

void Outlets::install(const Flow& flow, const Moment& now) {
  for (std::size_t place = 0; place < flow.places.size(); ++place) {
    if (!flow.places[place].is_sink() || flow.places[place].node == nullptr) continue;
    Outlet& outlet = outlet_of({flow.holding.spec->id, flow.path[place]});
    if (outlet.grants.empty() && outlet.timing.generation == flow.holding.generation) outlet.until_us = kNever;
    Timing& timing = outlet.grants[flow.holding.id] = timing_of(flow, place);
    // Its first frame may be lost without a trace. That of a grant which is ready may be on its way already.
    const Micros oldest_us = now.plant - (flow.holding.phase == Phase::installing ? 0 : timing.deadline_us);
    if (flow.holding.tenure == Tenure::on_trial || (timing.from_us != 0 && timing.from_us > oldest_us))
      timing.opens_us = std::max(timing.from_us, oldest_us);
    advance(outlet, now);
  }
}

void Outlets::remove(const Flow& flow, const Moment& now) {
  for (std::size_t place = 0; place < flow.places.size(); ++place) {
    if (!flow.places[place].is_sink()) continue;
    Outlet& outlet = outlet_of({flow.holding.spec->id, flow.path[place]});
    outlet.timing = slowest(outlet);
    outlet.grants.erase(flow.holding.id);
    // Whatever becomes of its duty, it still tells of the frames that the source has had its turn for.
    const bool was_releasing = flow.holding.until_us == 0 || flow.holding.until_us > now.plant;
    const Micros owed_us = was_releasing ? Cycles(outlet.timing).after(now.plant, 2) : flow.holding.until_us;
    if (outlet.until_us == kNever && flow.holding.from_us < owed_us) outlet.owed_us = std::max(outlet.owed_us, owed_us);
    if (outlet.grants.empty() && outlet.until_us == kNever && outlet.duty == 0) outlet.until_us = outlet.owed_us;
    advance(outlet, now);
  }
}

void Outlets::begin(const protocol::BeginDuty& begin, const Moment& now) {
  const Duty& duty = begin.duty;
  const Cycles cycles(duty);
  Outlet& outlet = outlet_of({begin.chain, duty.sink});
  const Micros phase_us = cycles.phase_of(duty.from_us);
  Micros first_us = std::max(duty.from_us, now.plant - duty.deadline_us);
  if (outlet.next == kNever && begin.tried_from_us > 0 && begin.tried_from_us < first_us) {
    first_us = cycles.first_release(phase_us, begin.tried_from_us);
  } else if (outlet.next == kNever && !closed_.contains(*outlet.key)) {
    outlet.watched_from_us = now.plant;
  }
  follow(outlet, {duty.generation, duty.period_us, duty.rate, phase_us, duty.deadline_us, duty.deadline_us}, first_us);
  outlet.duty = duty.generation;
  outlet.until_us = kNever;
  advance(outlet, now);
}

void Outlets::end(const protocol::EndDuty& end, const Moment& now) {
  for (auto found = outlets_.lower_bound({end.chain, 0}); found != outlets_.end() && found->first.first == end.chain;) {
    Outlet& outlet = (found++)->second;
    if (outlet.duty != end.generation) continue;
    outlet.ended = std::exchange(outlet.duty, 0);
    if (outlet.timing.generation <= end.generation)
      outlet.until_us = std::max(end.until_us, outlet.grants.empty() ? outlet.owed_us : -kNever);
    advance(outlet, now);
  }
}

// A newer generation goes on where the older one is, unless it has another period.
void Outlets::follow(Outlet& outlet, const Timing& timing, Micros release_us) {
  const bool is_newer = timing.generation > outlet.timing.generation;
  if (outlet.next == kNever) {
    outlet.next = Cycles(timing).containing(release_us);
    if (const auto before = closed_.extract(*outlet.key))
      outlet.next = std::max(outlet.next, Cycles(timing).containing(before.mapped()) + 1);
  } else if (!timing.has_cycles_of(outlet.timing)) {
    // An older one comes back after a failed trial.
    const bool is_back = (timing.from_us != 0 || timing.until_us != kNever) && release_us > outlet.told_us;
    if (!outlet.successor && (is_newer || is_back)) outlet.successor = {timing, release_us};
    if (outlet.successor && timing.has_cycles_of(outlet.successor->timing))
      outlet.successor->release_us = std::min(outlet.successor->release_us, release_us);
    return;
  } else if (!is_newer) {
    return;
  }
  outlet.timing = timing;
  outlet.until_us = kNever;
}

// Whether the next cycle, of which nothing has come, belongs to a spec with other cycles.
bool Outlets::has_ended(Outlet& outlet, bool is_overdue) {
  const Micros start_us = Cycles(outlet.timing).start_of(outlet.next);
  const Timing* other = nullptr;
  bool has_stopped = true;
  std::optional<Micros> named_us;
  for (const auto& [id, grant] : outlet.grants) {
    if (grant.has_cycles_of(outlet.timing)) {
      // Its first cycle may have started before the instant.
      const bool has_begun = grant.from_us <= start_us + grant.phase_us;
      if (grant.until_us != kNever) named_us = std::max(named_us.value_or(0), grant.until_us);
      has_stopped &=
          grant.until_us == kNever ? outlet.successor || !has_begun : grant.until_us <= start_us + grant.phase_us;
    } else if (grant.from_us != 0 && grant.from_us <= start_us && grant.until_us > start_us) {
      other = &grant;
    }
  }
  if (!outlet.successor && other != nullptr && has_stopped && is_overdue && outlet.next != outlet.first)
    outlet.successor = {*other, Cycles(*other).first_release(other->phase_us, start_us)};
  if (!outlet.successor || !outlet.waiting.empty()) return false;
  const Micros first_us = outlet.successor->release_us;
  // A source that has heard late has kept to these cycles up to the one in which the successor begins.
  const bool was_on_time = named_us.value_or(start_us) > Cycles(outlet.successor->timing).after(first_us, -1);
  return has_stopped && (was_on_time || Cycles(outlet.timing).start_of(outlet.next + 1) > first_us);
}

void Outlets::pass_to_successor(Outlet& outlet) {
  Successor successor = *std::exchange(outlet.successor, std::nullopt);
  const Cycles cycles(successor.timing);
  // At a frame rate the instant may lie within the last old cycle.
  const Micros untold_us =
      successor.timing.from_us != 0 ? outlet.told_us + 1 : Cycles(outlet.timing).start_of(outlet.next);
  outlet.next = std::max(cycles.containing(successor.release_us),
                         cycles.containing(cycles.first_release(successor.timing.phase_us, untold_us)));
  outlet.first = outlet.next;
  outlet.timing = successor.timing;
  outlet.until_us = kNever;
  outlet.receipts.clear();
  for (Arrival& arrival : successor.arrivals) take(outlet, arrival);
}

void Outlets::arrive(const Flow& flow, Message message, const Moment& now) {
  const std::size_t place = message.label.frame.hop;
  const Micros deadline_us = message.label.frame.release_us + flow.places[place].deadline_us;
  if (message.is_alive() && now.plant > deadline_us) message.drop(Fate::jitter);
  const auto found = outlets_.find({flow.holding.spec->id, flow.path[place]});
  if (message.is_alive() && found == outlets_.end()) message.drop(Fate::no_grant);
  // The sink has heard by now that it is lost, and no declared jitter explains that.
  if (found != outlets_.end() && message.label.frame.fate == Fate::jitter && found->second.next != kNever &&
      message.label.frame.release_us < Cycles(found->second.timing).start_of(found->second.next))
    message.drop(Fate::host_lag);
  const protocol::Frame frame = message.label.frame;
  const Outcome outcome{frame.grant, flow.holding.generation, frame.release_us,
                        frame.fate,  message.culprit(),       static_cast<std::uint8_t>(flow.places[place].sink)};
  if (!message.is_alive()) report_.outcomes.push_back(outcome);
  if (found == outlets_.end()) return;

  Outlet& outlet = found->second;
  const Timing timing = timing_of(flow, place);
  // Until a chain's source has sent something, there is nothing to tell. Nor is there of one that has ended.
  const bool was_sent = frame.fate != Fate::absent || message.culprit() != 0;
  if (outlet.next != kNever ? message.is_alive() || timing.from_us != 0 : was_sent && !flow.removed())
    follow(outlet, timing, frame.release_us);
  Arrival arrival{timing, {message, deadline_us, origins_of(flow, message)}, outcome};
  if (outlet.successor && timing.has_cycles_of(outlet.successor->timing)) {
    outlet.successor->arrivals.push_back(std::move(arrival));
  } else {
    take(outlet, arrival);
  }
  advance(outlet, now);
}

void Outlets::take(Outlet& outlet, Arrival& arrival) {
  auto& [timing, heard, outcome] = arrival;
  const Message& message = heard.message;
  const std::int64_t cycle = Cycles(timing).containing(outcome.release_us);
  const bool is_followed = timing.has_cycles_of(outlet.timing);
  const bool is_news = is_followed && cycle >= outlet.next;
  if (message.is_alive() && (is_news || (is_followed && outlet.receipts.contains(cycle)))) {
    Receipt& receipt = *outlet.receipts.try_emplace(cycle, std::make_shared<Receipt>()).first->second;
    receipt.copies.push_back(outcome);
    count(receipt);
  } else if (message.is_alive()) {
    report_.outcomes.push_back(outcome);
  }
  const auto known = outlet.waiting.find(cycle);
  if (is_news && (known == outlet.waiting.end() || outcome.fate > known->second.message.label.frame.fate))
    outlet.waiting[cycle] = std::move(arrival.heard);
}

void Outlets::on_taken(const attachment::Taken& taken) {
  const auto found = awaited_.extract(taken.tag);
  if (!found) return;
  Receipt& receipt = *found.mapped();
  receipt.fate = taken.cause == Cause::none     ? Fate::on_time
                 : taken.cause == Cause::absent ? Fate::absent
                                                : Fate::overran;
  count(receipt);
}

void Outlets::count(Receipt& receipt) {
  if (!receipt.fate) return;
  for (const Outcome& copy : std::exchange(receipt.copies, {}))
    report_.outcomes.emplace_back(copy).fate = *receipt.fate;
}

// The grant that may bring a cycle's result last.
Outlets::Timing Outlets::slowest(const Outlet& outlet) {
  Timing slowest = outlet.timing;
  Micros latest_us = -kNever;
  for (const auto& [id, grant] : outlet.grants) {
    if (!grant.has_cycles_of(outlet.timing) || grant.phase_us + grant.patience_us <= latest_us) continue;
    latest_us = grant.phase_us + grant.patience_us;
    slowest.phase_us = grant.phase_us;
    slowest.deadline_us = grant.deadline_us;
    slowest.patience_us = grant.patience_us;
  }
  return slowest;
}

// Bad news is, if no other grant could do better.
bool Outlets::is_final(const Outlet& outlet, const Message& message) {
  return message.is_alive() || outlet.grants.size() == outlet.grants.count(message.label.frame.grant);
}

// Begins an outlet that has heard nothing yet. Returns when to try again.
Micros Outlets::open(Outlet& outlet, const Moment& now) {
  if (outlet.next != kNever || outlet.grants.empty()) return kNever;
  const Timing& first =
      std::ranges::min_element(outlet.grants, {}, [](const auto& grant) { return grant.second.opens_us; })->second;
  if (first.opens_us > now.plant) return first.opens_us;
  follow(outlet, first, Cycles(first).first_release(first.phase_us, first.opens_us));
  return kNever;
}

// Tells all that is decided, sets the timer, and erases an outlet that has nothing more to tell.
void Outlets::advance(Outlet& outlet, const Moment& now) {
  Micros timer_us = open(outlet, now);
  const Timing timing = slowest(outlet);
  const Cycles cycles(timing);
  const Micros began_us = now.plant - (now.local - began_local_.value_or(now.local));
  bool is_due = false;
  if (outlet.next != kNever) {
    outlet.next = std::max(outlet.next, cycles.containing(now.plant - timing.deadline_us - kMostCatchUp));
    outlet.waiting.erase(outlet.waiting.begin(), outlet.waiting.lower_bound(outlet.next));
    const std::int64_t oldest = std::min(outlet.next, cycles.containing(now.plant - timing.deadline_us) - 1);
    outlet.receipts.erase(outlet.receipts.begin(), outlet.receipts.lower_bound(oldest));
  }
  for (; outlet.next != kNever; ++outlet.next) {
    const Micros release_us = cycles.start_of(outlet.next) + timing.phase_us;
    // After a timed change the next spec releases, though it may have no duty yet.
    const auto takes_over = [&](const auto& entry) {
      const Timing& grant = entry.second;
      const Micros own_us = cycles.start_of(outlet.next) + grant.phase_us;
      return grant.generation != outlet.ended && grant.from_us != 0 && grant.from_us <= own_us &&
             own_us < grant.until_us;
    };
    if (outlet.until_us != kNever && std::ranges::any_of(outlet.grants, takes_over)) outlet.until_us = kNever;
    is_due = outlet.until_us == kNever ? outlet.duty != 0 || !outlet.grants.empty()
                                       : release_us + timing.period_us <= outlet.until_us;
    // The chain may be passing to another sink.
    const auto goes_on = [&](const auto& grant) { return grant.second.until_us > cycles.start_of(outlet.next); };
    is_due &= outlet.grants.empty() || release_us < outlet.owed_us || std::ranges::any_of(outlet.grants, goes_on);
    const auto heard = outlet.waiting.find(outlet.next);
    const bool has_news = heard != outlet.waiting.end();
    const bool is_overdue = now.plant > release_us + timing.patience_us;
    if (!has_news && has_ended(outlet, is_overdue)) {
      pass_to_successor(outlet);
      return advance(outlet, now);
    }
    if (!is_overdue && !(has_news && is_final(outlet, heard->second.message))) {
      timer_us = release_us + timing.patience_us + 1;
      break;
    }
    if (!has_news || !heard->second.message.is_alive())
      outlet.receipts[outlet.next] = std::make_shared<Receipt>(Receipt{Fate::host_lag});
    if (has_news) {
      tell(outlet, std::move(outlet.waiting.extract(heard).mapped()), now);
    } else if (is_due && release_us >= std::max(outlet.watched_from_us, began_us)) {
      // In a change of phase the source has sent it on the oldest grant that was still to release.
      const auto sender = std::ranges::find_if(outlet.grants, [&](const auto& entry) {
        const Timing& grant = entry.second;
        const Micros own_us = cycles.start_of(outlet.next) + grant.phase_us;
        return grant.has_cycles_of(timing) && grant.from_us <= own_us && own_us < grant.until_us;
      });
      const Timing& named = sender != outlet.grants.end() ? sender->second : timing;
      const Label nothing{.frame = {.fate = outlet.grants.empty() ? Fate::no_grant : Fate::lost},
                          .taken_us = cycles.start_of(outlet.next) + named.phase_us};
      tell(outlet, {{nothing}, nothing.taken_us + named.deadline_us}, now);
    }
  }
  const bool is_over = outlet.grants.empty() && outlet.duty == 0 && !is_due && outlet.waiting.empty();
  if (is_over) timer_us = kNever;
  if (timer_us != outlet.timer_us) {
    timers_.erase({std::exchange(outlet.timer_us, timer_us), *outlet.key});
    if (timer_us != kNever) timers_.emplace(timer_us, *outlet.key);
  }
  if (!is_over) return;
  if (closed_.size() == kMostClosed)
    closed_.erase(std::ranges::min_element(closed_, {}, [](const auto& one) { return one.second; }));
  if (outlet.told_us != -kNever) closed_[*outlet.key] = outlet.told_us;
  outlets_.erase(Key(*outlet.key));
}

void Outlets::tell(Outlet& outlet, Heard heard, const Moment& now) {
  const auto& [chain, sink] = *outlet.key;
  const dataplane::SimulatedNode* node = fabric_.node(sink);
  if (node == nullptr || node->silent) return;
  const Label& label = heard.message.label;
  outlet.told_us = label.taken_us;
  ++tags_;
  if (heard.message.is_alive()) awaited_[tags_] = outlet.receipts.at(outlet.next);
  host_.deliver(
      {attachment::Role::sink, node->spec.id, chain},
      {.instance = {chain, plant_time(label.taken_us), on_host(label.taken_us, now), Duration(outlet.timing.period_us)},
       .deadline = on_host(heard.deadline_us, now),
       .cause = heard.message.cause(),
       .stage = heard.message.culprit(),
       .payload = std::move(heard.message.payload),
       .origins = std::move(heard.origins),
       .tag = tags_});
}

void Outlets::poll(const Moment& now) {
  if (!began_local_) began_local_ = now.local;
  while (next_poll() <= now.plant) advance(outlets_.at(timers_.begin()->second), now);
}

void Outlets::restart(const Moment& now) {
  closed_.clear();
  for (auto found = outlets_.begin(); found != outlets_.end();) {
    Outlet& outlet = (found++)->second;
    if (outlet.next != kNever) outlet.next = Cycles(outlet.timing).containing(now.plant) + 1;
    outlet.told_us = -kNever;
    outlet.waiting.clear();
    outlet.receipts.clear();
    if (outlet.successor) outlet.successor->arrivals.clear();
    advance(outlet, now);
  }
}

}  // namespace hollowmere::carrier

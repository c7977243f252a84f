#include "carrier/calls.h"

#include <algorithm>

namespace hollowmere::carrier {
namespace {

using attachment::Cause;

constexpr Micros kAwaitOverrun = 2 * kSecond;

Fate fate_of(Cause cause, bool host_was_late) {
  switch (cause) {
    case Cause::none:
    case Cause::nothing:
      return Fate::on_time;
    case Cause::absent:
      return Fate::absent;
    case Cause::overran:
      return host_was_late ? Fate::host_lag : Fate::overran;
    case Cause::too_large:
      return Fate::too_large;
    default:
      return Fate::failed;
  }
}

// What the stage on that hop is told of its input.
attachment::Origin origin_of(const Flow& flow, std::size_t hop, const Message& input) {
  const std::size_t stages = stages_before(flow, hop);
  std::size_t place = hop;
  while (place > 0 && flow.steps[place - 1].is_link) --place;
  const std::string node = id_at(flow, place);
  return {stages == 0 ? node : flow.holding.spec->stages[stages - 1].program, node, static_cast<std::uint8_t>(stages),
          input.cause(), input.payload};
}

}  // namespace

void Calls::call_source(const Flow& flow, Message message, Micros finish_us, const Moment& now) {
  const Micros release_us = message.label.taken_us = message.label.frame.release_us;
  const attachment::Program source{attachment::Role::source, flow.places.front().node->spec.id, flow.holding.spec->id};
  call(flow, source, 0, std::move(message), {release_us - flow.period_us / 2, release_us, finish_us}, now);
}

void Calls::call_stage(const Flow& flow, Message message, const Window& window, const Moment& now) {
  const std::uint32_t hop = message.label.frame.hop;
  if (message.is_nothing()) {
    report_.turns.push_back(
        {program_at(flow, hop), flow.grant().chain, message.label.taken_us, flow.period_us, TurnEnd::spared});
    return answered_.push_back({std::move(message)});
  }
  call(flow, program_at(flow, hop), stages_before(flow, hop) + 1, std::move(message), window, now);
}

void Calls::call(const Flow& flow, const attachment::Program& program, std::size_t stage, Message message,
                 const Window& window, const Moment& now) {
  const Spec& spec = *flow.holding.spec;
  const protocol::Frame& frame = message.label.frame;
  const Micros cycle_us = frame.release_us - flow.release_us;
  const Key key{.chain = flow.grant().chain,
                .cycle_us = cycle_us,
                .period_us = flow.period_us,
                .node = flow.path[frame.hop],
                .stage = static_cast<std::uint8_t>(stage),
                .generation_or_bytes = stage == 0 ? most_bytes(spec, 0) : flow.holding.generation};
  const auto [known, is_new] = by_key_.try_emplace(key, tags_ + 1);
  if (!is_new) {
    Call& call = calls_.at(known->second);
    return call.fate ? answer(call, frame) : call.waiting.push_back(frame);
  }
  const Micros for_copies_us = stage == 0                        ? cycle_us + flow.period_us
                               : flow.siblings->flows.size() > 1 ? deadline_of(flow, message.label)
                                                                 : -kNever;
  calls_[++tags_] = {.key = key,
                     .program = program,
                     .taken_us = message.label.taken_us,
                     .output_until_us = for_copies_us,
                     .was_late = window.finish_us - now.plant < window.due_us - window.start_us,
                     .waiting = {frame}};
  if (now.plant >= window.finish_us) return on_done({.tag = tags_, .cause = Cause::overran}, now);
  const Micros taken_us = message.label.taken_us;
  attachment::Turn turn{.tag = tags_,
                        .instance = {spec.id, plant_time(taken_us), on_host(taken_us, now), Duration(flow.period_us)},
                        .stage = key.stage,
                        .finish_by = on_host(window.finish_us, now),
                        .input = message.payload,
                        .output_bytes = most_bytes(spec, stage)};
  if (stage == 0) return host_.call(program, std::move(turn));
  turn.origins = {origin_of(flow, frame.hop, message)};
  const Seating seating{program, window.start_us, window.due_us, flow.grant().hops[frame.hop].seats};
  seating.seats > 1 ? seated_[seating].push_back(std::move(turn)) : start(seating, {&turn, 1}, now);
}

// They fill one batch after another, as the ledger has booked them.
void Calls::start_batches(const Moment& now) {
  for (auto& [seating, turns] : std::exchange(seated_, {})) {
    for (std::size_t first = 0; first < turns.size(); first += seating.seats)
      start(seating, std::span(turns).subspan(first, std::min(seating.seats, turns.size() - first)), now);
  }
}

void Calls::start(const Seating& seating, std::span<attachment::Turn> turns, const Moment& now) {
  const auto batch = std::make_shared<Batch>(Batch{.allowed_us = seating.due_us - now.plant});
  for (attachment::Turn& turn : turns) {
    Call& call = calls_.at(turn.tag);
    call.batch = batch;
    batch->run_times.push_back({.chain = turn.instance.chain,
                                .stage = static_cast<std::uint8_t>(turn.stage - 1),
                                .program = call.program.name,
                                .node = call.key.node,
                                .frames = static_cast<std::uint8_t>(turns.size())});
    turn.frames_after = turns.size() - batch->run_times.size();
    host_.call(seating.program, std::move(turn));
  }
}

void Calls::on_done(attachment::Done done, const Moment& now) {
  const auto found = calls_.find(done.tag);
  if (found == calls_.end() || found->second.fate) return;
  Call& call = found->second;
  call.fate = fate_of(done.cause, call.was_late);
  if (call.fate == Fate::on_time) call.output = std::move(done.output);
  call.is_nothing = done.cause == Cause::nothing;
  if (call.fate > Fate::absent) {
    report_.turns.push_back({call.program, call.key.chain, call.taken_us, call.key.period_us,
                             call.fate == Fate::on_time ? TurnEnd::good : TurnEnd::bad});
  }
  if (done.run_time) note_run_time(call, *done.run_time);
  for (const protocol::Frame& frame : std::exchange(call.waiting, {})) answer(call, frame);
  const Micros overrun_us = done.cause == Cause::overran ? now.plant + kAwaitOverrun : -kNever;
  expiries_.emplace(std::max(call.output_until_us, overrun_us), done.tag);
}

void Calls::on_overrun(const attachment::Overrun& overrun) {
  const auto found = calls_.find(overrun.tag);
  if (found != calls_.end()) note_run_time(found->second, overrun.run_time);
}

void Calls::answer(const Call& call, protocol::Frame frame) {
  frame.fate = *call.fate;
  answered_.push_back(
      {{{frame, call.taken_us, call.is_nothing ? kNothing : call.key.stage}, call.output}, call.key.stage == 0});
}

void Calls::note_run_time(const Call& call, Duration run_time) {
  if (!call.batch || ++call.batch->answered < call.batch->run_times.size()) return;
  for (RunTime& one : call.batch->run_times) {
    one.us = micros(run_time);
    one.jitter_us = std::max<Micros>(0, one.us - call.batch->allowed_us);
    report_.run_times.push_back(std::move(one));
  }
}

void Calls::sweep(Micros now_plant) {
  while (!expiries_.empty() && expiries_.begin()->first < now_plant) {
    by_key_.erase(calls_.extract(expiries_.begin()->second).mapped().key);
    expiries_.erase(expiries_.begin());
  }
}

void Calls::clear() {
  calls_.clear();
  by_key_.clear();
  expiries_.clear();
  seated_.clear();
  answered_.clear();
}

}  // namespace hollowmere::carrier

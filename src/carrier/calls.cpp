#include "carrier/calls.h"

#include <algorithm>

namespace hollowmere::carrier {
namespace {

using attachment::Cause;

constexpr Micros kAwaitOverrun = 2 * kSecond;

Fate fate_of(Cause cause, bool host_was_late) {
  switch (cause) {
    case Cause::none:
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

}  // namespace

void Calls::call_source(const Flow& flow, Message message, Micros finish_us, const Moment& now) {
  const Micros release_us = message.label.taken_us = message.label.frame.release_us;
  const attachment::Program source{attachment::Role::source, flow.places.front().node->spec.id, flow.holding.spec->id};
  call(flow, source, 0, std::move(message), {release_us - flow.period_us / 2, release_us, finish_us}, now);
}

void Calls::call_stage(const Flow& flow, Message message, const Window& window, const Moment& now) {
  const std::uint32_t hop = message.label.frame.hop;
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
                     .chain = spec.id,
                     .program = program.name,
                     .taken_us = message.label.taken_us,
                     .due_us = window.due_us,
                     .handed_us = now.plant,
                     .output_until_us = for_copies_us,
                     .was_late = window.finish_us - now.plant < window.due_us - window.start_us,
                     .waiting = {frame}};
  if (now.plant >= window.finish_us) return on_done({.tag = tags_, .cause = Cause::overran}, now);
  const Micros taken_us = message.label.taken_us;
  host_.call(program, {.tag = tags_,
                       .instance = {spec.id, plant_time(taken_us), on_host(taken_us, now), Duration(flow.period_us)},
                       .stage = key.stage,
                       .finish_by = on_host(window.finish_us, now),
                       .input = std::move(message.payload),
                       .output_bytes = most_bytes(spec, stage)});
}

void Calls::on_done(attachment::Done done, const Moment& now) {
  const auto found = calls_.find(done.tag);
  if (found == calls_.end() || found->second.fate) return;
  Call& call = found->second;
  call.fate = fate_of(done.cause, call.was_late);
  if (call.fate == Fate::on_time) call.output = std::move(done.output);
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
  answered_.push_back({{{frame, call.taken_us, call.key.stage}, call.output}, call.key.stage == 0});
}

void Calls::note_run_time(const Call& call, Duration run_time) {
  if (call.key.stage == 0) return;
  report_.run_times.push_back({call.chain, static_cast<std::uint8_t>(call.key.stage - 1), call.program, call.key.node,
                               micros(run_time), std::max<Micros>(0, call.handed_us + micros(run_time) - call.due_us)});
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
  answered_.clear();
}

}  // namespace hollowmere::carrier

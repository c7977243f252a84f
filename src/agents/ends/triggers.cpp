#include "ends/triggers.h"

#include <algorithm>

namespace hollowmere::carrier {
namespace {

using attachment::Role;
using attachment::Uptake;
using protocol::Frame;

// A source may push for so long after its last turn, in which a repair gives its chain a new grant.
constexpr Micros kOutlastsTurns = 2 * kSecond;
// A source lets go of its camera if its next turn is so late, since another host may need that.
constexpr Micros kLateTurn = 100 * kMillisecond;
constexpr std::size_t kMostUnexpected = 4 * kLargestBurst;

}  // namespace

Triggers::Key Triggers::key_of(const Flow& flow, std::size_t place) {
  return {flow.grant().chain, key_of_name(flow.places[place].node->spec.id)};
}

Triggers::Key Triggers::key_of(const attachment::Program& source) {
  return {chain_key(source.name), key_of_name(source.node)};
}

void Triggers::expect(const Flow& flow, std::size_t place, Micros first_turn_us) {
  Camera& camera = cameras_[key_of(flow, place)];
  camera.device = flow.path[place];
  camera.first_turn_us = first_turn_us;
  if (camera.last.name_us < now_.plant - kOutlastsTurns) camera.spec = flow.holding.spec;
  if (const auto before = unexpected_.extract(key_of(flow, place))) {
    for (const Micros taken_us : before.mapped()) camera.line_up(taken_us);
  }
}

void Triggers::open(const Flow& flow, const Frame& frame, Micros until_us, std::uint32_t pace_kbps) {
  const Key key = key_of(flow, frame.hop);
  Camera& camera = cameras_[key];
  const Instance instance(Cycles(flow), frame.release_us);
  for (Turn& turn : camera.turns) {
    if (turn.instance.has_cycle_of(instance)) return share(turn, flow, frame);
  }
  if (!instance.follows(camera.last)) return;
  camera.device = flow.path[frame.hop];
  camera.spec = flow.holding.spec;
  const std::optional<Stints::Window> window =
      stints_.window_of(camera.spec->id, {camera.device, true}, frame.release_us);
  if (window && window->first_us > camera.last.name_us) {
    // The end of a burst may have been waiting for this stint.
    const Micros burst_us = Micros{camera.spec->trigger.burst} * flow.period_us;
    camera.queue.begin_anew(
        std::clamp(camera.last.name_us + 1, window->first_us - burst_us, window->first_us - flow.period_us));
  }
  camera.turns.push_back({.instance = instance,
                          .until_us = until_us,
                          .follows_a_break = instance.start_us > camera.last.end_us,
                          .spec = camera.spec,
                          .subject = {flow.grant().chain, flow.holding.generation, camera.device, {Check::source}},
                          .waiting = {frame}});
  camera.last = instance;
  // The next turn comes at this one's release. If that is another host's, so are the frames from then on.
  const bool is_last = !stints_.window_of(camera.spec->id, {camera.device, true}, frame.release_us + flow.period_us);
  host_.announce_pushes({Role::source, flow.places[frame.hop].node->spec.id, camera.spec->id},
                        on_host(is_last ? until_us : frame.release_us + kLateTurn, now_), pace_kbps);
  answer(key, camera);
}

void Triggers::share(Turn& turn, const Flow& flow, const Frame& frame) {
  const Spec& spec = *flow.holding.spec;
  if (spec.bytes != turn.spec->bytes || !have_same_params(spec, *turn.spec)) return;
  turn.answer ? send(turn, frame) : turn.waiting.push_back(frame);
}

void Triggers::borrow(const Flow& flow, const Frame& frame) {
  const auto camera = cameras_.find(key_of(flow, frame.hop));
  if (camera == cameras_.end()) return;
  const Instance before(Cycles(flow), frame.release_us - flow.period_us);
  for (Turn& turn : camera->second.turns) {
    if (turn.instance.has_cycle_of(before)) share(turn, flow, frame);
  }
}

void Triggers::close(const Flow& flow, const Frame& frame) {
  const auto camera = cameras_.find(key_of(flow, frame.hop));
  if (camera != cameras_.end()) answer(camera->first, camera->second, frame.release_us);
}

void Triggers::answer(Key key, Camera& camera, Micros over_us) {
  for (Turn& turn : camera.turns) {
    if (turn.answer) continue;
    const Micros name_us = turn.instance.name_us;
    const bool is_ready = camera.queue.is_ready_for(*turn.spec, name_us, turn.follows_a_break);
    const bool may_send = now_.plant <= turn.until_us;
    if (!is_ready && may_send && name_us > over_us) break;
    Message& message = turn.answer.emplace(camera.queue.take(*turn.spec, name_us, may_send));
    if (message.is_nothing() && !attached_.contains(key)) message.drop(Fate::absent);
    if (message.cause() == attachment::Cause::none) report_.observations.push_back(turn.subject);
    for (const Frame& frame : std::exchange(turn.waiting, {})) send(turn, frame);
  }
  // A grant that borrows asks for a turn until the end of the cycle after it.
  while (!camera.turns.empty() && camera.turns.front().answer && camera.turns.front().instance.end_us < now_.plant)
    camera.turns.pop_front();
}

void Triggers::send(const Turn& turn, Frame frame) {
  Message& message = answered_.emplace_back(*turn.answer);
  frame.fate = message.label.frame.fate;
  message.label.frame = frame;
}

// The frame gets the first instance from then on, behind the rest of its burst, whichever host has taken that.
void Triggers::Camera::line_up(Micros taken_us) {
  const Micros period_us = spec->period_us;
  ready_us = std::clamp(ready_us + period_us, taken_us, taken_us + (spec->trigger.burst - 1) * period_us);
}

// Whether the frame that has last been lined up gets one of this host's instances.
bool Triggers::falls_to_this_host(const Camera& camera) const {
  const Spec& spec = *camera.spec;
  // The first instance would come too late for an earlier frame. But one that another host has left must get its word.
  const bool takes_over = !stints_.window_of(spec.id, {camera.device, true}, camera.first_turn_us);
  const Micros wanted_from_us = camera.first_turn_us - (takes_over ? spec.period_us : 0);
  if (now_.plant > camera.last.name_us + kOutlastsTurns &&
      (camera.ready_us < wanted_from_us || now_.plant > camera.first_turn_us + kOutlastsTurns))
    return false;
  return stints_.has_next_instance(spec.id, camera.device, Cycles(spec), camera.ready_us);
}

void Triggers::on_push(attachment::Push push) {
  const attachment::Program source = push.source;
  const auto found = cameras_.find(key_of(source));
  // A camera's own clock may be a little ahead.
  const Micros taken_us = now_.plant - std::clamp<Micros>(now_.local - micros(push.taken), 0, kLongestGap);
  if (found == cameras_.end()) {
    std::deque<Micros>& times = unexpected_[key_of(source)];
    if (times.size() == kMostUnexpected) times.pop_front();
    times.push_back(taken_us);
    return host_.answer_push(source, Uptake::not_running);
  }
  Camera& camera = found->second;
  camera.line_up(taken_us);
  if (!falls_to_this_host(camera)) return host_.answer_push(source, Uptake::not_running);
  host_.answer_push(source, camera.queue.push(*camera.spec, std::move(push), taken_us));
  answer(found->first, camera);
}

void Triggers::on_presence(const attachment::Presence& presence) {
  if (presence.program.role != Role::source) return;
  presence.processes > 0 ? void(attached_.insert(key_of(presence.program)))
                         : void(attached_.erase(key_of(presence.program)));
}

void Triggers::sweep() {
  if (now_.plant < swept_us_ + kSecond) return;
  swept_us_ = now_.plant;
  absl::erase_if(cameras_, [&](const auto& one) {
    return std::max(one.second.last.name_us, one.second.first_turn_us) < now_.plant - kPartsAreRemembered;
  });
  absl::erase_if(unexpected_, [&](const auto& one) { return one.second.back() < now_.plant - kPartsAreRemembered; });
}

void Triggers::clear() {
  cameras_.clear();
  unexpected_.clear();
  answered_.clear();
  swept_us_ = -kNever;
}

}  // namespace hollowmere::carrier

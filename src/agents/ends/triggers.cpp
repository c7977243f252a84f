#include "ends/triggers.h"

#include <algorithm>

#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

using attachment::Role;
using attachment::Uptake;
using protocol::Frame;

// A source may push for so long after its last turn, in which a repair gives its chain a new grant.
constexpr Micros kOutlastsTurns = 2 * kSecond;
// A source lets go of its camera if its next turn is so late, since another host may need that.
constexpr Micros kLateTurn = 100 * kMillisecond;
// A push waits for so long while its agent cannot be sure that the camera is still its own, as after a stall.
constexpr Micros kLongestDoubt = micros(timers::kTableWait + timers::kTimeToHear);
constexpr std::size_t kMostUnexpected = 4 * kLargestBurst;

}  // namespace

Triggers::Key Triggers::key_of(const Flow& flow, std::size_t place) {
  return {flow.grant().chain, key_of_name(flow.places[place].node->spec.id)};
}

Triggers::Key Triggers::key_of(const attachment::Program& source) {
  return {chain_key(source.name), key_of_name(source.node)};
}

Triggers::Camera& Triggers::camera_of(const Flow& flow, std::size_t place) {
  const auto [found, is_new] = cameras_.try_emplace(key_of(flow, place));
  Camera& camera = found->second;
  camera.device = flow.path[place];
  if (!is_new) return camera;
  camera.shelf = host_.shelf_for_parts({Role::source, flow.places[place].node->spec.id, flow.holding.spec->id});
  if (const auto kept = read_from<Kept>(camera.shelf.get())) {
    camera.queue.begin(kept->count);
    camera.counted_us = std::clamp<Micros>(kept->counted_us, 0, now_.plant);
  }
  return camera;
}

// Begins a new series if another host may have had the camera since this one last did. Its stints tell of that, unless
// the chain has been gone meanwhile.
void Triggers::count_in(Camera& camera, const Stints::Window& window) const {
  const bool takes_over = window.first_us > camera.counted_us;
  const bool was_gone = now_.plant - kOutlastsTurns > camera.counted_us && stints_.has_several_hosts(camera.device);
  if (takes_over || was_gone || camera.counted_us == -kNever)
    camera.queue.begin({now_.plant, takes_over && now_.plant < window.first_us + kOutlastsTurns ? window.first_us : 0});
  camera.counted_us = std::max({camera.counted_us, window.first_us, now_.plant});
}

void Triggers::keep(const Camera& camera) {
  if (camera.shelf) camera.shelf->write(encode(Kept{camera.queue.count(), camera.counted_us}));
}

void Triggers::expect(const Flow& flow, std::size_t place, Micros first_turn_us) {
  Camera& camera = camera_of(flow, place);
  camera.first_turn_us = first_turn_us;
  camera.doubted_us.reset();
  if (camera.last.name_us < now_.plant - kOutlastsTurns) camera.spec = flow.holding.spec;
  if (const auto before = unexpected_.extract(key_of(flow, place))) {
    for (const Micros taken_us : before.mapped()) camera.line_up(taken_us);
  }
}

void Triggers::open(const Flow& flow, const Frame& frame, Micros until_us, std::uint32_t pace_kbps) {
  const Key key = key_of(flow, frame.hop);
  Camera& camera = camera_of(flow, frame.hop);
  const Instance instance(Cycles(flow), frame.release_us);
  for (Turn& turn : camera.turns) {
    if (turn.instance.has_cycle_of(instance)) return share(turn, flow, frame);
  }
  if (!instance.follows(camera.last)) return;
  camera.spec = flow.holding.spec;
  count_in(camera, stints_.window_of(camera.spec->id, {camera.device, true}, frame.release_us).value());
  keep(camera);
  camera.turns.push_back({.instance = instance,
                          .until_us = until_us,
                          .follows_a_break = instance.start_us > camera.last.end_us,
                          .spec = camera.spec,
                          .subject = {flow.grant().chain, flow.holding.generation, camera.device, {Check::source}},
                          .waiting = {frame}});
  camera.last = instance;
  camera.doubted_us.reset();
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
    const bool is_last = !stints_.window_of(turn.spec->id, {camera.device, true}, name_us + turn.spec->period_us);
    Message& message = turn.answer.emplace(camera.queue.take(*turn.spec, name_us, may_send, is_last));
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

// Of the stint in which the frame that has last been lined up gets its instance. None unless that is this host's alone.
std::optional<Stints::Window> Triggers::window_for_push(const Camera& camera) const {
  const Spec& spec = *camera.spec;
  const HostedEnd end{camera.device, true};
  // The first instance would come too late for an earlier frame. But one that another host has left must get its word.
  const bool takes_over = !stints_.window_of(spec.id, end, camera.first_turn_us);
  const Micros wanted_from_us = camera.first_turn_us - (takes_over ? spec.period_us : 0);
  if (now_.plant > camera.last.name_us + kOutlastsTurns &&
      (camera.ready_us < wanted_from_us || now_.plant > camera.first_turn_us + kOutlastsTurns))
    return std::nullopt;
  const auto next_from = [&](Micros us) { return stints_.next_instance_us(spec.id, camera.device, Cycles(spec), us); };
  const Micros name_us = next_from(camera.ready_us);
  if (stints_.is_unsure_of(spec.id, end) || stints_.is_contested(spec.id, end, name_us)) return std::nullopt;
  // A frame that comes late still needs an instance of that stint, to say so.
  const auto open = std::ranges::find_if(camera.turns, [](const Turn& turn) { return !turn.answer; });
  // Each host that has had the camera of late would take it.
  if (open == camera.turns.end() && stints_.has_several_hosts(camera.device) &&
      stints_.is_before_all(spec.id, end, name_us))
    return std::nullopt;
  const Micros free_us =
      open != camera.turns.end() ? open->instance.name_us : std::max(camera.last.name_us + 1, now_.plant);
  const auto window = stints_.window_of(spec.id, end, name_us);
  const auto later = stints_.window_of(spec.id, end, std::max(name_us, next_from(free_us)));
  return window && later && window->first_us == later->first_us ? window : std::nullopt;
}

Micros Triggers::trigger_of(const attachment::Push& push) const {
  return now_.plant - std::min(now_.local - micros(push.taken), kLongestGap);
}

void Triggers::on_push(attachment::Push push) {
  const Key key = key_of(push.source);
  push.taken = std::min(push.taken, host_time(now_.local));  // a camera's own clock may be a little ahead
  const auto found = cameras_.find(key);
  if (found == cameras_.end()) {
    std::deque<Micros>& times = unexpected_[key];
    if (times.size() == kMostUnexpected) times.pop_front();
    times.push_back(trigger_of(push));
    return host_.answer_push(push.source, Uptake::not_running);
  }
  found->second.line_up(trigger_of(push));
  found->second.asked = std::move(push);
  // One doubt holds up one push, so that the source does not fall behind.
  if (!found->second.doubted_us) found->second.asked_us = now_.plant;
  unanswered_.push_back(key);
}

void Triggers::answer_pushes() {
  for (const Key& key : std::exchange(unanswered_, {})) {
    if (const auto found = cameras_.find(key); found != cameras_.end() && found->second.asked)
      answer_push(key, found->second);
  }
}

void Triggers::answer_push(Key key, Camera& camera) {
  const bool is_unsure = stints_.is_unsure_of(camera.spec->id, {camera.device, true});
  if (is_unsure) camera.doubted_us = now_.plant;
  // An agent that has lost its grant meanwhile hears of no later stints. If it has not, an overdue turn comes at once.
  const bool lacks_turn = camera.doubted_us && stints_.has_several_hosts(camera.device) &&
                          now_.plant > std::max(camera.last.name_us, camera.first_turn_us) + kLateTurn;
  if (now_.plant < camera.asked_us + kLongestDoubt &&
      (is_unsure || (lacks_turn && now_.plant < *camera.doubted_us + kLateTurn)))
    return unanswered_.push_back(key);
  attachment::Push push = *std::exchange(camera.asked, std::nullopt);
  const attachment::Program source = push.source;
  const std::optional<Stints::Window> window = lacks_turn ? std::nullopt : window_for_push(camera);
  if (!window) return host_.answer_push(source, Uptake::not_running);
  count_in(camera, *window);
  const Micros taken_us = trigger_of(push);
  const Uptake uptake = camera.queue.push(*camera.spec, std::move(push), taken_us);
  keep(camera);
  host_.answer_push(source, uptake);
  answer(key, camera);
}

void Triggers::on_presence(const attachment::Presence& presence) {
  if (presence.program.role != Role::source) return;
  presence.processes > 0 ? void(attached_.insert(key_of(presence.program)))
                         : void(attached_.erase(key_of(presence.program)));
  // Another process must not get the answer.
  if (const auto camera = cameras_.find(key_of(presence.program)); camera != cameras_.end() && presence.processes == 0)
    camera->second.asked.reset();
}

void Triggers::sweep() {
  answer_pushes();
  if (now_.plant < swept_us_ + kSecond) return;
  swept_us_ = now_.plant;
  absl::erase_if(cameras_, [&](const auto& one) {
    return std::max(one.second.last.name_us, one.second.first_turn_us) < now_.plant - kPartsAreRemembered;
  });
  absl::erase_if(unexpected_, [&](const auto& one) { return one.second.back() < now_.plant - kPartsAreRemembered; });
}

void Triggers::clear() {
  for (auto& [key, camera] : cameras_) {
    if (camera.asked) host_.answer_push(camera.asked->source, Uptake::not_running);
  }
  cameras_.clear();
  unexpected_.clear();
  answered_.clear();
  swept_us_ = -kNever;
}

}  // namespace hollowmere::carrier

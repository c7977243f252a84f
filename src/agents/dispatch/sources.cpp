#include "dispatch/sources.h"

#include <algorithm>

#include "dispatch/camera_turns.h"

namespace hollowmere::carrier {

using protocol::Frame;

void Sources::start(const Start& start) {
  if (Flow* flow = table_.flows.start(start.grant, start.first_release_us)) schedule_turn(*flow);
}

// The ledger keeps a grant's room until its sources have confirmed its end. So a migration whose end is heard late
// need not drop a frame that has been taken.
void Sources::stop(Stop stop) {
  const Flow* flow = table_.flows.find(stop.grant);
  if (flow == nullptr) return;
  const auto takes_over = [&](const Flow* other) {
    return other->holding.generation == flow->holding.generation && other->holding.phase == Phase::active &&
           !other->removed();
  };
  if (stop.stop_us <= flow->released_us && stop.stop_us == flow->holding.stop_us &&
      std::ranges::any_of(table_.flows.all(), takes_over))
    stop.stop_us = std::min(flow->stop_us, flow->released_us + 1);
  table_.flows.stop(stop.grant, stop.stop_us);
}

void Sources::restart() {
  triggers_.clear();
  for (Flow* flow : table_.flows.all()) schedule_turn(*flow);
}

// A source gets its turn a period ahead. Its frame waits for the release, and may be as late as the first hop allows.
void Sources::schedule_turn(Flow& flow) {
  const Micros release_us = flow.upcoming_release(table_.now.plant);
  if (release_us == kNever) return;
  const Micros turn_us = Cycles(flow).after(release_us, -1);
  agenda_.add(turn_us, CallSource{flow.holding.id, release_us});
  if (flow.has_released) return;
  for (const protocol::PlaceIndex place : flow.sources) {
    const std::string& chain = flow.holding.spec->id;
    if (flow.places[place].node == nullptr || is_state_return(flow, place)) continue;
    if (flow.holding.spec->trigger) triggers_.expect(flow, place, turn_us);
    if (!stints_.window_of(chain, {flow.path[place], true}, release_us)) continue;
    host_.announce_turns({attachment::Role::source, flow.places[place].node->spec.id, chain},
                         on_host(turn_us, table_.now));
  }
}

void Sources::run(CallSource task) {
  Flow* flow = table_.flows.find(task.grant);
  if (flow != nullptr) prefetch_flow(*flow);
  if (flow == nullptr || flow->next_release_us != task.release_us) return;
  if (const Micros turn_us = first_turn(table_.flows, *flow); turn_us > table_.now.plant)
    return agenda_.add(turn_us, task);
  const auto window_at = [&](protocol::PlaceIndex place) {
    return stints_.window_of(flow->holding.spec->id, {flow->path[place], true}, task.release_us);
  };
  for (const protocol::PlaceIndex place : flow->sources) {
    if (stints_.is_unsure_of(flow->holding.spec->id, {flow->path[place], true}))
      return agenda_.add(table_.now.plant + Stints::kRetryAfter, task);
    if (const auto window = window_at(place); window && window->from_us > table_.now.plant)
      return agenda_.add(window->from_us, task);
  }
  const bool is_due = flow->upcoming_release(table_.now.plant) == task.release_us;
  if (is_due) flow->take_release();
  schedule_turn(*flow);
  for (const protocol::PlaceIndex place : flow->sources) {
    if (!is_due || !is_state_return(*flow, place)) continue;
    const Micros at_us = task.release_us + delay_of(*flow->holding.spec, flow->places[place].message);
    agenda_.add(at_us, ReturnStates{{.grant = task.grant, .hop = place, .release_us = task.release_us}, at_us});
  }
  for (const protocol::PlaceIndex place : flow->sources) {
    const Frame frame{.grant = task.grant, .hop = place, .release_us = task.release_us};
    if (!is_due || table_.flow_at_place(frame) == nullptr || is_state_return(*flow, place)) continue;
    if (!stints_.serve(flow->holding.spec->id, {flow->path[place], true}, {Cycles(*flow), task.release_us})) continue;
    if (flow->holding.spec->trigger) return open_turn(*flow, frame);
    std::optional<Message> news = overload_.shed_at_source(*flow, frame);
    if (overload_.is_not_worth_news(*flow, task.release_us)) continue;
    if (news) {
      agenda_.add(task.release_us, Arrive{std::move(*news), task.release_us});
      continue;
    }
    if (leaves_turn(table_.flows, *flow, task.release_us)) return calls_.borrow_frame(*flow, frame);
    const std::size_t wanted_at = place_of_program(*flow, place);
    calls_.call_source(*flow, {{frame}}, last_chance(*flow, frame, wanted_at, table_.slot_us()),
                       leeway_.of_use_until(*flow, frame, wanted_at), table_.now);
  }
}

void Sources::open_turn(Flow& flow, const Frame& frame) {
  if (leaves_turn(table_.flows, flow, frame.release_us)) {
    triggers_.borrow(flow, frame);
  } else {
    const Micros last_us = last_chance(flow, frame, place_of_program(flow, frame.hop), table_.slot_us());
    const Micros until_us = std::max(frame.release_us, last_us);
    triggers_.open(flow, frame, until_us, pace_kbps_of(flow, frame.hop, table_.slot_us()));
    agenda_.add(until_us, CloseTurn{frame});
  }
  pass_on_answers();
}

void Sources::run(CloseTurn task) {
  if (const Flow* flow = table_.flow_at_place(task.frame)) triggers_.close(*flow, task.frame);
  pass_on_answers();
}

void Sources::on_programs(attachment::Events& events) {
  for (const attachment::Presence& presence : events.presence) triggers_.on_presence(presence);
  for (attachment::Push& push : events.pushes) triggers_.on_push(std::move(push));
  pass_on_answers();
}

void Sources::pass_on_answers() {
  triggers_.answer_pushes();
  for (Message& message : triggers_.take_answered()) calls_.answer_for_source(std::move(message));
}

}  // namespace hollowmere::carrier

#include "ends/part_queue.h"

#include <algorithm>

#include "model/graph.h"

namespace hollowmere::carrier {
namespace {

using attachment::Uptake;

// With those that have only a tag left.
constexpr std::size_t kMostWaiting = 4'096;

// So many fit in a manifest behind its own part, whatever their tags.
constexpr std::size_t kMostLeftOver = 4;

// A source that fires at just its least gap reads its clock a little early or late each time.
Micros tolerance_of(const Trigger& trigger) { return std::min(trigger.min_gap_us / 16, 10 * kMillisecond); }

// As Manifest::recipe. None if the spec has no such recipe.
std::optional<std::uint16_t> number_of(const Spec& spec, const std::string& recipe) {
  if (recipe.empty()) return 0;
  const auto found = std::ranges::lower_bound(spec.recipes, recipe, {}, &Recipe::name);
  if (found == spec.recipes.end() || found->name != recipe) return std::nullopt;
  return static_cast<std::uint16_t>(found - spec.recipes.begin() + 1);
}

}  // namespace

void PartQueue::Waiting::drop(Fate fate) {
  part.fate = fate;
  frame = {};
}

Micros PartQueue::next_allowed_us(const Trigger& trigger) const {
  return paid_until_us_ - (trigger.burst - 1) * trigger.min_gap_us;
}

std::size_t PartQueue::frames() const { return std::ranges::count_if(waiting_, &Waiting::is_alive); }

Uptake PartQueue::push(const Spec& spec, attachment::Push push, Micros taken_us) {
  if (push.frame && std::cmp_greater(push.frame->size(), spec.bytes)) return Uptake::too_large;
  if (!number_of(spec, push.recipe)) return Uptake::no_such_recipe;
  if (waiting_.size() >= kMostWaiting) return Uptake::too_many;
  const Trigger& trigger = spec.trigger;
  // A change may have shortened the gap, or the burst.
  paid_until_us_ = std::min(paid_until_us_, taken_us + trigger.burst * trigger.min_gap_us + tolerance_of(trigger));
  const bool is_beyond_rate = taken_us + tolerance_of(trigger) < next_allowed_us(trigger);
  if (!is_beyond_rate) paid_until_us_ = std::max(paid_until_us_, taken_us) + trigger.min_gap_us;
  const bool has_room = !is_beyond_rate || std::cmp_less_equal(frames(), trigger.burst);
  Waiting& one = waiting_.emplace_back(
      Waiting{{.taken_us = taken_us, .is_beyond_rate = is_beyond_rate, .tag = std::move(push.part_tag)},
              push.frame.value_or(attachment::Buffer()),
              std::move(push.recipe)});
  if (!push.frame || !has_room) one.drop(push.frame ? Fate::jitter : Fate::failed);
  return is_beyond_rate ? Uptake::beyond_rate : Uptake::taken;
}

// Frames within the rate come from `next_allowed_us` on, no faster than instances. So none of them waits too long if
// the first gets the instance after this one in time.
bool PartQueue::may_take(const Spec& spec, const Waiting& first, Micros instance_us) const {
  const Micros waited_us = instance_us - first.part.taken_us;
  const Micros most_us = instance_wait_us(spec, spec.deadline_us);
  if (!first.part.is_beyond_rate && waited_us < most_us + tolerance_of(spec.trigger)) return true;
  const auto has_a_right = [&](const Waiting& one) {
    return &one != &first && one.is_alive() && !one.part.is_beyond_rate && instance_us - one.part.taken_us < most_us;
  };
  return waited_us < spec.deadline_us && instance_us + spec.period_us < next_allowed_us(spec.trigger) + most_us &&
         std::ranges::none_of(waiting_, has_a_right);
}

bool PartQueue::is_ready_for(const Spec& spec, Micros instance_us, bool follows_a_break) {
  for (Waiting& one : waiting_) {
    if (!one.is_alive()) continue;
    if (std::cmp_greater(one.frame.size(), spec.bytes)) {
      one.drop(Fate::too_large);
    } else if (!number_of(spec, one.recipe)) {
      one.drop(Fate::failed);
    } else if (one.part.taken_us > instance_us || may_take(spec, one, instance_us)) {
      return true;
    } else {
      one.drop(follows_a_break ? Fate::no_grant : Fate::jitter);
    }
  }
  return false;
}

Message PartQueue::take(const Spec& spec, Micros instance_us, bool may_send, bool is_last) {
  Message message{{.taken_us = instance_us, .content = Content::no_frame}};
  Label& label = message.label;
  manifest_.recipe = 0;
  // A sink that asks for its words at a set time gets all of a message's at that of its frame, or of its instance.
  const auto would_be_early = [&](const Waiting& one) {
    return one.part.taken_us > instance_us + label.exposure_us.value_or(0) &&
           std::ranges::any_of(sinks_of(spec), &Sink::deliver_at_us);
  };
  while (!waiting_.empty() && label.content == Content::no_frame && !would_be_early(waiting_.front())) {
    Waiting& first = waiting_.front();
    if (first.is_alive()) {
      if (!may_send || first.part.taken_us > instance_us) break;
      message.payload = std::move(first.frame);
      label.content = Content::frame;
      label.exposure_us = static_cast<std::int32_t>(first.part.taken_us - instance_us);
      manifest_.recipe = number_of(spec, first.recipe).value();
    }
    // A program's fault counts against the instance, unless a frame that goes has that.
    if (first.part.fate >= Fate::absent) label.frame.fate = first.part.fate;
    name_first(instance_us);
  }
  const bool ends = is_last && waiting_.size() <= kMostLeftOver && std::ranges::none_of(waiting_, would_be_early);
  while (ends && !waiting_.empty()) {
    if (waiting_.front().is_alive()) waiting_.front().drop(Fate::no_grant);
    name_first(instance_us);
  }
  manifest_.ends_us = ends ? instance_us + spec.period_us : 0;
  message.manifest = manifest_.encode(instance_us);
  return message;
}

void PartQueue::name_first(Micros instance_us) {
  waiting_.front().part.instance_us = instance_us;
  manifest_.add(std::move(waiting_.front().part));
  waiting_.pop_front();
}

void PartQueue::begin(const Count& count) {
  manifest_ = {.series = count.series, .follows_us = count.follows_us, .count = count.parts};
  waiting_.clear();
}

PartQueue::Count PartQueue::count() const {
  return {manifest_.series, manifest_.follows_us, manifest_.count + waiting_.size()};
}

}  // namespace hollowmere::carrier

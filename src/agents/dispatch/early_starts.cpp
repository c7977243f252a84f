#include "dispatch/early_starts.h"

#include <algorithm>
#include <utility>

#include "dispatch/exits.h"

namespace hollowmere::carrier {
namespace {

using protocol::Frame;

// Work outside its booking ends within this time, which is thus the longest that a new grant waits for its room.
// A change switches no sooner after its grants are ready, so it loses no frame to such work.
constexpr Micros kLongestStay = micros(timers::kTimeToHear);
// Bounds the work of one look at a node with many programs.
constexpr std::size_t kMostKindsTried = 8;

bool is_same(const Frame& one, const Frame& other) {
  return one.grant == other.grant && one.hop == other.hop && one.release_us == other.release_us;
}

Micros start_of(const Depart& task) { return task.pieces.front().at_us; }

// A grant on trial has to show that its booked times work. Copies of one frame share slots, turns and pacers, and a
// sink weighs one against another, all of which rests on their booked times.
bool runs_by_itself(const protocol::HoldingView& holding) {
  return holding.phase == Phase::active && !holding.is_candidate && holding.checklist.untested == 0 &&
         !holding.spec->standby && holding.spec->protection == Protection::none;
}

// Such a camera has sent its frame by the time that its host has it.
bool is_hosted_cameras(const Flow::Leg& leg) { return is_stretch(leg) && leg.inputs == 0; }

bool shares_its_pacer(const Flow& flow, std::uint32_t hop) {
  const auto paces = [&](std::uint32_t one) { return flow.legs[one].is_paced && !is_hosted_cameras(flow.legs[one]); };
  return paces(hop) && std::ranges::any_of(flow.hops_here, [&](std::uint32_t other) {
           return other != hop && paces(other) && pacer_of(flow, other) == pacer_of(flow, hop);
         });
}

// Moves the frame out, and leaves its ticket.
Depart leave_ticket(Depart& task) {
  Depart ticket{.message = {task.message.label}, .held = task.held, .pieces = task.pieces, .start = Depart::ticket};
  return std::exchange(task, std::move(ticket));
}

}  // namespace

void EarlyStarts::follow_flows() {
  if (std::exchange(version_, table_.flows.version()) == table_.flows.version()) return;
  absl::flat_hash_map<ChainKey, std::size_t> grants;
  for (const Flow* flow : table_.flows.all()) ++grants[flow->grant().chain];
  free_hops_.clear();
  for (const Flow* flow : table_.flows.all()) {
    if (grants[flow->grant().chain] > 1 || flow->removed() || !runs_by_itself(flow->holding)) continue;
    for (const std::uint32_t hop : flow->hops_here) {
      if (!shares_its_pacer(*flow, hop)) free_hops_.emplace(flow->holding.id, hop);
    }
  }
  absl::erase_if(segments_,
                 [&](const auto& one) { return one.second.waiting.empty() && !free_hops_.contains(one.first); });
}

bool EarlyStarts::may_advance(const Flow& flow, const Depart& task) {
  const Frame& frame = task.held.frame;
  const Flow::Leg& leg = flow.legs[frame.hop];
  // On a link, a message may have begun and still end sooner.
  const Micros last_us = leg.is_link ? task.pieces.back().at_us : start_of(task);
  follow_flows();
  return last_us > std::max(now_.plant, frame.release_us) && leg.node->skew_us == 0 &&
         free_hops_.contains({frame.grant, frame.hop});
}

void EarlyStarts::advance(const Flow& flow, Depart& task) {
  const Flow::Leg& leg = flow.legs[task.held.frame.hop];
  if (leg.is_paced) return advance_on_segment(flow, task);
  leg.is_link ? advance_on_link(flow, task) : queue_for_lane(flow, task);
}

void EarlyStarts::advance_on_link(const Flow& flow, Depart& task) {
  const Frame& frame = task.held.frame;
  const Micros slot_us = table_.slot_us();
  const auto passage =
      room_.take_link(flow, frame, std::min(task.held.due_us - 1, now_.plant + kLongestStay) / slot_us);
  if (!passage) return;
  task.start = Depart::early;
  task.held.due_us = passage->done * slot_us;
  task.pieces = pieces_in(flow, frame.hop, passage->runs, 0, task.message.payload.size(),
                          [&](std::int64_t slot) { return (passage->first + slot) * slot_us; });
  stays_.push_back({now_.plant, task.held.due_us, flow.grant().hops[frame.hop].resource});
}

// A message must not share the pacer with the one before, which would make that later. The Sender keeps to the pace
// whenever it is given a message. Within this process, and before a hosted sink, only the time of the start does.
void EarlyStarts::advance_on_segment(const Flow& flow, Depart& task) {
  const Frame frame = task.held.frame;
  const Flow::Leg& leg = flow.legs[frame.hop];
  const Micros booked_us = start_of(task);
  Micros start_us = now_.plant;
  Micros rested_us = now_.plant;  // at the latest
  if (!is_hosted_cameras(leg)) {
    Segment& segment = segments_[{frame.grant, frame.hop}];
    if (segment.through_us >= frame.release_us) return;
    if (segment.through_us < Cycles(flow).after(frame.release_us, -1))
      return segment.waiting.push_back(leave_ticket(task));
    const Micros window_us = leg.port->twin == nullptr ? pace_of(leg, table_).window_us : 0;
    start_us = std::max(start_us, segment.rested_us - window_us);
    rested_us = std::max(rested_us, segment.rested_us + window_us);
    const Micros until_us = rested_us + leg.runs.front().count * table_.slot_us();
    if (start_us >= booked_us || until_us > now_.plant + kLongestStay) return;
    stays_.push_back({now_.plant, until_us, flow.grant().hops[frame.hop].resource, flow.grant().chain});
  }
  task.start = Depart::early;
  task.early_us = std::max<Micros>(0, booked_us - rested_us);
  task.held.due_us -= task.early_us;
  task.pieces.front().at_us = start_us;
}

std::optional<Depart> EarlyStarts::pass(const Flow& flow, const Frame& frame, Segment& segment) {
  segment.through_us = std::max(segment.through_us, frame.release_us);
  Frame next = frame;
  next.release_us = Cycles(flow).after(frame.release_us, 1);
  return redeem(next);
}

std::optional<Depart> EarlyStarts::note_sent(const Flow& flow, const Frame& frame) {
  const Flow::Leg& leg = flow.legs[frame.hop];
  if (!leg.is_paced || !free_hops_.contains({frame.grant, frame.hop})) return std::nullopt;
  Segment& segment = segments_[{frame.grant, frame.hop}];
  const SegmentPace pace = pace_of(leg, table_);
  const std::int64_t unpaid = leg.port->twin == nullptr ? pace.full_packet : leg.work;
  segment.rested_us = now_.plant + ceil_div(pace.nanos_for(unpaid), std::int64_t{1'000});
  return pass(flow, frame, segment);
}

std::optional<Depart> EarlyStarts::note_news(const Flow& flow, const Frame& frame) {
  // A fallback may still get a kept copy of the frame.
  if (!flow.is_fallback) give_back(flow, frame);
  // News may overtake frames, and then says nothing about those.
  const auto found = segments_.find({frame.grant, frame.hop});
  if (found == segments_.end() || found->second.through_us != Cycles(flow).after(frame.release_us, -1))
    return std::nullopt;
  return pass(flow, frame, found->second);
}

void EarlyStarts::queue_for_lane(const Flow& flow, Depart& task) {
  const std::uint32_t hop = task.held.frame.hop;
  const Flow::Leg& leg = flow.legs[hop];
  // A skip calls no program.
  if (task.message.is_nothing() && leg.inputs <= 1) {
    task.start = Depart::early;
    task.early_us = start_of(task) - now_.plant;
    task.pieces.front().at_us = now_.plant;
    return;
  }
  if (calls_.is_on_probation(flow, hop)) return;
  const Stage& stage = stage_of_hop(flow, hop);
  Job job{leave_ticket(task), stage.program, batch_slots_on(stage, leg.node->spec, table_.slot_us())};
  if (const std::optional<Micros> excess_us = calls_.conduct().excess_of(job_on(flow, hop))) {
    job.lengths.resize(1);
    job.excess_us = *excess_us;
  }
  Queue& queue = queues_[flow.path[hop + 1]];
  const auto place =
      std::ranges::upper_bound(queue.jobs, start_of(task), {}, [](const Job& one) { return start_of(one.task); });
  queue.jobs.insert(place, std::move(job));
  queue.look_us = now_.plant;
}

std::optional<Depart> EarlyStarts::redeem(const Frame& frame) {
  const auto take_from = [&](auto& all, auto task_of) -> std::optional<Depart> {
    const auto found = std::ranges::find_if(all, [&](auto& one) { return is_same(task_of(one).held.frame, frame); });
    if (found == all.end()) return std::nullopt;
    Depart task = std::move(task_of(*found));
    all.erase(found);
    return task;
  };
  if (const auto segment = segments_.find({frame.grant, frame.hop}); segment != segments_.end())
    return take_from(segment->second.waiting, std::identity());
  for (auto& [node, queue] : queues_) {
    if (auto task = take_from(queue.jobs, [](Job& job) -> Depart& { return job.task; })) return task;
  }
  return std::nullopt;
}

bool EarlyStarts::is_room_still_taken(const Flow& flow, const Depart& task) const {
  if (start_of(task) >= flow.installed_us + kLongestStay) return false;
  const std::uint32_t hop = task.held.frame.hop;
  for (const Stay& stay : stays_) {
    if (stay.decided_us > flow.installed_us) break;
    const bool is_here =
        flow.legs[hop].is_paced ? stay.pacing == flow.grant().chain : stay.resource == flow.grant().hops[hop].resource;
    if (is_here && stay.until_us > start_of(task)) return true;
  }
  return false;
}

bool EarlyStarts::would_only_harm(const Flow& flow, const Depart& task) {
  const Frame& frame = task.held.frame;
  const Micros excess_us = calls_.conduct().steady_excess_of(job_on(flow, frame.hop));
  if (excess_us == 0) return false;
  follow_flows();
  if (!free_hops_.contains({frame.grant, frame.hop})) return false;
  const Flow::Leg& leg = flow.legs[frame.hop];
  const Micros takes_us = (leg.seat != nullptr ? leg.seat->lengths.front() : leg.work) * table_.slot_us() + excess_us;
  if (now_.plant + takes_us <= task.until_us) return false;
  const NodeIndex node = flow.path[frame.hop + 1];
  // If the node is slow on every chain's frames, a hold helps nobody, and would only delay their recovery.
  const auto is_slow = [&](const auto& user) {
    return calls_.conduct().has_just_overrun(job_on(*user.first, user.second));
  };
  if (std::ranges::all_of(room_.users_of(node_resource(node)), is_slow)) return false;
  const attachment::Program program = stage_on(flow, frame.hop);
  const FreeRoom::Batch alone{{&frame, 1}, program.name, calls_.processes_of(program), now_.plant + takes_us};
  return calls_.waits_for_a_lane(node) || room_.blocked_until(node, alone, calls_.at_work_on(node, now_));
}

void EarlyStarts::give_back(const Flow& flow, const Frame& frame) {
  room_.give_back(flow, frame);
  if (!flow.legs[frame.hop].is_link) look_again();
}

void EarlyStarts::look_again() {
  for (auto& [node, queue] : queues_) queue.look_us = queue.jobs.empty() ? kNever : now_.plant;
}

Micros EarlyStarts::next_look() const {
  Micros at_us = kNever;
  for (const auto& [node, queue] : queues_) at_us = std::min(at_us, queue.look_us);
  return at_us;
}

std::vector<Depart> EarlyStarts::take_batch(const dataplane::Joins<Message>& joins) {
  for (auto& [node, queue] : queues_) {
    if (queue.look_us > now_.plant) continue;
    queue.look_us = kNever;
    if (std::vector<Depart> batch = take_batch(node, queue, joins); !batch.empty()) return batch;
  }
  return {};
}

std::vector<Depart> EarlyStarts::take_batch(NodeIndex node, Queue& queue, const dataplane::Joins<Message>& joins) {
  const dataplane::SimulatedNode* here = table_.fabric.node(node);
  if (queue.jobs.empty() || here == nullptr || calls_.waits_for_a_lane(node)) return {};
  const std::vector<Work> at_work = calls_.at_work_on(node, now_);
  if (std::ssize(at_work) >= here->spec.lanes) return {};

  follow_flows();
  std::vector<Job*> left;
  for (Job& job : queue.jobs) {
    const Frame& frame = job.task.held.frame;
    const Flow* flow = table_.flow_at_hop(frame);
    if (flow == nullptr || !free_hops_.contains({frame.grant, frame.hop})) continue;
    // A join that can do without an input has until its booked time to get it.
    const std::size_t inputs = flow->legs[frame.hop].inputs;
    if (inputs <= 1 || joins.count(frame, [](const Message&) { return true; }) == inputs) left.push_back(&job);
  }
  for (std::size_t tried = 0; tried < kMostKindsTried && !left.empty(); ++tried) {
    const Job* head = left.front();
    const auto others = std::ranges::stable_partition(left, [&](const Job* one) {
      return one->program == head->program && one->lengths == head->lengths && one->excess_us == head->excess_us;
    });
    const std::size_t count = most_that_fit(node, queue, {left.begin(), others.begin()}, at_work);
    if (count == 0) {
      left.erase(left.begin(), others.begin());
      continue;
    }
    const Micros until_us = now_.plant + head->lengths[count - 1] * table_.slot_us();
    stays_.push_back({now_.plant, until_us + head->excess_us, node_resource(node)});
    std::vector<Depart> batch;
    for (Job* job : std::span(left).first(count)) {
      Depart& task = batch.emplace_back(std::move(job->task));
      task.start = Depart::early;
      task.early_us = start_of(task) - now_.plant;
      task.pieces.front().at_us = now_.plant;
      task.batch = {count, until_us};
      job->lengths.clear();
    }
    std::erase_if(queue.jobs, [](const Job& job) { return job.lengths.empty(); });
    queue.look_us = now_.plant;
    return batch;
  }
  return {};
}

std::size_t EarlyStarts::most_that_fit(NodeIndex node, Queue& queue, std::span<Job* const> jobs,
                                       std::span<const Work> at_work) {
  const Job& head = *jobs.front();
  const std::size_t processes =
      calls_.processes_of({attachment::Role::stage, table_.fabric.node(node)->spec.id, head.program});
  std::vector<Frame> frames;
  Micros due_us = now_.plant + kLongestStay;
  for (const Job* job : jobs.first(std::min(jobs.size(), head.lengths.size()))) {
    due_us = std::min(due_us, job->task.held.due_us);
    if (now_.plant + head.lengths[frames.size()] * table_.slot_us() + head.excess_us > due_us) break;
    frames.push_back(job->task.held.frame);
  }
  for (; !frames.empty(); frames.pop_back()) {
    const Micros until_us = now_.plant + head.lengths[frames.size() - 1] * table_.slot_us() + head.excess_us;
    const std::optional<Micros> blocked_us =
        room_.blocked_until(node, {frames, head.program, processes, until_us}, at_work);
    if (!blocked_us) break;
    queue.look_us = std::min(queue.look_us, *blocked_us);
  }
  return frames.size();
}

void EarlyStarts::forget(GrantId grant) {
  for (auto& [node, queue] : queues_)
    std::erase_if(queue.jobs, [grant](const Job& job) { return job.task.held.frame.grant == grant; });
  absl::erase_if(segments_, [grant](const auto& one) { return one.first.first == grant; });
}

void EarlyStarts::sweep() {
  room_.sweep();
  while (!stays_.empty() && stays_.front().until_us < now_.plant) stays_.pop_front();
}

void EarlyStarts::clear() {
  room_.clear();
  queues_.clear();
  segments_.clear();
  stays_.clear();
}

}  // namespace hollowmere::carrier

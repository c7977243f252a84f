#include "dispatch/lane_starts.h"

#include <algorithm>
#include <utility>

namespace hollowmere::carrier {
namespace {

using protocol::Frame;

// Bounds the work of one look at a node with many programs.
constexpr std::size_t kMostKindsTried = 8;
constexpr std::size_t kMostJobsTried = 128;
// Of a frame that is soon copied for its stage. The processor fetches the rest by itself.
constexpr std::size_t kMostPrefetched = 1'024;
// Every timer fires a little late, also where the plant declares no jitter. That alone must cost no claim.
constexpr Micros kTimersLateness = micros(timers::kTickSlack) / 2;

// A skip calls no program.
bool needs_no_lane(const Flow& flow, const Depart& task) {
  return task.message.is_nothing() && flow.legs[task.held.frame.hop].inputs <= 1;
}

void start_at(Micros now_us, Depart& task, Depart::Start start) {
  task.start = start;
  task.early_us = task.start_us() - now_us;
  task.pieces.front().at_us = now_us;
}

}  // namespace

std::vector<Depart> LaneStarts::Queue::take(Micros from_us, Micros to_us, absl::FunctionRef<bool(Job&)> test) {
  std::vector<Depart> tasks;
  for (auto one = jobs.lower_bound(from_us); one != jobs.end() && one->first <= to_us;) {
    const bool is_taken = test(one->second);
    if (is_taken) tasks.push_back(std::move(one->second.task));
    one = is_taken ? jobs.erase(one) : std::next(one);
  }
  return tasks;
}

void LaneStarts::add(const Flow& flow, Depart task, Standing standing) {
  const std::uint32_t hop = task.held.frame.hop;
  const Stage& stage = stage_of_hop(flow, hop);
  prefetch(task.message.payload.data(), std::min(task.message.payload.size(), kMostPrefetched));
  Job job{std::move(task), stage.program, batch_slots_on(stage, flow.legs[hop].node->spec, table_.slot_us())};
  if (const std::optional<Micros> excess_us = calls_.conduct().excess_of(job_on(flow, hop))) {
    job.lengths.resize(1);
    job.excess_us = *excess_us;
  }
  const Jitter& profile = table_.fabric.jitter(flow.legs[hop].node->spec.jitter);
  job.allowance_us = std::max(simulator::draw_jitter(profile, kMaxMiss), micros(timers::kTickSlack));
  Queue& queue = queues_[flow.path[hop + 1]];
  queue.look_us = now_.plant;
  job.standing = standing;
  if (standing != Standing::ahead) watch(queue, job);
  queue.jobs.emplace(job.task.start_us(), std::move(job));
}

void LaneStarts::advance(const Flow& flow, Depart& task) {
  if (needs_no_lane(flow, task)) {
    if (leeway_.may_go_early(flow, task.held.frame)) start_at(now_.plant, task, Depart::early);
  } else if (!calls_.is_on_probation(flow, task.held.frame.hop)) {
    add(flow, task.leave_ticket(), Standing::ahead);
  }
}

std::optional<Depart> LaneStarts::add_late(const Flow& flow, Depart task) {
  const bool is_skip = needs_no_lane(flow, task);
  if (is_skip || calls_.is_on_probation(flow, task.held.frame.hop)) {
    start_at(now_.plant, task, is_skip ? Depart::late : Depart::given_up);
    return task;
  }
  add(flow, std::move(task), Standing::late);
  return std::nullopt;
}

bool LaneStarts::forfeits(const Flow& flow, const Depart& task) {
  Conduct& conduct = calls_.conduct();
  const std::uint32_t hop = task.held.frame.hop;
  const auto needs_shelter = [&](const auto& user) {
    return user.first->grant().chain != flow.grant().chain &&
           conduct.needs_shelter(job_on(*user.first, user.second), Cycles(*user.first).length_us(), now_.plant);
  };
  return conduct.keeps_overrunning(job_on(flow, hop), task.until_us - task.held.due_us) &&
         std::ranges::any_of(room_.users_of(node_resource(flow.path[hop + 1])), needs_shelter) &&
         !conduct.gets_a_try(job_on(flow, hop), Cycles(flow).length_us(), now_.plant);
}

void LaneStarts::lose_claim(const Flow& flow, Job& job, Fate cause) {
  const Frame& frame = job.task.held.frame;
  job.standing = Standing::late;
  job.is_crowded_out = cause == Fate::overran;
  // If it gets a call after all, its program is not at fault.
  job.task.message.note_lapse(frame.hop + 1, job.is_crowded_out ? Fate::jitter : cause, job.task.until_us, now_.plant);
  room_.give_back(flow, frame);
}

std::optional<Depart> LaneStarts::redeem(const Flow* flow, const Depart& ticket) {
  const Frame& frame = ticket.held.frame;
  for (auto& [node, queue] : queues_) {
    const auto [first, end] = queue.jobs.equal_range(ticket.start_us());
    const auto entry = std::find_if(first, end, [&](const auto& one) { return one.second.task.is_of(frame); });
    if (entry == end || entry->second.standing != Standing::ahead) continue;
    Job* job = &entry->second;
    queue.look_us = now_.plant;
    job->standing = Standing::due;
    watch(queue, *job);
    if (flow != nullptr && forfeits(*flow, job->task)) {
      lose_claim(*flow, *job, Fate::overran);
      watch(queue, *job);
      break;
    }
    // It must not be parted from a batch mate that stands back for its sibling.
    if (!leeway_.has_shared_join(node) || now_.plant > stands_until(*job)) break;
    Depart task = std::move(job->task);
    queue.jobs.erase(entry);
    return task;
  }
  return std::nullopt;
}

bool LaneStarts::has(NodeIndex node, const Depart& ticket) const {
  const auto queue = queues_.find(node);
  if (queue == queues_.end()) return false;
  const auto [first, end] = queue->second.jobs.equal_range(ticket.start_us());
  return std::any_of(first, end, [&](const auto& one) { return one.second.task.is_of(ticket.held.frame); });
}

// A frame that is due keeps its claim while its booking leaves it time to spare. It then starts in the slots of those
// after it, so that time counts only as far as they all allow for their node's delays.
Micros LaneStarts::stands_until(const Job& job) const {
  const Depart& task = job.task;
  const Micros own_us = job.lengths.front() * table_.slot_us();
  if (job.standing == Standing::late) return task.of_use_us - own_us;
  return task.start_us() + std::clamp<Micros>(task.until_us - task.held.due_us, 0, job.allowance_us) +
         std::min(kTimersLateness, own_us / 2);
}

void LaneStarts::watch(Queue& queue, const Job& job) const {
  queue.reach_us = std::max(queue.reach_us, job.task.start_us());
  queue.lapse_us = std::min(queue.lapse_us, stands_until(job) + 1);
}

std::size_t LaneStarts::processes_of(NodeIndex node, const Job& job) const {
  return calls_.processes_of({attachment::Role::stage, table_.fabric.node(node)->spec.id, job.program});
}

void LaneStarts::look_again() {
  for (auto& [node, queue] : queues_) queue.look_us = queue.jobs.empty() ? kNever : now_.plant;
}

Micros LaneStarts::next_look() const {
  Micros at_us = kNever;
  for (const auto& [node, queue] : queues_) at_us = std::min(at_us, queue.look_us);
  return at_us;
}

std::vector<Depart> LaneStarts::take_batch(const dataplane::Joins<Message>& joins) {
  for (auto& [node, queue] : queues_) {
    if (queue.look_us > now_.plant) continue;
    std::vector<Depart> batch = now_.plant >= queue.lapse_us ? take_lost(queue) : std::vector<Depart>();
    queue.look_us = queue.jobs.empty() ? kNever : queue.lapse_us;
    if (batch.empty() && !queue.jobs.empty() && table_.fabric.node(node) != nullptr && !calls_.waits_for_a_lane(node)) {
      const std::vector<Work> at_work = calls_.at_work_on(node, now_);
      batch = take_due(node, queue, at_work);
      if (batch.empty()) batch = take_into_free_room(node, queue, at_work, joins);
    }
    if (batch.empty()) continue;
    queue.look_us = now_.plant;
    return batch;
  }
  return {};
}

std::vector<Depart> LaneStarts::take_lost(Queue& queue) {
  queue.lapse_us = kNever;
  return queue.take(-kNever, queue.reach_us, [&](Job& job) {
    if (job.standing == Standing::ahead) return false;
    const Flow* flow = table_.flow_at_hop(job.task.held.frame);
    if (flow == nullptr) return true;
    if (job.standing == Standing::due && now_.plant > stands_until(job)) {
      if (job.is_crowded_out) calls_.conduct().note_harm(flow->path[job.task.held.frame.hop + 1]);
      lose_claim(*flow, job, job.is_crowded_out ? Fate::overran : Fate::host_lag);
    }
    if (now_.plant <= stands_until(job)) {
      watch(queue, job);
      return false;
    }
    start_at(now_.plant, job.task, job.is_crowded_out ? Depart::withheld : Depart::given_up);
    return true;
  });
}

// Frames wait here rather than at their program, since later ones can then still join them. A call that overruns has
// its process, but does not count against the lanes: nobody knows when it will end. Once its turn is over nobody waits
// for it any more, and the program is left to show whether it has a process.
std::vector<Depart> LaneStarts::take_due(NodeIndex node, Queue& queue, std::span<const Work> at_work) {
  std::int32_t lanes_taken = 0;
  Micros frees_us = kNever;
  for (const Work& work : at_work) {
    if (work.until_us <= now_.plant) continue;
    ++lanes_taken;
    frees_us = std::min(frees_us, work.until_us);
  }
  const auto lacks_a_process = [&](const Job& job) {
    const auto overruns = [&](const Work& one) {
      return one.program == job.program && one.until_us <= now_.plant && !one.is_overdue;
    };
    return std::ranges::any_of(at_work, overruns) &&
           std::cmp_greater_equal(std::ranges::count(at_work, job.program, &Work::program), processes_of(node, job));
  };
  const Job* first = nullptr;
  for (auto& [booked_us, job] : queue.jobs) {
    if (booked_us > queue.reach_us) break;
    if (job.standing != Standing::due) continue;
    const bool must_wait = lacks_a_process(job);
    job.is_crowded_out |= must_wait;
    queue.look_us = std::min(queue.look_us, frees_us);
    if (must_wait || lanes_taken >= table_.fabric.node(node)->spec.lanes) continue;
    first = &job;
    break;
  }
  if (first == nullptr) return {};
  const Micros start_us = first->task.start_us();
  const std::string program = first->program;
  return queue.take(start_us, start_us,
                    [&](const Job& job) { return job.standing == Standing::due && job.program == program; });
}

std::vector<Depart> LaneStarts::take_into_free_room(NodeIndex node, Queue& queue, std::span<const Work> at_work,
                                                    const dataplane::Joins<Message>& joins) {
  if (std::ssize(at_work) >= table_.fabric.node(node)->spec.lanes) return {};
  // The first frames mostly make a batch that fits, and hundreds may wait behind them.
  std::vector<Job*> left;
  for (auto& [booked_us, job] : queue.jobs) {
    if (left.size() == kMostJobsTried) break;
    if (!left.empty() && left.size() == left.front()->lengths.size() && left.front()->excess_us == 0 &&
        std::ranges::all_of(left, [&](const Job* one) { return one->is_like(*left.front()); })) {
      if (const std::size_t count = most_that_fit(node, queue, left, at_work))
        return start_together(queue, std::span(left).first(count));
    }
    const Frame& frame = job.task.held.frame;
    const Flow* flow = table_.flow_at_hop(frame);
    if (flow == nullptr || (job.standing != Standing::late && !leeway_.may_go_early(*flow, frame))) continue;
    // A join that can do without an input has until its booked time to get it.
    const std::size_t inputs = flow->legs[frame.hop].inputs;
    if (job.standing == Standing::late || inputs <= 1 ||
        joins.count(frame, [](const Message&) { return true; }) == inputs)
      left.push_back(&job);
  }
  // A job that is known to be slow would use up the lead that carries the others through a stall.
  std::ranges::stable_partition(left, [](const Job* job) { return job->excess_us == 0; });
  for (std::size_t tried = 0; tried < kMostKindsTried && !left.empty(); ++tried) {
    const Job* head = left.front();
    const auto others = std::ranges::stable_partition(left, [&](const Job* one) { return one->is_like(*head); });
    const std::size_t count = most_that_fit(node, queue, {left.begin(), others.begin()}, at_work);
    if (count == 0) {
      // Frames that are ahead bring their own room, so they may fit without the late ones before them.
      const auto is_late = [](const Job* job) { return job->standing == Standing::late; };
      left.erase(left.begin(),
                 is_late(head) ? std::find_if_not(left.begin(), others.begin(), is_late) : others.begin());
      continue;
    }
    return start_together(queue, std::span(left).first(count));
  }
  return {};
}

std::vector<Depart> LaneStarts::start_together(Queue& queue, std::span<Job* const> jobs) {
  const Job& head = *jobs.front();
  const Micros until_us = now_.plant + head.lengths[jobs.size() - 1] * table_.slot_us();
  const Frame& frame = head.task.held.frame;
  leeway_.note_stay(*table_.flow_at_hop(frame), frame, until_us + head.excess_us);
  const Micros first_us = head.task.start_us();
  const Micros last_us = jobs.back()->task.start_us();
  for (Job* job : jobs) {
    start_at(now_.plant, job->task, job->standing == Standing::late ? Depart::late : Depart::early);
    job->task.batch = {jobs.size(), until_us};
    job->standing = Standing::taken;
  }
  return queue.take(first_us, last_us, [](const Job& job) { return job.standing == Standing::taken; });
}

std::size_t LaneStarts::most_that_fit(NodeIndex node, Queue& queue, std::span<Job* const> jobs,
                                      std::span<const Work> at_work) {
  const Job& head = *jobs.front();
  const auto end_with = [&](std::size_t count) {
    return now_.plant + head.lengths[count - 1] * table_.slot_us() + head.excess_us;
  };
  std::vector<Frame> frames;
  Micros due_us = now_.plant + Leeway::kLongestStay;
  for (const Job* job : jobs.first(std::min(jobs.size(), head.lengths.size()))) {
    // A slow job is called even if that can bring no result, since only a call shows when it is sound again.
    due_us = std::min(due_us,
                      job->standing == Standing::late ? job->task.of_use_us + head.excess_us : job->task.held.due_us);
    if (end_with(frames.size() + 1) > due_us) break;
    frames.push_back(job->task.held.frame);
  }
  const std::size_t processes = processes_of(node, head);
  for (; !frames.empty(); frames.pop_back()) {
    const std::optional<Micros> blocked_us =
        room_.blocked_until(node, {frames, head.program, processes, end_with(frames.size())}, at_work);
    if (!blocked_us) break;
    queue.look_us = std::min(queue.look_us, *blocked_us);
  }
  return frames.size();
}

void LaneStarts::forget(GrantId grant) {
  for (auto& [node, queue] : queues_)
    std::erase_if(queue.jobs, [grant](const auto& one) { return one.second.task.held.frame.grant == grant; });
}

}  // namespace hollowmere::carrier

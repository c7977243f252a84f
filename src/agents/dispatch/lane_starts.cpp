#include "dispatch/lane_starts.h"

#include <algorithm>
#include <utility>

namespace hollowmere::carrier {
namespace {

using protocol::Frame;

// Bounds the work of one look at a node with many programs.
constexpr std::size_t kMostKindsTried = 8;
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

std::vector<Depart> LaneStarts::Queue::take(absl::FunctionRef<bool(Job&)> test) {
  std::vector<Depart> tasks;
  for (Job& job : jobs) {
    if (!test(job)) continue;
    tasks.push_back(std::move(job.task));
    job.standing = Standing::taken;
  }
  if (!tasks.empty()) std::erase_if(jobs, [](const Job& job) { return job.standing == Standing::taken; });
  return tasks;
}

LaneStarts::Job& LaneStarts::add(const Flow& flow, Depart task) {
  const std::uint32_t hop = task.held.frame.hop;
  const Stage& stage = stage_of_hop(flow, hop);
  Job job{std::move(task), stage.program, batch_slots_on(stage, flow.legs[hop].node->spec, table_.slot_us())};
  if (const std::optional<Micros> excess_us = calls_.conduct().excess_of(job_on(flow, hop))) {
    job.lengths.resize(1);
    job.excess_us = *excess_us;
  }
  Queue& queue = queues_[flow.path[hop + 1]];
  queue.look_us = now_.plant;
  const auto start_of = [](const Job& one) { return one.task.start_us(); };
  return *queue.jobs.insert(std::ranges::upper_bound(queue.jobs, start_of(job), {}, start_of), std::move(job));
}

bool LaneStarts::is_suspect(const Flow& flow, const Depart& task) {
  return !needs_no_lane(flow, task) && calls_.conduct().excess_of(job_on(flow, task.held.frame.hop));
}

void LaneStarts::advance(const Flow& flow, Depart& task) {
  if (needs_no_lane(flow, task)) return start_at(now_.plant, task, Depart::early);
  if (!calls_.is_on_probation(flow, task.held.frame.hop)) add(flow, task.leave_ticket());
}

std::optional<Depart> LaneStarts::add_late(const Flow& flow, Depart task) {
  const bool is_skip = needs_no_lane(flow, task);
  if (is_skip || calls_.is_on_probation(flow, task.held.frame.hop)) {
    start_at(now_.plant, task, is_skip ? Depart::late : Depart::given_up);
    return task;
  }
  add(flow, std::move(task)).standing = Standing::late;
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
  job.task.message.note_lapse(frame.hop + 1, cause, job.task.until_us, now_.plant);
  room_.give_back(flow, frame);
}

std::optional<Depart> LaneStarts::redeem(const Flow* flow, const Frame& frame) {
  for (auto& [node, queue] : queues_) {
    const auto job = std::ranges::find_if(queue.jobs, [&](const Job& one) { return one.task.is_of(frame); });
    if (job == queue.jobs.end() || job->standing != Standing::ahead) continue;
    queue.look_us = now_.plant;
    job->standing = Standing::due;
    if (flow != nullptr && forfeits(*flow, job->task)) {
      lose_claim(*flow, *job, Fate::overran);
      break;
    }
    // It must not be parted from batch mates that start now in any case.
    if (leeway_.may_go_late(frame) && (!leeway_.has_fixed_seats(node) || now_.plant > stands_until(*job))) break;
    Depart task = std::move(job->task);
    queue.jobs.erase(job);
    return task;
  }
  return std::nullopt;
}

// A frame that is due keeps its claim while its booking leaves it time to spare.
Micros LaneStarts::stands_until(const Job& job) const {
  const Depart& task = job.task;
  const Micros own_us = job.lengths.front() * table_.slot_us();
  if (job.standing == Standing::late) return task.of_use_us - own_us;
  return task.start_us() + std::max<Micros>(0, task.until_us - task.held.due_us) +
         std::min(kTimersLateness, own_us / 2);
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
    queue.look_us = kNever;
    std::vector<Depart> batch = take_lost(queue);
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
  return queue.take([&](Job& job) {
    if (job.standing == Standing::ahead) return false;
    const Flow* flow = table_.flow_at_hop(job.task.held.frame);
    if (flow == nullptr) return true;
    if (job.standing == Standing::due && now_.plant > stands_until(job))
      lose_claim(*flow, job, job.is_crowded_out ? Fate::overran : Fate::host_lag);
    if (now_.plant <= stands_until(job)) {
      queue.look_us = std::min(queue.look_us, stands_until(job) + 1);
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
  for (Job& job : queue.jobs) {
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
  return queue.take([&](const Job& job) {
    return job.standing == Standing::due && job.task.start_us() == start_us && job.program == program;
  });
}

std::vector<Depart> LaneStarts::take_into_free_room(NodeIndex node, Queue& queue, std::span<const Work> at_work,
                                                    const dataplane::Joins<Message>& joins) {
  if (std::ssize(at_work) >= table_.fabric.node(node)->spec.lanes) return {};
  std::vector<Job*> left;
  for (Job& job : queue.jobs) {
    const Frame& frame = job.task.held.frame;
    const Flow* flow = table_.flow_at_hop(frame);
    if (flow == nullptr || (job.standing != Standing::late && !leeway_.may_go_early(frame))) continue;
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
    const auto others = std::ranges::stable_partition(left, [&](const Job* one) {
      return one->program == head->program && one->lengths == head->lengths && one->excess_us == head->excess_us;
    });
    const std::size_t count = most_that_fit(node, queue, {left.begin(), others.begin()}, at_work);
    if (count == 0) {
      // Frames that are ahead bring their own room, so they may fit without the late ones before them.
      const auto is_late = [](const Job* job) { return job->standing == Standing::late; };
      left.erase(left.begin(),
                 is_late(head) ? std::find_if_not(left.begin(), others.begin(), is_late) : others.begin());
      continue;
    }
    const Micros until_us = now_.plant + head->lengths[count - 1] * table_.slot_us();
    const Frame& frame = head->task.held.frame;
    leeway_.note_stay(*table_.flow_at_hop(frame), frame, until_us + head->excess_us);
    for (Job* job : std::span(left).first(count)) {
      start_at(now_.plant, job->task, job->standing == Standing::late ? Depart::late : Depart::early);
      job->task.batch = {count, until_us};
      job->standing = Standing::taken;
    }
    return queue.take([](const Job& job) { return job.standing == Standing::taken; });
  }
  return {};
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
    std::erase_if(queue.jobs, [grant](const Job& job) { return job.task.held.frame.grant == grant; });
}

}  // namespace hollowmere::carrier

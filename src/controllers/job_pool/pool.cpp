#include "job_pool/pool.h"

#include <algorithm>

#include "base/check.h"

namespace hollowmere::job_pool {
namespace {

constexpr std::array kLanes{Lane::repair, Lane::admission, Lane::background};
constexpr std::size_t kBackgroundThreads = 4;
// Jobs above this size leave one background thread to smaller ones.
constexpr std::size_t kLongJob = 256;
// Each planner has its own copy of every slot. A lane has fewer threads where theirs could take more than this.
constexpr std::size_t kLaneBytes = std::size_t{512} << 20;
// Loading a planner takes as long as a thousand plans or so, which makes it worth keeping for the next job.
constexpr Micros kKeepIdleFor = 60 * kSecond;
// Enough to keep a thread busy until the controller's thread comes round again.
constexpr double kQueueFor = 8 * kMillisecond;
constexpr std::size_t kLongestQueue = 128;
// Every planner books every change, which in a flood is most of a controller's work. So above this many updates a
// second, a follower keeps one planner ready for repairs, and loads the others of that lane when they get a job.
constexpr std::size_t kFlood = 10'000;
// With no job for it, a worker is woken only for this many updates.
constexpr std::size_t kWorthWaking = 256;

// About the most that one planner's slots take. Switches, devices and paced links have none, and a device mostly only
// sends or only receives.
std::size_t bytes_of_slots(const Plant& plant) {
  const auto count = [&](NodeKind kind) { return std::ranges::count(plant.nodes(), kind, &Node::kind); };
  std::ptrdiff_t links = 0;
  for (LinkIndex link = 0; link < plant.links().size(); ++link)
    links += plant.is_paced(link_resource(link, false)) ? 0 : 1;
  const auto rows = count(NodeKind::edge) + 2 * links - std::min(count(NodeKind::device), links);
  return sizeof(std::int32_t) * rows * plant.timing().slots();
}

}  // namespace

std::size_t planners_that_fit(const Plant& plant) {
  return kLaneBytes / std::max<std::size_t>(bytes_of_slots(plant), 1);
}

std::vector<Lane> lanes_of_workers(std::uint32_t planners) {
  std::vector<Lane> lanes;
  lanes.insert(lanes.end(), std::max(planners, 1U), Lane::repair);
  // More would gain less than they cost: each books every change, and they race each other.
  lanes.insert(lanes.end(), std::clamp((planners + 1) / 2, 1U, 2U), Lane::admission);
  lanes.insert(lanes.end(), kBackgroundThreads, Lane::background);
  return lanes;
}

Pool::Pool(std::uint32_t planners) {
  for (const Lane lane : lanes_of_workers(planners)) threads_.push_back({lane});
  tasks_.resize(threads_.size());
}

// Callbacks may have holds, which need the rest of the pool.
Pool::~Pool() {
  waiting_.clear();
  running_.clear();
}

WorkerIndex Pool::first_of(Lane lane) const {
  return std::ranges::find(threads_, lane, &Thread::lane) - threads_.begin();
}

std::optional<std::size_t> Pool::free_thread(Lane lane, std::size_t affinity) const {
  const WorkerIndex first = first_of(lane);
  std::optional<std::size_t> held_up;
  for (std::size_t next = 0; next < width(lane); ++next) {
    const std::size_t index = (affinity + next) % width(lane);
    const Thread& thread = threads_[first + index];
    if (thread.backlog >= kLongestQueue || static_cast<double>(thread.backlog) * thread.pace_us >= kQueueFor) continue;
    // A search that ends in a refusal can take a thousand times as long as the usual one.
    if (thread.backlog == 0 || static_cast<double>(now_ - thread.began) < kQueueFor) return index;
    held_up = held_up.value_or(index);
  }
  return held_up;
}

ProgressPtr Pool::submit(Job job) {
  CHECK(ledger_ != nullptr);
  if (!job.progress) job.progress = std::make_shared<Progress>();
  job.size = std::max<std::size_t>(job.size, 1);
  ProgressPtr progress = job.progress;
  if (job.lane == Lane::background) {
    waiting_.push_back({std::move(job), now_});
    start_waiting();
    return progress;
  }
  const WorkerIndex first = first_of(job.lane);
  const auto lane = std::span(threads_).subspan(first, width(job.lane));
  const std::size_t thread =
      job.thread ? *job.thread : std::ranges::min_element(lane, {}, &Thread::backlog) - lane.begin();
  CHECK(thread < lane.size());
  start(std::move(job), first + thread);
  return progress;
}

std::optional<WorkerIndex> Pool::background_worker(const Job& job) const {
  const WorkerIndex first = first_of(Lane::background);
  const auto lane = std::span(threads_).subspan(first, width(Lane::background));
  const auto is_long = [](const Thread& thread) { return thread.backlog > kLongJob; };
  if (job.size > kLongJob && std::ranges::count_if(lane, is_long) + 1 >= std::ssize(lane)) return std::nullopt;
  const auto best = std::ranges::min_element(
      lane, {}, [](const Thread& thread) { return std::pair(thread.backlog, !thread.loaded); });
  return best->backlog == 0 ? std::optional<WorkerIndex>(first + (best - lane.begin())) : std::nullopt;
}

void Pool::start_waiting() {
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    if (const auto worker = background_worker(waiting.job)) {
      start(std::move(waiting.job), *worker);
    } else {
      waiting_.push_back(std::move(waiting));
    }
  }
}

void Pool::start(Job job, WorkerIndex worker) {
  if (!threads_[worker].loaded) load(worker);
  if (threads_[worker].backlog == 0) threads_[worker].began = now_;
  threads_[worker].backlog += job.size;
  give(worker, task::Run{next_job_, std::move(job.work), job.wants_view ? view() : nullptr, job.progress});
  running_.emplace_hint(running_.end(), next_job_++, Running{std::move(job), worker, generation_});
}

void Pool::on_finished(Finished finished) {
  auto node = running_.extract(finished.id);
  CHECK(!node.empty());
  const Running running = std::move(node.mapped());
  Thread& thread = threads_[running.worker];
  thread.backlog -= running.job.size;
  thread.used = thread.began = now_;
  thread.followed = 0;
  thread.pace_us += (static_cast<double>(finished.took) / static_cast<double>(running.job.size) - thread.pace_us) / 32;
  if (finished.ending != Finished::Ending::returned) running.job.progress->abandoned = true;
  if (finished.ending == Finished::Ending::failed) {
    if (running.generation == generation_) load(running.worker);  // or else a newer Load is on its way already
    if (running.job.failed) running.job.failed();
  }
  // The worker has booked the grants even of an abandoned job, and lets go of them with the hold.
  Hold held = running.generation == generation_ ? hold(std::move(finished.booked), running.worker, true) : nullptr;
  if (running.job.progress->abandoned) held = nullptr;
  running.job.done(std::move(held));
  if (!waiting_.empty()) start_waiting();
}

Hold Pool::hold(Grants grants, std::optional<WorkerIndex> planned_by, bool is_plan) {
  for (const GrantPtr& grant : grants) updates_.push_back({grant, true, Update::hold, planned_by});
  const auto entry = held_.insert(held_.end(), std::move(grants));
  const std::uint64_t number = is_plan && !entry->empty() ? ++plans_held_ : 0;
  if (number != 0) open_plans_.insert(open_plans_.end(), number);
  return {&*entry, [this, entry, number](const void* /*grants*/) {
            const bool is_booked = release(*entry);
            if (open_plans_.erase(number) > 0 && !is_booked) ++plans_lapsed_;
            held_.erase(entry);
          }};
}

bool Pool::release(const Grants& grants) {
  // Usually the ledger has just booked the same, and the workers that saw the hold have nothing to do.
  auto booked = updates_.rbegin();
  auto grant = grants.rbegin();
  for (; grant != grants.rend() && booked != updates_.rend(); ++grant, ++booked) {
    if (!booked->books || booked->owner != Update::ledger || (booked->grant != *grant && *booked->grant != **grant))
      break;
    booked->owner = Update::ledger_after_hold;
  }
  const bool is_booked = grant == grants.rend();
  for (; grant != grants.rend(); ++grant) updates_.push_back({*grant, false, Update::hold});
  return is_booked;
}

void Pool::on_new_ledger(ledger::Ledger& ledger) {
  ledger_ = &ledger;
  grants_ = 0;
  ledger.tables().chains.for_each([&](const ChainPtr& chain) { grants_ += chain ? chain->grants.size() : 0; });
  for (Grants& grants : held_) grants.clear();
  load_anew();
}

void Pool::on_new_plant() {
  if (widths() != width_) return load_anew();
  abandon_jobs();
  for (WorkerIndex worker = 0; worker < threads_.size(); ++worker) {
    if (threads_[worker].loaded) give(worker, task::SetPlant{view()});
  }
}

void Pool::abandon_jobs() {
  view_ = nullptr;
  for (const auto& [id, running] : running_) running.job.progress->abandoned = true;
  for (const Waiting& waiting : waiting_) waiting.job.progress->abandoned = true;
}

Pool::Widths Pool::widths() const {
  const std::size_t fit = planners_that_fit(ledger_->plant());
  Widths widths{};
  for (const Lane lane : kLanes) {
    const std::size_t threads = std::ranges::count(threads_, lane, &Thread::lane);
    widths[static_cast<std::size_t>(lane)] = std::clamp<std::size_t>(fit, lane == Lane::background ? 2 : 1, threads);
  }
  return widths;
}

void Pool::load_anew() {
  abandon_jobs();
  ++generation_;
  updates_.clear();
  std::exchange(loading_, std::make_shared<Progress>())->abandoned = true;
  width_ = widths();
  for (WorkerIndex worker = 0; worker < threads_.size(); ++worker) {
    const Lane lane = threads_[worker].lane;
    lane != Lane::background&& worker - first_of(lane) < width(lane) ? load(worker) : unload(worker);
  }
}

void Pool::on_changes(std::span<const ledger::StatusChange> changes) {
  view_ = nullptr;
  add_updates(changes, updates_);
  for (const auto& [before, after] : changes) grants_ += after->grants.size() - (before ? before->grants.size() : 0);
}

void Pool::on_parts(std::span<const PartIndex> parts) {
  view_ = nullptr;
  // A chain can be barred from a program with no change of any part.
  if (std::exchange(programs_, ledger_->tables().programs) == ledger_->tables().programs && parts.empty()) return;
  task::SetOpen set{.programs = programs_, .closed_ways = ledger_->tables().closed_ways()};
  for (const PartIndex part : parts) set.parts.emplace_back(part, ledger_->tables().health[part].takes_grants());
  for (WorkerIndex worker = 0; worker < threads_.size(); ++worker) {
    if (threads_[worker].loaded) tasks_[worker].emplace_back(set);
  }
}

void Pool::load(WorkerIndex worker) {
  task::Load load{.view = view(), .progress = loading_};
  // The ledger may turn a held plan away, and no chain must be revoked for its room.
  if (threads_[worker].lane != Lane::repair) {
    Grants& held = load.held.emplace();
    for (const Grants& grants : held_) held.insert(held.end(), grants.begin(), grants.end());
  }
  give(worker, std::move(load));
  threads_[worker].loaded = true;
}

void Pool::unload(WorkerIndex worker) {
  if (std::exchange(threads_[worker].loaded, false)) tasks_[worker].emplace_back(task::Load{});
}

void Pool::give(WorkerIndex worker, Task task) {
  hand_out_updates();
  tasks_[worker].push_back(std::move(task));
}

void Pool::hand_out_updates() {
  if (updates_.empty()) return;
  updates_this_second_ += updates_.size();
  const auto shared = std::make_shared<const std::vector<Update>>(std::exchange(updates_, {}));
  for (WorkerIndex worker = 0; worker < threads_.size(); ++worker) {
    if (!threads_[worker].loaded) continue;
    tasks_[worker].emplace_back(shared);
    threads_[worker].unsent += shared->size();
    threads_[worker].followed += shared->size();
  }
}

void Pool::rest_idle_threads() {
  const bool flood = std::exchange(updates_this_second_, 0) > kFlood;
  const Micros began = std::exchange(second_began_, now_);
  for (WorkerIndex worker = 0; worker < threads_.size(); ++worker) {
    Thread& thread = threads_[worker];
    const std::size_t place = worker - first_of(thread.lane);
    if (thread.backlog > 0 || place >= width(thread.lane)) continue;
    const bool is_idle_in_flood = flood && thread.used < began;
    // Once following the ledger has cost as much as loading it afresh would, an idle planner is not worth keeping.
    const bool is_dear = thread.followed > grants_ + ledger_->plant().resource_bound();
    bool rests = false;
    if (thread.lane == Lane::repair) {
      rests = place > 0 && !is_leading_ && flood && (is_idle_in_flood || !thread.loaded);
    } else if (thread.lane == Lane::background && place > 0) {
      rests = !thread.loaded || is_idle_in_flood || is_dear || now_ - thread.used > kKeepIdleFor;
    } else if (thread.lane == Lane::background) {
      // The first stands ready, or each call of a rollout would wait for a planner to be loaded.
      rests = flood && is_dear;
      if (!flood) thread.followed = 0;
    }
    if (rests) unload(worker);
    if (!rests && !thread.loaded) load(worker);
  }
}

const ledger::View& Pool::view() {
  if (!view_) view_ = ledger_->view();
  return view_;
}

std::vector<std::vector<Task>> Pool::take_tasks(Micros now) {
  now_ = now;
  view_ = nullptr;
  if (updates_.size() >= kWorthWaking) hand_out_updates();
  if (now - second_began_ >= kSecond) rest_idle_threads();
  std::vector<std::vector<Task>> tasks(threads_.size());
  for (WorkerIndex worker = 0; worker < threads_.size(); ++worker) {
    Thread& thread = threads_[worker];
    const auto can_wait = [](const Task& task) { return std::holds_alternative<task::Updates>(task); };
    if (thread.unsent < kWorthWaking && std::ranges::all_of(tasks_[worker], can_wait)) continue;
    tasks[worker].swap(tasks_[worker]);
    thread.unsent = 0;
  }
  return tasks;
}

}  // namespace hollowmere::job_pool

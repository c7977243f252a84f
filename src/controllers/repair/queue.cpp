#include "repair/queue.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/check.h"
#include "ledger/failures/hit.h"
#include "ledger/failures/home.h"
#include "model/timers.h"

namespace hollowmere::repair {
namespace {

using ledger::Need;
using Result = Task::Result;

// A round's command must not hold up the thread that applies it for long.
constexpr std::size_t kLargestRound = 512;
// A zone's chains are planned one after another, so the first get going while the rest are planned.
constexpr std::size_t kFirstGroup = 64;
// Unless they have so few stages together. Planning those takes no longer than the commit of a second round would.
constexpr std::size_t kQuickStages = 256;
// For chains that are not out of service. A failure should not wait long for such a round, and it is worth explaining
// so few revocations before they are made.
constexpr std::size_t kSmallRound = 16;
// Nor is it if they are large graphs, whose explanations can take a tenth of a second each.
constexpr std::size_t kMostWeightExplained = 64;
// A search that uses all its effort takes some 5 ms, and an eighth of a huge failure's chains may need one. So the
// effort is divided by one more for each so many chains. Down to a quarter, no more were revoked for that.
constexpr std::int64_t kOutagesPerHaste = 1'500;
constexpr std::int64_t kMostHaste = 4;
// Retries in vain rest for so many times as long as they took, so that a stuck drain idles on a busy plant too.
// Rest that they have had in advance counts, so a few in a row are not held up.
constexpr int kRestFactor = 20;
constexpr Duration kLongestRest = std::chrono::seconds(10);
// Of one repair. A round may be lost on its way into the log, so a second time shows no circle.
constexpr int kMostRepeats = 3;
// A chain's first failed check may be another chain's fault. It has the second in a round of its own.
constexpr int kChecksToBlame = 2;

// A noisy network degrades one link after another, and chains would keep moving among them as fast as the log goes.
constexpr Duration kForEachEscape = std::chrono::milliseconds(20);

// After a final step that changed nothing. It may have been lost on its way into the log, so it is not given up.
constexpr Duration kRestInVain = 2 * timers::kGatherFor;

// It takes no grant now, but may turn out to work.
bool is_in_doubt(const Health& health) {
  return health.mode == Mode::open && health.condition != Condition::failed &&
         (health.condition >= Condition::doubted || is_out_of_touch(health.condition));
}

bool works_poorly(const Health& health) { return health.is_last_resort() || health.only_keeps_chains(); }

std::vector<PartIndex> parts_where(const ledger::Tables& tables, auto test) {
  std::vector<PartIndex> parts;
  for (PartIndex part = 0; part < tables.health.size(); ++part) {
    if (std::invoke(test, tables.health[part]) && tables.plant->has_part(part)) parts.push_back(part);
  }
  return parts;
}

bool has_flagged_repair(const ledger::Tables& tables, const Chain& chain) {
  return std::ranges::any_of(chain.grants, [&](const Holding& holding) { return is_flagged(tables, holding); });
}

// As long as its two seconds allow. A verdict that came late still leaves time for a false alarm to pass.
// A start-up comes on top of the two seconds, and a version without frames has none.
Duration patience_with_doubt(const ledger::Tables& tables, const Need& need, Micros verdict_us, Micros now_us) {
  const Version& chain = *need.version;
  const Duration silence(chain.displacement ? tables.time_us - chain.displacement->since_us : 0);
  if (is_loading_unheard(tables, need))
    return std::max(timers::kRecheckUntil + Duration(startup_of(*need.best->spec)) - silence, timers::kDownAfter);
  if (!chain.has_frames) return timers::kRecheckUntil;
  if (!chain.displacement) return timers::kDownAfter;
  // A new leader inherits the wait, unless the two seconds are over, as they are after all controllers have been away.
  const Duration lasted(now_us - chain.displacement->since_us);
  if (lasted >= timers::kPromise) return std::max(timers::kRecheckUntil - silence, timers::kDownAfter);
  const Duration waited(now_us - verdict_us);
  return std::min(std::max(timers::kRecheckUntil - lasted, timers::kDownAfter - waited), timers::kRecheckUntil);
}

// Its frames flow, or are not due. Other chains of the same failure may be unreported until the part is down, and
// could not take that room back.
bool can_wait_for_verdict(const Need& need) {
  return need.verdict == Condition::suspect && (need.kind == Need::carried || !need.version->has_frames);
}

// A passive part that has just failed may first be reported as one way's loss of frames. Other chains' fallbacks then
// carry unknown to the ledger, so none is made a grant at their cost until the silences have had time to be reported.
bool may_be_a_silence(const Need& need) {
  return need.kind == Need::escape && need.fallback != nullptr &&
         std::ranges::any_of(need.best->grant->hops, &Hop::is_paced);
}

// Whether the chain has got the task's grants, or has been revoked if it found none on its last chance.
bool is_carried_out(const Task& task, const Chain* chain) {
  if (chain == nullptr) return false;
  if (task.result != Result::placed) return !task.need.is_last_chance() || chain != task.chain.get();
  return std::ranges::all_of(task.grants, [&](const GrantPtr& grant) {
    return std::ranges::any_of(chain->grants, [&](const Holding& holding) { return *holding.grant == *grant; });
  });
}

auto key_of(const Need& need, std::size_t later_needs) {
  return std::tuple(need.version->spec_revision, need.version->has_frames, need.kind, need.verdict, later_needs);
}

}  // namespace

Queue::Urgency Queue::urgency_of(Class rank, const Chain& chain, ledger::Turn turn) {
  return {rank, turn.first, turn.second, chain.id()};
}

void Queue::reset(const ledger::Ledger& ledger) {
  *this = Queue(explanations_left_, time_passes_, sizes_);
  for (const PartIndex part : parts_where(ledger.tables(), std::not_fn(&Health::takes_grants))) closed_.insert(part);
  ledger.tables().chains.for_each([&](const ChainPtr& chain) {
    if (chain) on_change(ledger.tables(), *chain);
  });
}

void Queue::remove(const std::string& id) {
  const auto entry = entries_.find(id);
  due_.erase(entry->second.urgency);
  for (Parked& parked : parked_) parked.ids.erase(id);
  cut_off_.erase(id);
  doubtful_.erase(id);
  if (unexplained_.erase(id) > 0 && unexplained_.empty()) opened_ = {};
  entries_.erase(entry);
}

void Queue::on_change(const ledger::Tables& tables, const Chain& chain) {
  if (has_flagged_repair(tables, chain)) {
    flagged_.insert(chain.id());
  } else if (!flagged_.empty()) {
    flagged_.erase(chain.id());
  }

  if (lacks_explanation(tables, chain) && (explanations_left_ > 0 || unexplained_.contains(chain.id()))) {
    if (const auto known = entries_.find(chain.id()); known != entries_.end()) {
      if (known->second.stage == Entry::Stage::planning || unexplained_.contains(chain.id())) return;
      remove(chain.id());
    }
    --explanations_left_;
    unexplained_.insert(chain.id());
    return void(due_.insert(
        (entries_[chain.id()] = {.urgency = urgency_of(Class::explanation, chain, ledger::turn_of(chain))}).urgency));
  }
  std::optional<Need> need = need_of(tables, chain);
  if (need && can_wait_for_verdict(*need)) need.reset();
  const std::size_t later_needs = need ? later_needs_of(tables, chain).size() : 0;
  std::optional<PartIndex> cause;
  if (need && need->version->displacement) cause = need->version->displacement->cause;
  if (cause && need->best != nullptr && uses(*tables.plant, *need->best->grant, *cause)) cause.reset();
  bool refused = false;
  if (const auto known = entries_.empty() ? entries_.end() : entries_.find(chain.id()); known != entries_.end()) {
    Entry& entry = known->second;
    if (entry.stage == Entry::Stage::planning) return;  // it is looked at again when its round is over
    entry.distant_cause = cause;
    if (need && entry.need == key_of(*need, later_needs)) return;
    refused = entry.refused;
    remove(chain.id());
  }
  if (!need) return void(given_.erase(chain.id()));
  constexpr std::array kClassOfKind{Class::candidate, Class::carried,    Class::carried,
                                    Class::escape,    Class::protection, Class::retreat,
                                    Class::retreat,   Class::free_room,  Class::retry};
  Class rank = need->is_outage() ? Class::first_try : kClassOfKind.at(need->kind);
  if (later_needs > 0) rank = std::min(rank, Class::free_room);
  if (need->has_last_resort()) {
    rank = Class::last_chance;
  } else if (need->is_outage() && refused && need->verdict == Condition::down && !is_failure_huge()) {
    // In a huge failure, the lower priorities would fill the room first, and lose it again one by one.
    rank = Class::second_try;
  }
  Entry& entry = entries_[chain.id()] = {.urgency = urgency_of(rank, chain, ledger::turn_of(need->spec())),
                                         .need = key_of(*need, later_needs),
                                         .distant_cause = cause,
                                         .is_out = need->kind == Need::path && need->is_outage(),
                                         .needs_since_us = tables.time_us,
                                         .refused = refused};
  if (need->kind != Need::readmission || later_needs > 0) return void(due_.insert(entry.urgency));
  // It is tried together with those that were revoked before it, so that their priorities decide.
  entry.stage = Entry::Stage::parked;
  parked_[1].ids.insert(chain.id());
  parked_[1].seen = UINT64_MAX;
}

void Queue::on_freed(const ledger::Tables& tables, const GrantPtr& grant) {
  if (!unexplained_.empty() && tables.takes_grant(*grant)) opened_.grants.push_back(grant);
}

void Queue::on_parts(const ledger::Ledger& ledger, const std::vector<PartIndex>& parts) {
  if (parts.empty()) return;
  retries_start_over_ = true;
  given_.clear();
  for (const PartIndex part : parts) {
    if (!ledger.tables().health[part].takes_grants()) {
      closed_.insert(part);
      continue;
    }
    wake_cut_off();
    if (closed_.erase(part) == 0) continue;
    parked_[1].rest_until = kLongAgo;
    if (!unexplained_.empty()) opened_.parts.push_back(part);
  }
  for (Started& round : rounds_) round.parts_changed = true;
  wake_doubtful();
  std::vector<std::string> ids;
  const absl::flat_hash_set<PartIndex> changed(parts.begin(), parts.end());
  for (const auto& [id, entry] : entries_) {
    if (entry.distant_cause && changed.contains(*entry.distant_cause)) ids.push_back(id);
  }
  // Later commands may have changed them.
  for (const ChainPtr& chain : ledger.resettled()) ids.push_back(chain->id());
  for (const std::string& id : ids) {
    if (const ChainPtr chain = ledger.find(id)) on_change(ledger.tables(), *chain);
  }
}

void Queue::set_homecoming(bool is_on) {
  if (!std::exchange(is_homecoming_, is_on) || is_on) return;
  parked_[1].seen = UINT64_MAX;
  parked_[1].rest_until = kLongAgo;
  retries_start_over_ = true;
}

std::optional<HostTime> Queue::next_due(const ledger::Tables& tables) const {
  if (!rounds_.empty()) return std::nullopt;
  if (is_alarmed_ && !has_due()) return doubtful_.empty() ? std::nullopt : std::optional(doubts_end_);
  if (!due_.empty() || (!cut_off_.empty() && plant_version_ != tables.plant_version)) return kLongAgo;
  std::optional<HostTime> due = doubtful_.empty() ? std::nullopt : std::optional(doubts_end_);
  for (std::size_t line = 0; line < parked_.size(); ++line) {
    const Parked& parked = parked_[line];
    if (!parked.ids.empty() && parked.seen != counts_of(tables)[line])
      due = std::min(due.value_or(parked.rest_until), parked.rest_until);
  }
  return due;
}

bool Queue::has_due() const {
  return !due_.empty() && (!is_alarmed_ || std::get<Class>(*due_.begin()) <= Class::second_try);
}

bool Queue::should_yield() const {
  return !rounds_.empty() && rounds_.back().rank > Class::second_try &&
         (is_alarmed_ || (!due_.empty() && std::get<Class>(*due_.begin()) <= Class::second_try));
}

// A round that is being committed is followed only by chains that come after all of its own.
bool Queue::may_begin_round() const {
  if (rounds_.empty()) return true;
  const std::optional<Urgency>& last = rounds_.back().may_be_followed_after;
  return rounds_.size() == 1 && last && !due_.empty() && std::get<Class>(*due_.begin()) == rounds_.back().rank &&
         *last < *due_.begin();
}

// Only the turn of a graph that has lost a sink depends on it.
bool Queue::are_chains_out(std::span<const Task> tasks) const {
  const auto is_out = [](const auto& entry) { return entry.second.is_out; };
  return std::ranges::any_of(tasks, &Need::has_lost_a_sink, &Task::need) && std::ranges::any_of(entries_, is_out);
}

void Queue::weigh_failure() {
  const auto outages = static_cast<std::size_t>(
      std::ranges::distance(due_.begin(), due_.lower_bound({Class::carried, INT32_MIN, 0, ""})));
  most_outages_ = outages == 0 ? 0 : std::max(most_outages_, outages);
}

void Queue::rest(const std::string& id, HostTime until) {
  entries_.at(id).stage = Entry::Stage::parked;
  doubtful_.insert(id);
  doubts_end_ = std::min(doubts_end_, until);
}

// Those on a failing program get no results at all, so they do not wait.
void Queue::rest_escapes_beyond_budget(const ledger::Ledger& ledger, HostTime now) {
  const HostTime allowed_at = escapes_paid_at_ - kForEachEscape * static_cast<std::int64_t>(sizes_.escapes_at_once);
  if (!time_passes_ || now >= allowed_at) return;
  for (auto next = due_.begin(); next != due_.end() && std::get<Class>(*next) == Class::escape;) {
    const std::string& id = std::get<std::string>(*next);
    if (ledger.find(id)->degraded) {
      rest(id, allowed_at);
      next = due_.erase(next);
    } else {
      ++next;
    }
  }
}

void Queue::wake_doubtful() {
  doubts_end_ = host_time(kNever);
  for (const std::string& id : std::exchange(doubtful_, {})) {
    Entry& entry = entries_.at(id);
    entry.stage = Entry::Stage::due;
    due_.insert(entry.urgency);
  }
}

// They are tried together with those that lack room, so that their priorities decide.
void Queue::wake_cut_off() {
  if (cut_off_.empty()) return;
  parked_[1].ids.merge(cut_off_);
  parked_[1].seen = UINT64_MAX;
}

// They are woken all together, once everything more urgent has been tried.
void Queue::wake_parked(const ledger::Tables& tables, HostTime now) {
  constexpr std::array kClassOfLine{Class::waiting_retry, Class::retry};
  for (std::size_t line = 0; line < parked_.size(); ++line) {
    Parked& parked = parked_[line];
    const bool is_next = due_.empty() || std::get<Class>(*due_.begin()) > kClassOfLine[line];
    const bool is_under_way = !due_.empty() && std::get<Class>(*due_.begin()) == Class::retry;
    // Room that opens in the middle of a sweep is not for whoever is next. But the last must get their turn too.
    const bool has_opened = parked.woken_at != tables.openings && parked.ids.size() < kLargestRound / 2;
    const bool starts_over = line == 1 && is_under_way && (std::exchange(retries_start_over_, false) || has_opened);
    if (!(starts_over || (is_next && now >= parked.rest_until)) || parked.seen == counts_of(tables)[line]) continue;
    parked.woken_at = tables.openings;
    for (const std::string& id : std::exchange(parked.ids, {})) {
      Entry& entry = entries_.at(id);
      entry.stage = Entry::Stage::due;
      std::get<Class>(entry.urgency) = kClassOfLine[line];
      due_.insert(entry.urgency);
    }
  }
}

// The repaired chains that take part in the final solve for these tasks. Those of earlier failures do not. One
// failure's silences are dated apart by at most the agents' patience.
std::vector<HitChain> Queue::hit_chains(const ledger::Ledger& ledger, std::span<const Task> tasks, bool is_huge) {
  const ledger::Tables& tables = ledger.tables();
  Micros onset_us = kNever;
  for (const Task& task : tasks) {
    if (const auto& failure = task.need.version->displacement)
      onset_us = std::min(onset_us, onset_of(tables, *failure));
  }
  std::vector<HitChain> found;
  absl::erase_if(flagged_, [&](const std::string& id) {
    HitChain hit{ledger.find(id)};
    if (!hit.chain || !has_flagged_repair(tables, *hit.chain)) return true;
    if (hit.turn() <= tasks.front().turn()) return false;
    if (is_huge && hit.turn().first == tasks.front().turn().first) return false;
    for (const Holding& holding : hit.chain->grants) {
      const std::optional<Displacement> failure = hit_by(tables, holding);
      if (failure && failure->since_us + micros(timers::kMostPatience) >= onset_us) hit.repairs.push_back(holding.id);
    }
    if (!hit.repairs.empty()) found.push_back(std::move(hit));
    return false;
  });
  std::ranges::sort(found, {}, [](const HitChain& hit) { return std::pair(hit.turn(), hit.repairs.front()); });
  return found;
}

// The chains that those tasks leave room for. A task that then finds none is tried again when the last of them has had
// its time.
std::vector<UntriedChain> Queue::await_untried(const ledger::Ledger& ledger, std::span<const Task> tasks,
                                               HostTime now) {
  std::vector<UntriedChain> found;
  absl::flat_hash_set<const Chain*> seen;
  untried_until_ = now;
  for (const Task& task : tasks) {
    std::vector<UntriedChain> before = untried_before(ledger, task.need);
    if (before.empty()) continue;
    // The ledger's time stands still while nothing is logged, so the wait is fixed once, by the host's clock.
    std::optional<HostTime>& until = entries_.at(task.chain->id()).waits_until;
    const Micros last_us = std::ranges::max_element(before, {}, &UntriedChain::until_us)->until_us;
    if (!until) until = now + Duration(last_us - ledger.tables().time_us);
    if (now >= *until) continue;
    untried_until_ = std::max(untried_until_, *until);
    for (UntriedChain& one : before) {
      if (seen.insert(one.chain.get()).second) found.push_back(std::move(one));
    }
  }
  std::ranges::stable_sort(found, {}, [](const UntriedChain& one) { return ledger::turn_of(*one.chain); });
  return found;
}

std::vector<Task> Queue::take_tasks(const ledger::Ledger& ledger, Class rank, HostTime now, Round::Options& options) {
  const ledger::Tables& tables = ledger.tables();
  const ChainPtr first = ledger.find(std::get<std::string>(*due_.begin()));
  const auto need_in_turn = [&](const Chain& chain) {
    return rank == Class::explanation ? std::nullopt : need_of(tables, chain);
  };
  const auto or_committed = [](const std::optional<Need>& need, const Chain& chain) {
    return need.value_or(Need{.version = &chain.committed()});
  };
  if (rank == Class::last_chance) {
    options.poor = parts_where(tables, works_poorly);
    options.has_poor_ways = std::ranges::count(tables.bad_ways, Condition::degraded, &ledger::BadWay::condition) > 0;
  }
  if (time_passes_ && (rank == Class::last_chance || rank == Class::candidate))
    options.doubted = parts_where(tables, is_in_doubt);
  if (time_passes_) options.next_drained_us = ledger.next_drained();

  options.is_huge = is_failure_huge();
  if (options.is_huge)
    options.effort_divisor =
        std::clamp<std::int64_t>(static_cast<std::int64_t>(most_outages_) / kOutagesPerHaste, 1, kMostHaste);
  options.sifts = !options.is_huge && (entries_.at(first->id()).refused || (rank <= Class::carried && mostly_refused_));
  options.is_large = most_outages_ > sizes_.large_above && !options.sifts;
  // Sifting drafts many chains for the same last gaps, so its rounds are only as large as they have been of use.
  // Retries see the same room only if they are in one round.
  std::size_t left = rank == Class::retry    ? kLargestRound
                     : rank > Class::carried ? kSmallRound
                     : options.sifts         ? std::max(useful_size_, kFirstGroup)
                                             : kLargestRound;
  const Micros now_us = tables.time_us + (noted_us_ == tables.time_us ? micros(now - noted_at_) : 0);
  std::vector<Task> tasks;
  absl::flat_hash_map<std::uint32_t, std::size_t> by_zone;
  std::size_t stages = 0;
  std::size_t weight = 0;
  for (auto next = due_.begin(); next != due_.end() && std::get<Class>(*next) == rank && left > 0; --left) {
    const ChainPtr chain = ledger.find(std::get<std::string>(*next));
    const std::optional<Need> need = need_in_turn(*chain);
    // A chain that is out may have a flagged repair too. It must first be known whether it keeps that.
    if (rank == Class::last_chance && !tasks.empty() && tasks.front().turn() < ledger::turn_of(*chain) &&
        has_flagged_repair(tables, *chain))
      break;
    stages += std::max<std::size_t>(chain->spec->stages.size(), 1);
    const std::size_t in_zone = ++by_zone[tables.plant->zone_of(chain->spec->source)];
    // The merge of a huge round does not keep to its order.
    if (options.is_huge && !tasks.empty() && tasks.front().turn().first != ledger::turn_of(*chain).first) break;
    weight += weight_of(*tables.plant, *chain->spec);
    const std::size_t most_weight = options.is_large ? sizes_.large_round : kLargestRound;
    if (rank <= Class::carried && !tasks.empty() && weight > most_weight) break;
    if (!options.is_large && !options.sifts && in_zone > std::max(useful_size_, kFirstGroup) && stages > kQuickStages)
      break;
    if (rank == Class::explanation ? !chain->over() : !need) {
      next = due_.erase(next);  // `remove` would do that too, and leave no iterator of the tree valid
      remove(chain->id());
      continue;
    }
    Entry& entry = entries_.at(chain->id());
    if (entry.failed_checks > 0 && !tasks.empty()) break;
    if (need && (rank == Class::last_chance || need->is_last_chance()) && !entry.waits_until)
      entry.waits_until = now + patience_with_doubt(tables, *need, entry.needs_since_us, now_us);
    if (time_passes_ && need && may_be_a_silence(*need) && !entry.waits_until)
      entry.waits_until = now + timers::kMostPatience;
    tasks.push_back({chain, or_committed(need, *chain), now < entry.waits_until.value_or(now)});
    entry.stage = Entry::Stage::planning;
    next = due_.erase(next);
    options.gives_up = entry.failed_checks >= kChecksToBlame && need && need->is_last_chance();
    if (entry.failed_checks > 0) break;
  }
  if (rank == Class::last_chance && !tasks.empty()) options.hit = hit_chains(ledger, tasks, options.is_huge);
  if (rank == Class::escape || rank == Class::protection) options.untried = await_untried(ledger, tasks, now);
  return tasks;
}

std::shared_ptr<Round> Queue::next_round(const ledger::Ledger& ledger, HostTime now) {
  if (!may_begin_round()) return nullptr;
  if (rounds_.empty()) {
    if (now >= doubts_end_) wake_doubtful();
    if (plant_version_ != ledger.tables().plant_version) wake_cut_off();
    plant_version_ = ledger.tables().plant_version;
    rest_escapes_beyond_budget(ledger, now);
    wake_parked(ledger.tables(), now);
  }
  weigh_failure();
  if (!has_due()) {
    mostly_refused_ = false;
    useful_size_ = 0;
    return nullptr;
  }
  const Class rank = std::get<Class>(*due_.begin());
  const auto last_chances = std::ranges::distance(due_.begin(), due_.lower_bound({Class::first_try, INT32_MIN, 0, ""}));
  Round::Options options{.explains =
                             rank == Class::explanation ||
                             (explanations_left_ > 0 && last_chances <= static_cast<std::ptrdiff_t>(kSmallRound))};
  options.is_homecoming = is_homecoming_ && rank == Class::retry;
  if (rank == Class::explanation) options.opened = opened_;
  std::vector<Task> tasks = take_tasks(ledger, rank, now, options);
  const auto weigh = [&](const Task& task) { return weight_of(ledger.plant(), task.need.spec()); };
  const std::size_t weight = std::transform_reduce(tasks.begin(), tasks.end(), std::size_t{0}, std::plus(), weigh);
  // The last few chains of a huge failure have no time left for that.
  if (rank != Class::explanation && (weight > kMostWeightExplained || options.is_huge)) options.explains = false;
  options.are_chains_out = are_chains_out(tasks);
  rounds_.push_back({rank, now, counts_of(ledger.tables()), ledger.tables().revision});
  rounds_.back().was_homecoming = options.is_homecoming;
  return std::make_shared<Round>(ledger.tables(), std::move(tasks), std::move(options));
}

// The next round must know what this one leaves, and must not come before any chain that this one places.
void Queue::on_proposed(const ledger::Ledger& ledger, const Round& round) {
  const auto preempts = [](const ledger::Repair::Item& item) { return !item.preempts.empty() || item.is_loser; };
  if (!round.is_large() || std::ranges::any_of(round.tasks(), &Task::promotes) ||
      std::ranges::any_of(round.command().items, preempts))
    return;
  Started& started = rounds_.back();
  const Urgency& last = entries_.at(round.tasks().back().chain->id()).urgency;
  // A huge failure keeps no order within a priority.
  started.may_be_followed_after = round.is_huge() ? Urgency{started.rank, std::get<1>(last), INT32_MIN, ""} : last;
  for (const Task& task : round.tasks()) {
    if (task.result == Result::untried) put_back(ledger, task.chain->id());
  }
}

void Queue::put_back(const ledger::Ledger& ledger, const std::string& id) {
  Entry& entry = entries_.at(id);
  entry.stage = Entry::Stage::due;
  due_.insert(entry.urgency);
  const ChainPtr chain = ledger.find(id);
  chain ? on_change(ledger.tables(), *chain) : remove(id);
}

void Queue::park(const Task& task, const Started& round) {
  const std::size_t line = task.need.is_waiting() ? 0 : 1;
  Entry& entry = entries_.at(task.chain->id());
  entry.stage = Entry::Stage::parked;
  entry.refused = true;
  if (line == 1 && task.result == Result::cut_off && !round.parts_changed)
    return void(cut_off_.insert(task.chain->id()));
  if (parked_[line].ids.empty()) parked_[line].seen = round.counts[line];
  if (round.was_homecoming && !is_homecoming_) parked_[line].seen = UINT64_MAX;
  parked_[line].ids.insert(task.chain->id());
}

// A planner and a ledger that disagree about what is better would repair a chain without end, as fast as the log goes.
// So one that works, and has got the same grants for the third time, rests until a part changes.
void Queue::rest_if_circling(const Task& task, HostTime now) {
  const std::string& id = task.chain->id();
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.stage != Entry::Stage::due ||
      std::min(task.need.kind, std::get<Need::Kind>(entry->second.need)) < Need::escape)
    return;
  std::vector<job_pool::Grants>& given = given_[id];
  given.push_back(task.grants);
  const auto is_same = [&](const job_pool::Grants& grants) { return ledger::is_same_place(grants, task.grants); };
  if (std::ranges::count_if(given, is_same) < kMostRepeats) return;
  given_.erase(id);
  due_.erase(entry->second.urgency);
  rest(id, now + kLongestRest);
}

void Queue::on_failed_check(const Round& round, HostTime now) {
  for (const Task& task : round.tasks()) {
    const auto found = entries_.find(task.chain->id());
    if (found == entries_.end() || found->second.stage != Entry::Stage::due) continue;
    const bool is_last_chance = !task.only_explains() && task.need.is_last_chance();
    if (++found->second.failed_checks < kChecksToBlame + (is_last_chance ? 1 : 0)) continue;
    due_.erase(found->second.urgency);
    rest(found->first, now + kLongestRest);
  }
}

bool Queue::on_round(const ledger::Ledger& ledger, const Round& round, bool waits, HostTime now) {
  CHECK(!rounds_.empty());
  const Started& started = rounds_.front();
  const auto count = [&](Result result) { return std::ranges::count(round.tasks(), result, &Task::result); };
  mostly_refused_ = count(Result::no_room) > count(Result::placed);
  const std::size_t settled = round.tasks().size() - count(Result::untried);
  useful_size_ =
      std::min(2 * (settled < round.tasks().size() ? settled : std::max(settled, useful_size_)), kLargestRound);
  if (started.rank == Class::waiting_retry || started.rank == Class::retry) {
    HostTime& until = parked_[started.rank == Class::retry ? 1 : 0].rest_until;
    const auto tasks = std::max<std::int64_t>(std::ssize(round.tasks()), 1);
    // A round that was given up says nothing of how long its searches take. The leader may have stood still in it.
    const std::int64_t tried = std::ssize(round.tasks()) - count(Result::untried);
    const Duration in_vain = (now - started.at) * (tried - (waits ? 0 : count(Result::placed))) / tasks;
    until = std::min(std::max(until, now - kLongestRest) + kRestFactor * in_vain, now + kLongestRest);
  }
  // If nothing has changed, a place that the ledger did not take has lost no race, and would only be found again.
  const bool was_in_vain = ledger.tables().revision == started.revision && !started.parts_changed;
  bool is_as_planned = true;
  for (const Task& task : round.tasks()) {
    if (task.result == Result::untried && started.may_be_followed_after) continue;
    const std::string& id = task.chain->id();
    const ChainPtr chain = ledger.find(id);
    Entry& entry = entries_.at(id);
    if (task.result != Result::untried) entry.failed_checks = 0;
    const bool refused = task.result == Result::no_room || task.result == Result::cut_off;
    const bool was_held = task.result == Result::placed && (waits || was_in_vain);
    // It ends the need one way or the other.
    const bool is_decisive = task.need.is_last_chance() || (task.promotes && task.need.is_final()) ||
                             (was_held && task.need.has_last_resort());
    is_as_planned &= is_carried_out(task, chain.get());
    const bool has_moved = task.result == Result::placed && chain != task.chain;
    if (has_moved && task.need.kind == Need::escape)
      escapes_paid_at_ = std::max(escapes_paid_at_, now) + kForEachEscape;
    if (has_moved) {
      entry = {.urgency = entry.urgency};  // whatever it needs now is a new need
    } else if (task.result == Result::in_doubt && !started.parts_changed) {
      rest(id, task.awaits_drains ? now + kRestInVain : round.keeps_room() ? untried_until_ : *entry.waits_until);
    } else if (!task.only_explains() && !is_decisive && (refused || was_held)) {
      park(task, started);
    } else if (was_held || (refused && was_in_vain)) {
      rest(id, now + kRestInVain);
    } else {
      // It was not tried, or it lost a race.
      entry.stage = Entry::Stage::due;
      entry.refused |= refused;
      due_.insert(entry.urgency);
    }
    chain ? on_change(ledger.tables(), *chain) : remove(id);
    if (has_moved && !waits) rest_if_circling(task, now);
  }
  rounds_.pop_front();
  return is_as_planned;
}

}  // namespace hollowmere::repair

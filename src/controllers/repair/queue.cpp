#include "repair/queue.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <ranges>

#include "ledger/failures/hit.h"
#include "ledger/failures/home.h"
#include "model/timers.h"

namespace hollowmere::repair {
namespace {

using ledger::Need;
using Result = Task::Result;

// A round's command must not hold up the thread that applies it for long.
constexpr std::size_t kLargestRound = 512;
// For chains that are not out of service. A failure should not wait long for such a round, and it is worth explaining
// so few revocations before they are made.
constexpr std::size_t kSmallRound = 16;
// Nor is it if they are large graphs, whose explanations can take a tenth of a second each.
constexpr std::size_t kMostWeightExplained = 64;
// Retries in vain rest for so many times as long as they took, so that a stuck drain idles on a busy plant too.
// Rest that they have had in advance counts, so a few in a row are not held up.
constexpr int kRestFactor = 20;
constexpr Duration kLongestRest = std::chrono::seconds(10);
// Of one repair. A round may be lost on its way into the log, so a second time shows no circle.
constexpr int kMostRepeats = 3;
// A chain's first failed check may be another chain's fault. It has the second in a round of its own.
constexpr int kChecksToBlame = 2;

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

bool has_its_grants(const Task& task, const Chain& chain) {
  return std::ranges::any_of(chain.grants,
                             [&](const Holding& holding) { return *holding.grant == *task.grants.front(); });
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

void Queue::take_from_lines(const std::string& id) {
  due_.erase(entries_.at(id).urgency);
  for (Parked& parked : parked_) parked.ids.erase(id);
  cut_off_.erase(id);
  doubtful_.erase(id);
}

void Queue::remove(const std::string& id) {
  take_from_lines(id);
  if (unexplained_.erase(id) > 0 && unexplained_.empty()) opened_ = {};
  entries_.erase(id);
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
  Entry earlier;  // of the same outage
  if (const auto known = entries_.empty() ? entries_.end() : entries_.find(chain.id()); known != entries_.end()) {
    Entry& entry = known->second;
    if (entry.stage == Entry::Stage::planning) return;  // it is looked at again when its round is over
    entry.distant_cause = cause;
    if (need && entry.need == key_of(*need, later_needs)) return;
    refused = entry.refused;
    if (need && need->kind == Need::path && std::get<0>(entry.need) == need->version->spec_revision) earlier = entry;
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
  } else if (need->is_outage() && refused && need->verdict == Condition::down && earlier.draft.empty()) {
    rank = Class::second_try;
  }
  Entry& entry = entries_[chain.id()] = {.urgency = urgency_of(rank, chain, ledger::turn_of(need->spec())),
                                         .need = key_of(*need, later_needs),
                                         .distant_cause = cause,
                                         .is_out = need->kind == Need::path && need->is_outage(),
                                         .needs_since_us = tables.time_us,
                                         .refused = refused,
                                         .lacks_free_room = earlier.lacks_free_room,
                                         .has_had_its_turn = earlier.has_had_its_turn,
                                         .draft = std::move(earlier.draft)};
  if (time_passes_ && entry.is_out && need->is_final()) newly_final_.push_back(chain.id());
  if (earlier.stage == Entry::Stage::awaits_verdict && need->is_waiting() && !need->is_final())
    return void(entry.stage = earlier.stage);
  if (need->kind != Need::readmission || later_needs > 0) return void(due_.insert(entry.urgency));
  // It is tried together with those that were revoked before it, so that their priorities decide.
  entry.stage = Entry::Stage::parked;
  parked_[1].ids.insert(chain.id());
  parked_[1].seen = UINT64_MAX;
}

void Queue::on_freed(const ledger::Tables& tables, const GrantPtr& grant) {
  const bool may_have_revoked = !unexplained_.empty() || (round_ && round_->rank == Class::last_chance);
  if (may_have_revoked && tables.takes_grant(*grant)) opened_.grants.push_back(grant);
}

bool Queue::on_parts(const ledger::Ledger& ledger, const std::vector<PartIndex>& parts) {
  if (parts.empty()) return false;
  retries_start_over_ = true;
  given_.clear();
  bool has_got_worse = false;
  bool has_come_back = false;
  for (const PartIndex part : parts) {
    if (const Health& health = ledger.tables().health[part]; !health.takes_grants()) {
      has_got_worse |= closed_.insert(part).second || health.condition == Condition::failed;
      continue;
    }
    wake_cut_off();
    if (closed_.erase(part) == 0) continue;
    has_come_back = true;
    parked_[1].rest_until = kLongAgo;
    if (!unexplained_.empty()) opened_.parts.push_back(part);
  }
  if (round_) round_->parts_changed = true;
  if (round_) round_->has_part_come_back |= has_come_back;
  wake_doubtful();
  std::vector<std::string> ids;
  const absl::flat_hash_set<PartIndex> changed(parts.begin(), parts.end());
  for (auto& [id, entry] : entries_) {
    if (entry.distant_cause && changed.contains(*entry.distant_cause)) ids.push_back(id);
    if (has_come_back) entry.lacks_free_room = entry.has_had_its_turn = false;
    // The next pass must not give its draft's room to a chain that comes after it.
    const bool keeps_its_draft = has_got_worse && !entry.draft.empty() && parked_[0].ids.erase(id) > 0;
    if (!keeps_its_draft && !(has_come_back && entry.stage == Entry::Stage::awaits_verdict)) continue;
    entry.stage = Entry::Stage::due;
    due_.insert(entry.urgency);
  }
  // Later commands may have changed them.
  for (const ChainPtr& chain : ledger.resettled()) ids.push_back(chain->id());
  for (const std::string& id : ids) {
    if (const ChainPtr chain = ledger.find(id)) on_change(ledger.tables(), *chain);
  }
  return has_got_worse;
}

void Queue::set_homecoming(bool is_on) {
  if (!std::exchange(is_homecoming_, is_on) || is_on) return;
  parked_[1].seen = UINT64_MAX;
  parked_[1].rest_until = kLongAgo;
  retries_start_over_ = true;
}

std::optional<HostTime> Queue::next_due(const ledger::Tables& tables) const {
  if (round_) return std::nullopt;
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
  if (round_ && round_->only_rechecks && first_without_a_turn() != nullptr) return true;
  // The first few chains of a large failure must not keep all the others from their pass.
  const auto is_out = [](const Urgency& one) { return std::get<Class>(one) <= Class::second_try; };
  if (round_ && round_->is_small && round_->rank > Class::last_chance && due_.size() > sizes_.few &&
      is_out(*std::next(due_.begin(), static_cast<std::ptrdiff_t>(sizes_.few))))
    return true;
  return round_ && round_->rank > Class::second_try &&
         (is_alarmed_ || (!due_.empty() && std::get<Class>(*due_.begin()) <= Class::second_try));
}

// Only the turn of a graph that has lost a sink depends on it.
bool Queue::are_chains_out(std::span<const Task> tasks) const {
  const auto is_out = [](const auto& entry) { return entry.second.is_out; };
  return std::ranges::any_of(tasks, &Need::has_lost_a_sink, &Task::need) && std::ranges::any_of(entries_, is_out);
}

// Of the chains that are due and have no grant that works, together with so many others.
bool Queue::are_many(const ledger::Ledger& ledger, Class last, std::size_t others) const {
  std::size_t weight = others;
  for (const Urgency& next : due_) {
    if (weight > sizes_.few || std::get<Class>(next) > last) break;
    weight += weight_of(ledger.plant(), *ledger.find(std::get<std::string>(next))->spec);
  }
  return weight > sizes_.few;
}

std::size_t Queue::count_waiting() const {
  return parked_[0].ids.size() +
         std::ranges::count(entries_ | std::views::values, Entry::Stage::awaits_verdict, &Entry::stage);
}

bool Queue::any_awaits_a_pass() const {
  return std::any_of(due_.begin(), due_.lower_bound({Class::first_try, INT32_MIN, 0, ""}),
                     [&](const Urgency& one) { return entries_.at(std::get<std::string>(one)).awaits_a_pass(); });
}

// Among many, a further search for one that has had its turn must not hold up those that have not.
const Queue::Urgency* Queue::first_without_a_turn() const {
  if (entries_.size() <= sizes_.few) return nullptr;
  const auto end = due_.lower_bound({Class::second_try, INT32_MIN, 0, ""});
  const auto found = std::find_if(
      due_.begin(), end, [&](const Urgency& one) { return !entries_.at(std::get<std::string>(one)).has_had_its_turn; });
  return found != end ? &*found : nullptr;
}

void Queue::rest(const std::string& id, HostTime until) {
  entries_.at(id).stage = Entry::Stage::parked;
  doubtful_.insert(id);
  doubts_end_ = std::min(doubts_end_, until);
}

// Those on a failing program get no results at all, so they do not wait.
void Queue::rest_escapes_beyond_budget(const ledger::Ledger& ledger, HostTime now) {
  if (!time_passes_) return;
  for (auto next = due_.begin(); next != due_.end() && std::get<Class>(*next) == Class::escape;) {
    const std::string& id = std::get<std::string>(*next);
    if (const HostTime allowed_at = escapes_.allowed_at(id); now < allowed_at && ledger.find(id)->degraded) {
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
std::vector<HitChain> Queue::hit_chains(const ledger::Ledger& ledger, std::span<const Task> tasks) {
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

Round::Options Queue::options_for(const ledger::Ledger& ledger, const Urgency& next) const {
  const Class rank = std::get<Class>(next);
  const ledger::Tables& tables = ledger.tables();
  const Entry& first = entries_.at(std::get<std::string>(next));
  const bool is_decisive = rank == Class::last_chance || rank == Class::candidate;
  Round::Options options{.kind = is_decisive || first.refused ? Round::Kind::sifted_solve : Round::Kind::solve};
  const Class last_out = rank == Class::waiting_retry ? rank : Class::carried;
  // One tight place can close a trunk to all the others. The last few may have it.
  options.leaves_headroom = rank == Class::explanation || are_many(ledger, last_out, count_waiting());
  // At the final verdict too the free room comes first, since a solve takes long for each chain that it places.
  const bool is_pass =
      rank <= last_out && are_many(ledger, last_out, 0) && (rank != Class::last_chance || any_awaits_a_pass());
  if (is_pass || rank == Class::last_chance) {
    options.poor = parts_where(tables, works_poorly);
    options.has_poor_ways = std::ranges::count(tables.bad_ways, Condition::degraded, &ledger::BadWay::condition) > 0;
  }
  if (is_pass) {
    options.kind = Round::Kind::pass;
    return options;
  }
  if (time_passes_ && is_decisive) options.doubted = parts_where(tables, is_in_doubt);
  if (time_passes_) options.next_drained_us = ledger.next_drained();
  const auto last_chances = std::ranges::distance(due_.begin(), due_.lower_bound({Class::first_try, INT32_MIN, 0, ""}));
  options.explains = explanations_left_ > 0 && std::cmp_less_equal(last_chances, kSmallRound);
  options.is_homecoming = is_homecoming_ && rank == Class::retry;
  if (rank == Class::explanation) options.opened = opened_;
  return options;
}

void Queue::prepare_pass(const ledger::Ledger& ledger, std::span<const Task> tasks, Round::Options& options) {
  if (const std::vector<HitChain> hit = hit_chains(ledger, tasks); !hit.empty())
    options.settles_up_to = ledger::priority_of(*hit.back().chain);
  for (const std::string& id : flagged_) {
    if (!entries_.contains(id)) options.displaced.push_back(ledger.find(id));
  }
  for (const auto& [id, entry] : entries_) {
    // A search for anything but a path builds on the chain's grants.
    const bool keeps_grants = entry.stage == Entry::Stage::planning && (!entry.is_out || std::get<4>(entry.need) > 0);
    if ((entry.is_out || flagged_.contains(id)) && !keeps_grants) options.displaced.push_back(ledger.find(id));
  }
}

std::vector<Task> Queue::take_tasks(const ledger::Ledger& ledger, Class rank, bool skips_rechecks, HostTime now,
                                    Round::Options& options) {
  const ledger::Tables& tables = ledger.tables();
  const bool is_pass = options.kind == Round::Kind::pass;
  // Retries see the same room only if they are in one round.
  const std::size_t most = is_pass                                          ? SIZE_MAX
                           : rank <= Class::carried || rank == Class::retry ? kLargestRound
                                                                            : kSmallRound;
  const Micros now_us = tables.time_us + (noted_us_ == tables.time_us ? micros(now - noted_at_) : 0);
  std::vector<Task> tasks;
  for (auto next = due_.lower_bound({rank, INT32_MIN, 0, ""});
       next != due_.end() && std::get<Class>(*next) == rank && tasks.size() < most;) {
    Entry& entry = entries_.at(std::get<std::string>(*next));
    if (rank == Class::last_chance && (is_pass ? !entry.awaits_a_pass() : skips_rechecks && entry.has_had_its_turn)) {
      ++next;
      continue;
    }
    const ChainPtr chain = ledger.find(std::get<std::string>(*next));
    const std::optional<Need> need = rank == Class::explanation ? std::nullopt : need_of(tables, *chain);
    // A chain that is out may have a flagged repair too. It must first be known whether it keeps that.
    if (rank == Class::last_chance && !is_pass && !tasks.empty() && tasks.front().turn() < ledger::turn_of(*chain) &&
        has_flagged_repair(tables, *chain))
      break;
    if (rank == Class::explanation ? !chain->over() : !need) {
      next = due_.erase(next);  // `remove` would do that too, and leave no iterator of the tree valid
      remove(chain->id());
      continue;
    }
    if (entry.failed_checks > 0 && !tasks.empty()) break;
    if (need && (rank == Class::last_chance || need->is_last_chance()) && !entry.waits_until)
      entry.waits_until = now + patience_with_doubt(tables, *need, entry.needs_since_us, now_us);
    if (time_passes_ && need && may_be_a_silence(*need) && !entry.waits_until)
      entry.waits_until = now + timers::kMostPatience;
    tasks.push_back(
        {chain, need.value_or(Need{.version = &chain->committed()}), now < entry.waits_until.value_or(now)});
    tasks.back().grants = entry.draft;
    entry.stage = Entry::Stage::planning;
    next = due_.erase(next);
    if (entry.failed_checks >= kChecksToBlame && need && need->is_last_chance()) {
      options.kind = Round::Kind::give_up;
      tasks.back().why =
          make_refusal(Reason::search_gave_up, "a fault in the controller, which its log names, ended the search");
    }
    if (entry.failed_checks > 0) break;
  }
  if (rank == Class::last_chance && !is_pass && !tasks.empty()) options.hit = hit_chains(ledger, tasks);
  if (options.kind == Round::Kind::pass && !tasks.empty()) prepare_pass(ledger, tasks, options);
  if (rank == Class::escape || rank == Class::protection) options.untried = await_untried(ledger, tasks, now);
  if (!options.untried.empty()) options.kind = Round::Kind::sifted_solve;
  return tasks;
}

std::shared_ptr<Round> Queue::next_round(const ledger::Ledger& ledger, HostTime now) {
  if (round_) return nullptr;
  const ledger::Tables& tables = ledger.tables();
  if (now >= doubts_end_) wake_doubtful();
  if (std::exchange(plant_version_, tables.plant_version) != tables.plant_version) {
    wake_cut_off();
    for (auto& [id, entry] : entries_) entry.draft.clear();
  }
  rest_escapes_beyond_budget(ledger, now);
  wake_parked(tables, now);
  if (!has_due()) return nullptr;
  const Urgency* waiting = first_without_a_turn();
  const Urgency& next = waiting != nullptr ? *waiting : *due_.begin();
  const Class rank = std::get<Class>(next);
  Round::Options options = options_for(ledger, next);
  std::vector<Task> tasks = take_tasks(ledger, rank, waiting != nullptr, now, options);
  const auto weigh = [&](const Task& task) { return weight_of(ledger.plant(), task.need.spec()); };
  options.explains =
      options.explains &&
      options.hit.size() + std::transform_reduce(tasks.begin(), tasks.end(), std::size_t{0}, std::plus(), weigh) <=
          kMostWeightExplained;
  options.is_brief =
      rank == Class::first_try || rank == Class::escape || options.leaves_headroom || tasks.size() > sizes_.few;
  options.spares_the_hit = options.hit.size() > sizes_.few;
  options.are_chains_out = are_chains_out(tasks);
  round_ = {rank, now, counts_of(tables), tables.revision, false, options.is_homecoming};
  round_->is_small = options.kind != Round::Kind::pass && !options.leaves_headroom;
  round_->only_rechecks =
      std::ranges::all_of(tasks, [&](const Task& task) { return entries_.at(task.chain->id()).has_had_its_turn; });
  return std::make_shared<Round>(tables, std::move(tasks), std::move(options));
}

void Queue::park(const Plant& plant, const Task& task, const Started& round) {
  const std::size_t line = task.need.is_waiting() ? 0 : 1;
  Entry& entry = entries_.at(task.chain->id());
  entry.stage = Entry::Stage::parked;
  entry.refused |= entry.draft.empty();
  // Another search would not see the others' drafts, and would take their room. Across passive switches those seldom
  // find other room, and the searches are dear.
  if (line == 0 && entry.has_had_its_turn && !task.need.is_final() && plant.has_segments())
    return void(entry.stage = Entry::Stage::awaits_verdict);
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

void Queue::on_round(const ledger::Ledger& ledger, const Round& round, bool waits, HostTime now) {
  const Started started = std::exchange(round_, std::nullopt).value();
  const auto count = [&](Result result) { return std::ranges::count(round.tasks(), result, &Task::result); };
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
  for (const Task& task : round.tasks()) {
    const std::string& id = task.chain->id();
    const ChainPtr chain = ledger.find(id);
    Entry& entry = entries_.at(id);
    if (task.result != Result::untried) entry.failed_checks = 0;
    const bool is_draft = task.result == Result::placed && task.is_ahead && chain && !has_its_grants(task, *chain);
    const bool refused = task.result == Result::no_room || task.result == Result::cut_off;
    // A search in the present room says nothing against a place that was planned ahead.
    if (task.result != Result::untried && (round.is_pass() || !refused || task.need.is_final()))
      entry.draft = is_draft ? task.grants : job_pool::Grants();
    if (task.result == Result::placed) entry.lacks_free_room = entry.has_had_its_turn = false;
    entry.lacks_free_room |= refused && round.is_pass();
    const bool was_held = task.result == Result::placed && (waits || was_in_vain);
    // It ends the need one way or the other.
    const bool is_decisive = task.need.is_last_chance() || (task.promotes && task.need.is_final()) ||
                             (was_held && task.need.has_last_resort());
    const bool goes_to_the_solve = refused && round.is_pass() && task.need.is_last_chance();
    const bool has_moved = task.result == Result::placed && chain != task.chain && !is_draft;
    if (has_moved && task.need.kind == Need::escape) escapes_.spend(id, now);
    if (has_moved) {
      entry = {.urgency = entry.urgency};  // whatever it needs now is a new need
    } else if (task.result == Result::in_doubt && !started.parts_changed) {
      rest(id, task.awaits_drains ? now + kRestInVain : round.keeps_room() ? untried_until_ : *entry.waits_until);
    } else if (!task.only_explains() && !is_decisive && (refused || was_held || (is_draft && !started.parts_changed))) {
      park(ledger.plant(), task, started);
    } else if (was_held || (refused && was_in_vain && !goes_to_the_solve)) {
      rest(id, now + kRestInVain);
    } else {
      // It was not tried, or it lost a race.
      entry.stage = Entry::Stage::due;
      entry.refused |= refused;
      due_.insert(entry.urgency);
    }
    gives_up_at_ = std::min(gives_up_at_, end_of(entry));
    chain ? on_change(ledger.tables(), *chain) : remove(id);
    if (has_moved && !waits) rest_if_circling(task, now);
  }
  if (unexplained_.empty()) opened_ = {};
}

}  // namespace hollowmere::repair

#include "ends/host_pact.h"

#include <algorithm>
#include <tuple>

namespace hollowmere::carrier {
namespace {

// So that the news of any end fits in a datagram.
constexpr std::size_t kMostStints = 16;
constexpr std::size_t kRoomForNews = protocol::kMaxDatagramBytes - 120;
// Agents whose clocks differ by more have stepped.
constexpr Micros kMostClockLead = 100 * kMillisecond;

// It does not depend on the numbers, so news that has fitted in one word fits in the next.
std::size_t most_bytes_of(const protocol::EndNews& news) {
  return 122 + news.chain.size() + 48 * (news.stints.size() + (news.parts || news.cycles ? 1 : 0));
}

bool has(const std::vector<NodeIndex>& nodes, NodeIndex node) { return std::ranges::count(nodes, node) > 0; }

// Null before the first.
const Stint* stint_at(std::span<const Stint> stints, Micros at_us) {
  const auto next = std::ranges::upper_bound(stints, at_us, {}, &Stint::from_us);
  return next == stints.begin() ? nullptr : &*std::prev(next);
}

// By host, the first instance that it may take for its own if it has not heard of `after`. It may know `before`, or a
// list between the two, in which a stint that `before` lacks was the last.
std::map<NodeIndex, Micros> losses_between(std::span<const Stint> before, std::span<const Stint> after) {
  std::map<NodeIndex, Micros> losses;
  const auto lose = [&](NodeIndex host, Micros at_us) {
    Micros& first_us = losses.try_emplace(host, at_us).first->second;
    first_us = std::min(first_us, at_us);
  };
  for (const std::span<const Stint> stints : {before, after}) {
    for (const Stint& stint : stints) {
      const Stint* was = stint_at(before, stint.from_us);
      const Stint* is = stint_at(after, stint.from_us);
      if (was != nullptr && is != nullptr && was->host != is->host) lose(was->host, stint.from_us);
    }
  }
  for (std::size_t next = 1; next < after.size(); ++next) {
    if (std::ranges::count(before, after[next].from_us, &Stint::from_us) == 0)
      lose(after[next - 1].host, after[next].from_us);
  }
  return losses;
}

// Of the stint that takes the instances from that host at that instant, or 0.
Micros lead_of(NodeIndex host, Micros lost_us, std::span<const Stint> stints) {
  const auto next = std::ranges::find(stints, lost_us, &Stint::from_us);
  return next != stints.end() && next != stints.begin() && std::prev(next)->host == host ? next->former_lead_us : 0;
}

// Only a clock that has jumped ahead serves such an instance, and no line must stand still until that time.
bool is_far_ahead(const Instance& instance, Micros now_us) {
  return instance.start_us - (instance.end_us - instance.start_us) > now_us + kSecond;
}

template <class Told>
void keep_later(std::optional<Told>& kept, const std::optional<Told>& other) {
  if (other && (!kept || other->until_us > kept->until_us)) kept = other;
}

bool is_sound(const protocol::EndNews& news, Micros now_us) {
  const auto is_in_range = [&](const Stint& one) {
    return one.end == news.end && is_instant(one.from_us) && is_instant(one.after_us) && one.former_lead_us >= 0;
  };
  return news.version.ledger_us <= now_us + kMostClockLead && !news.stints.empty() &&
         most_bytes_of(news) <= kRoomForNews && std::ranges::all_of(news.stints, is_in_range) &&
         std::ranges::is_sorted(news.stints, {}, &Stint::from_us) && is_instant(news.served_us) &&
         is_instant(news.served_cycle_from_us) && is_instant(news.served_cycle_until_us) &&
         is_instant(news.backlog_until_us);
}

}  // namespace

void HostPact::set_hosts(std::map<NodeIndex, Hosts> hosts, const Moment& now) {
  if (!began_local_) began_local_ = now.local;
  if (hosts == hosts_) return;
  hosts_ = std::move(hosts);
  auto known = std::exchange(lines_, {});
  for (const auto& [device, both] : hosts_) {
    for (const NodeIndex own : both.own) {
      for (const NodeIndex far : both.far) {
        lines_.insert(known.extract({own, far}));
        // The process before this one may just have answered that host.
        lines_.try_emplace({own, far}, Line{.heard_local = now.local, .promised_local = now.local});
      }
    }
  }
  for (auto& [pair, line] : lines_) tell_all(pair, line);
}

bool HostPact::is_shared(const KeyView& key, const Pair& pair) const {
  const auto hosts = hosts_.find(key.second.device);
  return hosts != hosts_.end() && has(hosts->second.own, pair.first) && has(hosts->second.far, pair.second);
}

bool HostPact::is_own(const Stint& stint) const {
  const auto hosts = hosts_.find(stint.end.device);
  return hosts != hosts_.end() && has(hosts->second.own, stint.host);
}

bool HostPact::is_undisputed(const KeyView& key) const {
  const auto found = ends_.find(key);
  return found == ends_.end() ||
         (found->second.ousted.empty() &&
          std::ranges::all_of(found->second.stints, [this](const Stint& stint) { return is_own(stint); }));
}

std::span<const Stint> HostPact::stints_of(const Key& key) const {
  const auto found = ends_.find(key);
  return found == ends_.end() ? std::span<const Stint>() : found->second.stints;
}

void HostPact::set(const protocol::SetStints& news, const Moment& now) {
  std::map<HostedEnd, std::vector<Stint>> by_end;
  for (const Stint& stint : news.stints) by_end[stint.end].push_back(stint);
  for (auto left = ends_.lower_bound({news.chain, {}}); left != ends_.end() && left->first.first == news.chain;
       ++left) {
    if (by_end.contains(left->first.second) || left->second.forget_local != kNever) continue;
    forget_later(left->first, now.local);
    // The ledger has forgotten any handover that this agent has missed, so only the other hosts can tell of it.
    End& end = left->second;
    const bool may_have_missed = !news.is_next && !would_have_heard(left->first, now.local);
    end.awaits_since_local = kNever;
    end.last_informed_local = may_have_missed ? std::min(end.last_informed_local, informed_local_) : kNever;
  }
  for (auto& [hosted, stints] : by_end) {
    const Key key(news.chain, hosted);
    const protocol::StintsVersion version{news.at_us, news.revision};
    End& end = ends_[key];
    end.forget_local = kNever;
    end.own_revision = news.revision;
    const Micros since_local = news.is_next ? end.awaits_since_local : kNever;
    // Another host may have told of a later ledger than this agent's controller has.
    if (version >= end.version) adopt(key, version, std::move(stints), now, since_local);
    // Unless this agent has gone on serving the end, some host that the restored plant lacks may have.
    const Micros stops_local = restore_settles_local();
    if (now.local < stops_local && end.served.end_us < now.plant - micros(timers::kPromise))
      end.ousted.push_back({protocol::kUnknownHost, -kNever, stops_local});
    end.awaits_since_local = news.awaits_repair ? std::min(since_local, now.local) : kNever;
    end.last_informed_local = news.awaits_repair ? std::min(end.last_informed_local, informed_local_) : kNever;
  }
}

Micros HostPact::restore_settles_local() const {
  return silent_by({.promised_local = restored_local_, .echoed_local = restored_local_}, restored_local_);
}

void HostPact::infer(const Key& key, Micros from_us, Micros until_us, Micros after_us, const Moment& now) {
  const auto found = ends_.find(key);
  const auto hosts = hosts_.find(key.second.device);
  if (found == ends_.end() || hosts == hosts_.end() || until_us <= from_us) return;
  const End& end = found->second;
  std::vector<Stint> stints = end.stints;
  std::erase_if(stints, [&](const Stint& one) {
    return one.from_us < until_us && (one.from_us > from_us || (one.from_us == from_us && !is_own(one)));
  });
  if (const Stint* first = stint_at(stints, from_us); first == nullptr || !is_own(*first))
    stints.push_back({key.second, hosts->second.own.front(), from_us, after_us});
  if (const Stint* last = stint_at(end.stints, until_us);
      until_us != kNever && last != nullptr && last->from_us != until_us && !is_own(*last))
    stints.push_back({key.second, last->host, until_us});
  std::ranges::sort(stints, {}, &Stint::from_us);
  if (stints != end.stints) adopt_own(key, std::move(stints), now);
}

void HostPact::adopt_own(const Key& key, std::vector<Stint> stints, const Moment& now) {
  const protocol::StintsVersion last = ends_.at(key).version;
  adopt(key, {last.ledger_us, last.revision, last.inferences + 1, boot_}, std::move(stints), now);
}

const Stint* HostPact::successor_in(const End& end) const {
  const std::vector<Stint>& stints = end.stints;
  return stints.size() >= 2 && is_own(stints[stints.size() - 2]) && !is_own(stints.back()) ? &stints.back() : nullptr;
}

void HostPact::put_off(const Key& key, Micros until_us, Micros after_us, const Moment& now) {
  const auto found = ends_.find(key);
  const Stint* next = found != ends_.end() ? successor_in(found->second) : nullptr;
  if (next == nullptr || next->from_us >= until_us) return;
  End& end = found->second;
  if (end.served_by_others.name_us > end.served.name_us) return;
  std::tie(end.kept_until_us, end.kept_after_us) = std::tie(until_us, after_us);
  std::vector<Stint> stints = end.stints;
  stints.back().after_us = std::max(after_us, next->after_us + until_us - next->from_us);
  stints.back().from_us = until_us;
  adopt_own(key, std::move(stints), now);
}

void HostPact::keep_sinks(const std::string& chain, const Moment& now) {
  const auto own = std::ranges::subrange(ends_.lower_bound({chain, {}}), ends_.lower_bound({chain + '\0', {}}));
  Micros until_us = -kNever;
  for (const auto& [key, end] : own) {
    const Stint* next = key.second.is_source ? successor_in(end) : nullptr;
    if (next != nullptr && next->from_us <= end.served.name_us) until_us = std::max(until_us, end.served.end_us);
  }
  for (const auto& [key, end] : own) {
    if (!key.second.is_source) put_off(key, std::max(until_us, end.kept_until_us), end.kept_after_us, now);
  }
}

bool HostPact::has_passed_on(const Key& key, Micros name_us) const {
  const auto found = ends_.find(key);
  const Stint* next = found != ends_.end() ? successor_in(found->second) : nullptr;
  return next != nullptr && next->from_us <= name_us;
}

bool HostPact::is_ahead_of_controller(const Key& key) const {
  const auto found = ends_.find(key);
  return found != ends_.end() && found->second.version.revision > found->second.own_revision;
}

// Returns whether the stints have changed.
bool HostPact::adopt(const Key& key, protocol::StintsVersion version, std::vector<Stint> stints, const Moment& now,
                     Micros warned_local) {
  if (stints.size() > kMostStints) stints.erase(stints.begin() + 1, stints.end() - (kMostStints - 1));
  End& end = ends_[key];
  end.version = version;
  if (stints == end.stints) return false;
  std::erase_if(end.ousted,
                [&](const Ousted& one) { return one.stops_local < now.local - micros(timers::kStintsKeptFor); });
  const std::map<NodeIndex, Micros> losses = losses_between(end.stints, stints);
  for (auto& [pair, line] : lines_) {
    if (!is_shared(key, pair)) continue;
    tell(line, key);
    const auto loss = losses.find(pair.second);
    if (loss == losses.end()) continue;
    // A new process also finds handovers that are long past.
    const Micros age_us = end.stints.empty() ? now.plant - loss->second - micros(timers::kPromise) : 0;
    const Micros decided_local = std::min(warned_local, now.local - std::max<Micros>(0, age_us));
    end.ousted.push_back(
        {pair.second, loss->second, silent_by(line, decided_local), lead_of(pair.second, loss->second, stints)});
  }
  // A restore can take instances from a node that is no longer a host. It gets no answer now, and so falls silent.
  for (const auto& [host, from_us] : losses) {
    const auto hosts = hosts_.find(key.second.device);
    if (end.stints.empty() || hosts == hosts_.end() || has(hosts->second.own, host) || has(hosts->second.far, host))
      continue;
    end.ousted.push_back(
        {host, from_us, silent_by({.promised_local = now.local, .echoed_local = now.local}, now.local), 0});
  }
  end.stints = std::move(stints);
  return true;
}

// When the far host stops by the first rule, unless it hears of what the ledger had decided by then. This agent's
// answers from now on have that news, and so do those of a controller once it cannot lag so far behind.
Micros HostPact::silent_by(const Line& line, Micros decided_local) {
  const Micros informed_local = decided_local + micros(timers::kOverdueAfter);
  const Micros lease_us = line.echoed_local < informed_local - kLongApart ? kLongLease : kLease;
  return std::max(line.promised_local + kPromise, informed_local + lease_us) + micros(timers::kSwitchMargin);
}

void HostPact::Line::forget(const Key& key) {
  for (std::deque<Untold>* all : {&untold, &read})
    std::erase_if(*all, [&](const Untold& one) { return one.key == key; });
}

// Behind other news it waits for the echo of that, so a large table causes no flood.
void HostPact::tell(Line& line, const Key& key) {
  line.forget(key);
  line.is_due |= line.untold.empty();
  line.untold.push_back({key});
}

void HostPact::tell_all(const Pair& pair, Line& line) {
  line.untold.clear();
  line.read.clear();
  for (const auto& [key, end] : ends_) {
    if (is_shared(key, pair)) line.untold.push_back({key});
  }
}

std::vector<std::string> HostPact::hear(const protocol::HostWord& word, const Moment& now) {
  const Pair pair(word.to, word.from);
  const auto is_usable = [&](const protocol::EndNews& news) { return is_sound(news, now.plant); };
  if (!is_instant(word.began_us) || !std::ranges::all_of(word.news, is_usable)) return {};
  const auto found = lines_.find(pair);
  if (found == lines_.end()) return {};
  Line& line = found->second;
  const bool is_new_process = std::exchange(line.far_boot, word.boot) != word.boot;
  if (is_new_process) {
    line.far_promise_local.reset();
    for (auto& [key, end] : ends_) end.far_backlogs.erase(word.from);
    tell_all(pair, line);
  }
  line.heard_local = now.local;
  // A word comes by several routes.
  if (is_new_process || word.sent_local > line.far_sent_local) {
    line.far_sent_local = word.sent_local;
    line.is_due |= word.wants_answer;
    // A host that is deaf goes on asking, and a promise that it never gets would still hold up its successor.
    if (word.echo_boot == boot_ && word.echo_local > now.local - micros(timers::kMaxLag)) {
      line.far_promise_local = word.sent_local;
      line.promised_local = now.local;
    }
  }
  std::vector<std::string> changed;
  for (const protocol::EndNews& news : word.news) {
    const Key key(news.chain, news.end);
    if (!is_shared(key, pair)) continue;
    if (take(news, line, now)) changed.push_back(news.chain);
    Backlog& backlog = ends_.at(key).far_backlogs[word.from];
    if (word.sent_local > backlog.told_local)
      backlog = {word.sent_local, news.backlog_until_us, backlog.waits_until_us};
  }
  if (word.echo_boot != boot_ || word.echo_local > line.sent_local) return changed;
  line.echoed_local = std::max(line.echoed_local, word.echo_local);
  for (; !line.untold.empty() && line.untold.front().first_sent_local <= word.echo_local; line.untold.pop_front()) {
    End& end = ends_.at(line.untold.front().key);
    end.far_backlogs[word.from].waits_until_us = end.backlog_until_us;
    line.read.push_back(std::move(line.untold.front()));
    line.is_due |= line.untold.back().first_sent_local == kNever;
  }
  if (word.is_complete) take_answer(word, line, now);
  return changed;
}

// The far host has read this agent's words up to the echo, and has left nothing unsaid.
void HostPact::take_answer(const protocol::HostWord& word, Line& line, const Moment& now) {
  line.answered_local = std::max(line.answered_local, std::min(word.echo_local, word.promise_local.value_or(-kNever)));
  for (; !line.read.empty() && line.read.front().first_sent_local <= word.echo_local; line.read.pop_front()) {
    for (Ousted& ousted : ends_.at(line.read.front().key).ousted) {
      if (ousted.host == word.from)
        ousted.stops_local = std::min({ousted.stops_local, now.local, now.local - (now.plant - word.began_us)});
    }
  }
}

bool HostPact::take(const protocol::EndNews& news, Line& line, const Moment& now) {
  const Key key(news.chain, news.end);
  const auto [found, is_new] = ends_.try_emplace(key);
  End& end = found->second;
  if (is_new) forget_later(key, now.local);
  Instance served;
  std::tie(served.name_us, served.start_us, served.end_us) =
      std::tie(news.served_us, news.served_cycle_from_us, news.served_cycle_until_us);
  if (news.served_us != 0 && served.name_us > end.served_by_others.name_us && !is_far_ahead(served, now.plant))
    end.served_by_others = served;
  keep_later(end.told_by_others.parts, news.parts);
  keep_later(end.told_by_others.cycles, news.cycles);
  if (is_new || news.version > end.version) return adopt(key, news.version, news.stints, now);
  // While the newer list is on its way, repeats of the older one must not keep it from being echoed.
  if (news.stints != end.stints && std::ranges::count(line.untold, key, &Untold::key) == 0) tell(line, key);
  return false;
}

void HostPact::note_backlog(const Key& key, Micros until_us) {
  const auto found = ends_.find(key);
  if (found == ends_.end() || std::exchange(found->second.backlog_until_us, until_us) == until_us) return;
  for (auto& [host, far] : found->second.far_backlogs) far.waits_until_us = std::min(far.waits_until_us, until_us);
  tell_at_once(key);
}

void HostPact::hand_on(const Key& key, const Told& told) {
  const auto found = ends_.find(key);
  if (found != ends_.end() && std::exchange(found->second.told, told) != told) tell_at_once(key);
}

HostPact::Told HostPact::handed_on(const Key& key) const {
  const auto found = ends_.find(key);
  return found == ends_.end() ? Told() : found->second.told_by_others;
}

void HostPact::tell_at_once(const Key& key) {
  for (auto& [pair, line] : lines_) {
    if (!is_shared(key, pair)) continue;
    tell(line, key);
    line.is_due = true;
  }
}

// A host that has died takes its program's results with it.
bool HostPact::is_behind_backlog(const Key& key, const Moment& now) const {
  const auto found = ends_.find(key);
  const auto hosts = hosts_.find(key.second.device);
  if (found == ends_.end() || hosts == hosts_.end()) return false;
  return std::ranges::any_of(found->second.far_backlogs, [&](const auto& one) {
    const auto line = lines_.find({hosts->second.own.front(), one.first});
    return now.plant <= one.second.until_us && line != lines_.end() &&
           line->second.heard_local > now.local - micros(timers::kOverdueAfter);
  });
}

// The counterpart of is_behind_backlog. Only a host that is to follow this one waits, and only for what it has read.
Micros HostPact::awaited_until(const KeyView& key, const Moment& now) const {
  const auto found = ends_.find(key);
  if (found == ends_.end() || found->second.backlog_until_us == 0) return -kNever;
  const End& end = found->second;
  Micros until_local = end.backlog_until_us - now.plant + now.local;
  for (const auto& [pair, line] : lines_) {
    const auto follows = [&, far = pair.second](const Stint& one) {
      return one.host == far && one.from_us > end.served.name_us;
    };
    if (!is_shared(key, pair) || std::ranges::none_of(end.stints, follows)) continue;
    const auto far = end.far_backlogs.find(pair.second);
    if (far == end.far_backlogs.end()) return -kNever;
    until_local = std::min({until_local, line.echoed_local + micros(timers::kOverdueAfter),
                            far->second.waits_until_us - now.plant + now.local});
  }
  return until_local;
}

void HostPact::speak(const Moment& now, std::vector<protocol::HostWord>& words) {
  for (auto& [pair, line] : lines_) {
    const bool is_due = line.is_due || (!ends_.empty() && line.sent_local <= now.local - kWordEvery);
    if (is_due) words.push_back(word_for(pair, line, now));
  }
}

protocol::HostWord HostPact::word_for(const Pair& pair, Line& line, const Moment& now) {
  const bool is_on_the_beat = line.sent_local <= now.local - kWordEvery;
  line.is_due = false;
  line.sent_local = std::max(now.local, line.sent_local + 1);
  protocol::HostWord word{.from = pair.first,
                          .to = pair.second,
                          .boot = boot_,
                          .began_us = std::max<Micros>(0, now.plant - (now.local - began_local_.value_or(now.local))),
                          .sent_local = line.sent_local,
                          .echo_boot = line.far_boot,
                          .echo_local = line.far_sent_local,
                          .promise_local = line.far_promise_local};
  std::size_t bytes = 0;
  for (Untold& untold : line.untold) {
    const End& end = ends_.at(untold.key);
    protocol::EndNews news{untold.key.first, untold.key.second, end.version, end.stints};
    if (end.served.name_us != -kNever) {
      std::tie(news.served_us, news.served_cycle_from_us, news.served_cycle_until_us) =
          std::tie(end.served.name_us, end.served.start_us, end.served.end_us);
    }
    news.backlog_until_us = end.backlog_until_us;
    news.parts = end.told.parts;
    news.cycles = end.told.cycles;
    bytes += most_bytes_of(news);
    if (bytes > kRoomForNews) break;
    untold.first_sent_local = std::min(untold.first_sent_local, line.sent_local);
    word.news.push_back(std::move(news));
  }
  word.is_complete = word.news.size() == line.untold.size();
  // A host that has no stints only answers.
  word.wants_answer =
      !word.news.empty() || (is_on_the_beat && !ends_.empty() && line.echoed_local < now.local - 2 * kWordEvery);
  return word;
}

void HostPact::forget_later(const Key& key, Micros now_local) {
  to_forget_.emplace_back(ends_.at(key).forget_local = now_local + micros(timers::kStintsKeptFor), key);
}

void HostPact::note_time(const Moment& now) {
  for (; !to_forget_.empty() && to_forget_.front().first <= now.local; to_forget_.pop_front()) {
    const auto found = ends_.find(to_forget_.front().second);
    if (found == ends_.end() || found->second.forget_local > now.local) continue;
    for (auto& [pair, line] : lines_) line.forget(found->first);
    ends_.erase(found);
  }
}

// When plant time has gone back, the ledger's next versions are below those from before.
void HostPact::on_clock_step(const Moment& now) {
  for (auto& [key, end] : ends_) {
    if (end.version.ledger_us > now.plant) end.version = {};
    end.kept_until_us = -kNever;
    end.kept_after_us = 0;
    end.told = end.told_by_others = {};
    for (Instance* served : {&end.served, &end.served_by_others}) {
      if (is_far_ahead(*served, now.plant)) *served = {};
    }
  }
}

Micros HostPact::sure_until(const KeyView& key) const {
  const auto found = ends_.find(key);
  if (found == ends_.end()) return kNever;
  return answered_until(key.second.device, std::min(informed_local_, found->second.last_informed_local));
}

Micros HostPact::answered_until(NodeIndex device, Micros informed_local) const {
  const auto hosts = hosts_.find(device);
  if (hosts == hosts_.end()) return kNever;
  Micros until_local = kNever;
  for (const NodeIndex far : hosts->second.far) {
    const Line& line = lines_.at({hosts->second.own.front(), far});
    const Micros lease_us = line.heard_local + kLongApart < informed_local ? kLongLease : kLease;
    until_local = std::min(until_local, std::max(line.answered_local + kPromise, informed_local + lease_us));
  }
  return until_local;
}

bool HostPact::is_contested(const KeyView& key, Micros name_us, Micros now_local) const {
  const auto found = ends_.find(key);
  return found != ends_.end() && std::ranges::any_of(found->second.ousted, [&](const Ousted& one) {
           return one.from_us <= name_us && now_local < one.stops_local;
         });
}

bool HostPact::may_be_served_elsewhere(const KeyView& key, const Instance& instance, const Moment& now) const {
  const auto found = ends_.find(key);
  if (found == ends_.end()) return false;
  const End& end = found->second;
  const auto may_serve_it = [&](const Ousted& one) {
    // A source has its turn a cycle ahead of its release, and the other host's grant may have any phase.
    const Micros lead_us = !key.second.is_source ? 0
                           : one.lead_us > 0     ? one.lead_us
                                                 : instance.end_us - instance.start_us;
    const Micros earliest_local = instance.start_us - lead_us - (now.plant - now.local);
    return one.from_us <= instance.name_us && std::min(earliest_local, now.local) < one.stops_local;
  };
  return !instance.follows(end.served_by_others) || std::ranges::any_of(end.ousted, may_serve_it);
}

bool HostPact::serve(const KeyView& key, const Instance& instance, const Moment& now) {
  const auto found = ends_.find(key);
  if (found == ends_.end()) return true;
  if (!would_have_heard(key, now.local) || may_be_served_elsewhere(key, instance, now)) return false;
  if (instance.name_us > found->second.served.name_us) found->second.served = instance;
  return true;
}

}  // namespace hollowmere::carrier

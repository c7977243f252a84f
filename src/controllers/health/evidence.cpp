#include "health/evidence.h"

#include <algorithm>
#include <tuple>

#include "model/hosted.h"
#include "protocol/relay_proof.h"

namespace hollowmere::health {
namespace {

using protocol::LinkReport;
using protocol::LinkState;

constexpr Duration kShortestWarning = std::chrono::milliseconds(500);  // after a surprise

// Sorted, and without what the node cannot have.
AttachedPrograms own_programs(const Plant& plant, NodeIndex node, const std::vector<AttachedProgram>& by_witness) {
  constexpr std::size_t kMostOnANode = 4'096;
  constexpr std::size_t kLongestName = 256;
  AttachedPrograms own;
  for (AttachedProgram program : std::ranges::equal_range(by_witness, node, {}, &AttachedProgram::witness)) {
    if (program.node >= plant.nodes().size() || !may_run_on(plant, program.node, node)) continue;
    const NodeKind kind = plant.nodes()[program.node].kind;
    const bool is_end = program.role == ProgramRole::source || program.role == ProgramRole::sink;
    const bool fits = kind == NodeKind::edge ? program.role == ProgramRole::stage : kind == NodeKind::device && is_end;
    if (!fits || program.processes < 0 || !is_instant(program.since_us) || program.name.size() > kLongestName ||
        own.all.size() == kMostOnANode) {
      continue;
    }
    program.condition = Condition::healthy;
    own.set(program);
  }
  return own;
}

bool say_the_same(const Testimony& a, const Testimony& b) {
  const auto gist_in = [](const Testimony& testimony) {
    return [&testimony](const LinkReport& report) {
      const Duration age = testimony.sent() - plant_time(report.since_us);
      return std::tuple(report.link, report.way, report.state, age < timers::kHeartbeatEvery, condition_after(age));
    };
  };
  const auto count_in = [](const Testimony& testimony) {
    return [&testimony](const AttachedProgram& program) {
      const Duration absence = program.processes > 0 ? Duration() : testimony.sent() - plant_time(program.since_us);
      return std::tuple(program.key(), program.processes, condition_after(absence));
    };
  };
  return std::ranges::equal(a.reports, b.reports, {}, gist_in(a), gist_in(b)) &&
         std::ranges::equal(a.programs.all, b.programs.all, {}, count_in(a), count_in(b));
}

}  // namespace

bool is_own_word(const Plant& plant, const LinkReport& report) {
  if (report.link >= plant.links().size() || (report.way && report.way->last >= plant.resource_bound())) return false;
  if (!plant.has_part(link_part(report.link))) return false;
  if (report.way &&
      (part_of(report.way->first) != link_part(report.link) || plant.from(report.way->first) != report.witness))
    return false;
  const Link& link = plant.links()[report.link];
  return (link.a == report.witness || link.b == report.witness) && report.state > LinkState::up &&
         report.state <= LinkState::silent && is_instant(report.since_us);
}

const LinkReport* Testimony::report_on(LinkIndex link) const {
  const auto found = std::ranges::find(reports, link, &LinkReport::link);
  return found == reports.end() || found->way ? nullptr : &*found;
}

const LinkReport* Testimony::report_on(const Way& way) const {
  const auto found = std::ranges::lower_bound(reports, std::optional(way), {}, &LinkReport::way);
  return found == reports.end() || found->way != way ? nullptr : &*found;
}

const protocol::RelayedReport* Testimony::relayed_on(LinkIndex link, const std::optional<Way>& way,
                                                     PlantTime now) const {
  // No relayed report counts against an agent that still speaks for itself, since some have no proof.
  if (now - sent() < timers::kHeartbeatEvery * 3 / 2) return nullptr;
  const auto found = std::ranges::find_if(relayed, [&](const protocol::RelayedReport& report) {
    return report.link == link && report.way == way && now - plant_time(report.at_us) < timers::kLease;
  });
  return found == relayed.end() ? nullptr : &*found;
}

Condition condition_after(Duration silence) {
  if (silence >= timers::kFailAfter) return Condition::failed;
  return silence >= timers::kDownAfter ? Condition::down : Condition::suspect;
}

void Evidence::forget() {
  RelayKeys keys = std::move(relay_keys_);
  *this = {};
  relay_keys_ = std::move(keys);
  changes_.has_forgotten = true;
}

void Evidence::call_roll(PlantTime now) {
  dates_.back_at = dates_.called_at = dates_.last_answer = now;
  changes_.has_called_roll = true;
}

Evidence::Changes Evidence::take_changes(bool with_times) {
  Changes changes = std::exchange(changes_, {});
  changes.nodes.reserve(changed_.size());
  for (const NodeIndex node : std::exchange(changed_, {})) changes.nodes.emplace_back(of(node), places_[node]);
  if (with_times) changes.steady_sent_us = steady_sent_us_;
  changes.dates = dates_;
  return changes;
}

std::vector<NodeIndex> Evidence::follow(Changes changes) {
  if (changes.has_forgotten) *this = {};
  dates_ = changes.dates;
  if (!changes.steady_sent_us.empty()) steady_sent_us_ = std::move(changes.steady_sent_us);
  std::vector<NodeIndex> nodes;
  for (auto& [testimony, place] : changes.nodes) {
    const NodeIndex node = nodes.emplace_back(testimony.node);
    grow(std::max(node, place == kUnsteady ? node : place) + 1);
    nodes_[node] = std::move(testimony);
    places_[node] = place;
    list_reporter(node);
  }
  return nodes;
}

void Evidence::grow(std::size_t nodes) {
  while (nodes_.size() < nodes) nodes_.push_back({.node = static_cast<std::uint32_t>(nodes_.size())});
  places_.resize(nodes_.size(), kUnsteady);
  steady_.resize(nodes_.size());
  steady_nodes_.resize(nodes_.size());
  steady_sent_us_.resize(std::max(steady_sent_us_.size(), nodes_.size()), kNever);
}

Testimony& Evidence::latest(NodeIndex node) {
  Testimony& last = nodes_[node];
  if (const NodeIndex place = places_[node]; place != kUnsteady) {
    last.sent_us = steady_sent_us_[place];
    last.local_us = steady_[place].local_us;
    last.read_at = steady_[place].read_at;
  }
  return last;
}

void Evidence::unsettle(NodeIndex node) {
  changed_.insert(node);
  const NodeIndex place = places_[node];
  if (place == kUnsteady) return;
  for (const NodeIndex each : std::exchange(steady_nodes_[place], {})) {
    latest(each);
    places_[each] = kUnsteady;
    changed_.insert(each);
  }
  steady_[place] = {};
  steady_sent_us_[place] = kNever;
}

void Evidence::settle(const std::vector<NodeIndex>& nodes) {
  const NodeIndex place = nodes.front();
  const Testimony& first = nodes_[place];
  const bool has_called = std::ranges::all_of(nodes, [&](NodeIndex node) { return nodes_[node].has_called; });
  steady_[place] = {first.source, first.local_us, first.read_at, has_called};
  steady_sent_us_[place] = first.sent_us;
  steady_nodes_[place] = nodes;
  oldest_steady_us_ = std::min(oldest_steady_us_, first.sent_us);
  for (const NodeIndex node : nodes) places_[node] = place;
}

void Evidence::drop_overdue(PlantTime now) {
  const Micros overdue_us = micros(now - timers::kOverdueAfter);
  if (oldest_steady_us_ > overdue_us) return;
  oldest_steady_us_ = kNever;
  for (NodeIndex place = 0; place < steady_sent_us_.size(); ++place) {
    if (steady_sent_us_[place] <= overdue_us) unsettle(place);
    oldest_steady_us_ = std::min(oldest_steady_us_, steady_sent_us_[place]);
  }
}

// A site has 150,000 of these a second.
bool Evidence::hear(const Repeat& repeat, bool is_call, PlantTime now) {
  if (repeat.node >= steady_.size() || !is_instant(repeat.plant_us)) return false;
  Steady& agent = steady_[repeat.node];
  Micros& last_us = steady_sent_us_[repeat.node];
  const Micros sent_us = std::min(repeat.plant_us, micros(now));
  if (!agent.source.holds_for(repeat.digest, repeat.plant_us, sent_us) || repeat.local_us <= agent.local_us ||
      sent_us < last_us || now - plant_time(last_us) >= timers::kOverdueAfter || (is_call && !agent.has_called))
    return false;
  agent.local_us = repeat.local_us;
  agent.read_at = now;
  last_us = sent_us;
  dates_.newest_word = std::max(dates_.newest_word, plant_time(sent_us));
  return true;
}

void Evidence::list_reporter(NodeIndex node) {
  nodes_[node].reports.empty() ? static_cast<void>(reporters_.erase(node)) : static_cast<void>(reporters_.insert(node));
}

std::optional<PlantTime> Evidence::absent_at(NodeIndex node) const {
  const PlantTime read_until = dates_.newest_word - timers::kOverdueAfter;
  return is_informed() && of(node).sent() < read_until ? std::optional(read_until) : std::nullopt;
}

// Thousands of agents may return at once. Words only get newer, so one count answers for all of them.
bool Evidence::are_most_absent(PlantTime now) {
  if (now < half_heard_until_) return false;
  std::vector<PlantTime> words;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (of(node).exists()) words.push_back(of(node).sent());
  }
  if (words.empty()) return false;
  const auto middle = words.begin() + std::ssize(words) / 2;
  std::ranges::nth_element(words, middle);
  half_heard_until_ = *middle + timers::kOverdueAfter;
  return now >= half_heard_until_;
}

bool Evidence::may_follow_a_return(NodeIndex node, PlantTime now) const {
  return now - dates_.returned_at < timers::kLease && of(node).controller == dates_.left_controller &&
         std::chrono::abs(of(node).sent() - dates_.left_at) <= timers::kHeartbeatEvery;
}

// A calm host's first long stall looks just like its death. But hosts begin to stall together, so after a surprise on
// one, all get a heartbeat's time. Noise is expected to go on for as long again as it has lasted, so a burst, such as
// that of a load, is soon forgotten. Hosts that go on stalling are behind by then.
bool Evidence::may_be_stall(const Testimony& one, const Testimony& other, Duration silence) const {
  if (one.is_behind || other.is_behind) return silence < timers::kDownAfter;
  const Duration warned_for = kShortestWarning + (dates_.last_surprise - dates_.first_surprise);
  return silence < timers::kHeartbeatEvery &&
         one.sent() - dates_.last_surprise < std::min(warned_for, timers::kStallsFade);
}

void Evidence::note_return(const Testimony& last, PlantTime now) {
  // Words that all come late, but keep coming, are no return. The roll call would never end.
  const bool was_away = now - last.read_at >= timers::kOverdueAfter;
  if (was_away && is_informed() && are_most_absent(now)) dates_.called_at = dates_.last_answer = now;
  if (last.sent() < dates_.called_at && (!is_informed() || now - dates_.last_answer < timers::kLease))
    dates_.last_answer = now;
}

void Evidence::note_call(const protocol::Heartbeat& heartbeat, PlantTime now) {
  // An old word may come on a connection that its agent gave up while it stood in line, and the next stands there
  // still.
  const bool is_fresh = heartbeat.plant_us && *heartbeat.plant_us > micros(now - timers::kOverdueAfter);
  for (const NodeIndex node : heartbeat.links.nodes) {
    if (node >= nodes_.size() || nodes_[node].has_called) continue;
    nodes_[node].has_called = is_fresh;
    dates_.last_newcomer = now;
    changed_.insert(node);
  }
}

void Evidence::on_new_plant() {
  for (Testimony& each : nodes_) each.source = {};
  for (Steady& agent : steady_) agent.source = {};
}

bool Evidence::hear(const Plant& plant, const protocol::RelayedReport& report, PlantTime now) {
  constexpr std::size_t kMostOfANode = 256;
  grow(plant.nodes().size());
  if (report.witness >= nodes_.size() || !is_instant(report.at_us) || !is_instant(report.silent_for_us)) return false;
  Testimony& last = latest(report.witness);
  if (report.at_us <= last.sent_us || plant_time(report.at_us) > now + timers::kTick) return false;
  const auto is_alike = [&](const protocol::RelayedReport& old) {
    return old.link == report.link && old.way == report.way;
  };
  const auto known = std::ranges::find_if(last.relayed, is_alike);
  if (known != last.relayed.end() && known->at_us >= report.at_us) return false;
  const protocol::RelayKey* key = relay_keys_.of(report.witness);
  if (key == nullptr || report.proof != proof_of(report, *key)) return false;
  unsettle(report.witness);
  std::erase_if(last.relayed, [&](const protocol::RelayedReport& old) {
    return is_alike(old) || now - plant_time(old.at_us) >= timers::kLease;
  });
  if (last.relayed.size() == kMostOfANode) return false;
  last.relayed.push_back(report);
  return true;
}

// What one heartbeat says, by witness, and dated by this controller's clock.
struct Evidence::Statement {
  Statement(const Plant& plant, const protocol::Heartbeat& heartbeat, Micros sent)
      : sent_us(sent), source{heartbeat.digest, *heartbeat.plant_us - sent}, programs(heartbeat.links.programs) {
    const Duration wait = protocol::until_next_verdict(heartbeat.links, plant_time(*heartbeat.plant_us));
    if (wait != Duration(kNever)) source.ripens_us = *heartbeat.plant_us + micros(wait);
    for (LinkReport report : heartbeat.links.reports) {
      if (!is_own_word(plant, report)) continue;
      report.since_us -= source.ahead_us;
      reports.push_back(report);
    }
    std::ranges::stable_sort(
        reports, {}, [](const LinkReport& report) { return std::pair(std::uint32_t{report.witness}, report.way); });
    std::ranges::stable_sort(programs, {}, &AttachedProgram::witness);
  }

  Micros sent_us;
  Testimony::Source source;
  std::vector<LinkReport> reports;
  std::vector<AttachedProgram> programs;
};

bool Evidence::read(const Plant& plant, NodeIndex node, const Statement& statement) {
  Testimony& last = nodes_[node];
  const Micros sent_us = statement.sent_us;
  const auto own = std::ranges::equal_range(statement.reports, node, {}, &LinkReport::witness);
  Testimony word{.sent_us = sent_us,
                 .reports = {own.begin(), own.end()},
                 .programs = own_programs(plant, node, statement.programs)};
  for (AttachedProgram& program : word.programs.all)
    program.since_us = std::min(program.since_us - statement.source.ahead_us, sent_us);
  const bool changed = !say_the_same(last, word);
  for (const LinkReport& report : last.reports) {
    if (report.state != LinkState::silent) continue;
    const LinkReport* next = report.way ? word.report_on(*report.way) : word.report_on(report.link);
    if (next == nullptr) ended_silences_.emplace_back(sent_us - report.since_us);
    if (next == nullptr || next->state != LinkState::silent) last.regained_us = sent_us;
  }
  last.reports = std::move(word.reports);
  list_reporter(node);
  last.programs = std::move(word.programs);
  last.source = statement.source;
  return changed;
}

bool Evidence::hear(const Plant& plant, std::uint64_t boot, const protocol::Heartbeat& heartbeat, PlantTime now) {
  if (!heartbeat.plant_us || !is_instant(*heartbeat.plant_us)) return false;
  // A clock that is ahead buys no longer lease, and the ages of its silences stay what they are.
  const Micros sent_us = std::min(*heartbeat.plant_us, micros(now));
  grow(plant.nodes().size());
  std::optional<Statement> statement;
  bool changed = false;
  std::size_t heard = 0;
  for (const NodeIndex node : heartbeat.links.nodes) {
    if (node >= plant.nodes().size()) continue;
    Testimony& last = latest(node);
    // An agent's plant time can step back, and its own clock cannot.
    const bool same_clock = last.boot == boot && last.local_us != heartbeat.local_us;
    if (same_clock ? heartbeat.local_us < last.local_us : sent_us < last.sent_us) continue;
    unsettle(node);
    ++heard;
    if (now - last.sent() >= timers::kOverdueAfter) {
      note_return(last, now);
      if (last.exists() && now - plant_time(sent_us) < timers::kOverdueAfter)
        std::tie(dates_.returned_at, dates_.left_at, dates_.left_controller) =
            std::tuple(now, last.sent(), last.controller);
    }
    dates_.newest_word = std::max(dates_.newest_word, plant_time(sent_us));
    if (last.boot != boot && last.has_lease(now))
      last.restarted_us = std::min(sent_us, micros(last.sent() + timers::kHeartbeatEvery));
    if (!last.source.holds_for(heartbeat.digest, *heartbeat.plant_us, sent_us))
      changed |= read(plant, node, statement ? *statement : statement.emplace(plant, heartbeat, sent_us));
    last.read_at = now;
    last.relayed.clear();
    if (heartbeat.links.relay_key) relay_keys_.hear({node, *heartbeat.links.relay_key, sent_us});
    // A stall at one end of a link, and then one at the other, make one long silence.
    last.is_behind = heartbeat.links.is_behind || heartbeat.links.surprise_us > 0;
    if (heartbeat.links.surprise_us > 0 && plant_time(sent_us) > dates_.last_surprise) {
      if (plant_time(sent_us) - dates_.last_surprise >= timers::kStallsFade)
        dates_.first_surprise = plant_time(sent_us);
      dates_.last_surprise = plant_time(sent_us);
    }
    last.boot = boot;
    last.local_us = heartbeat.local_us;
    last.sent_us = sent_us;
    last.controller = heartbeat.controller;
  }
  if (heard > 0 && heard == heartbeat.links.nodes.size()) settle(heartbeat.links.nodes);
  return changed;
}

}  // namespace hollowmere::health

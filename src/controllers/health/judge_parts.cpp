#include "health/judge_parts.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/sorted.h"
#include "model/probes.h"
#include "model/timers.h"

namespace hollowmere::health {
namespace {

using protocol::LinkReport;
using protocol::LinkState;
using NodeSet = absl::flat_hash_set<NodeIndex>;

// Another agent's node with which a node exchanges keep-alives, over a cable or over a way across passive switches.
struct Neighbour {
  NodeIndex node;
  Verdict link;
  bool is_starting = false;  // it says nothing of that link either way
  bool is_missed = false;    // the last heartbeat of the first node reported their link as silent
};

// What passes one passive switch.
struct Crossings {
  bool has_keep_alives = false;            // between two agents that are alive
  std::vector<const KnownWay*> stretches;  // complete only without those
};

// For the newest word through one controller, among the nodes before `next`.
struct Search {
  NodeIndex next = 0;
  PlantTime newest = plant_time(-kNever);
};

// An agent needs as long to trust a device, and a busy host misses no answers for so long.
constexpr Duration kUnwatchedAfter = std::chrono::seconds(2);

bool has_agent(const Plant& plant, NodeIndex node) { return !plant.is_passive(node) && !plant.is_hosted(node); }

bool is_home(const Plant& plant, NodeIndex node) {
  return plant.has_part(node_part(node)) && has_agent(plant, node) && plant.home(node) == node;
}

// All conditions short of silence let a message pass.
Condition silence_of(Condition condition) { return is_silent(condition) ? condition : Condition::healthy; }

// Only cables between agents and ways are witnessed. Nodes are judged from them, and from when their agents were last
// heard.
class Evaluation {
 public:
  Evaluation(const Plant& plant, const Evidence& evidence, const SharedVector<Health>& present, const Scope& scope,
             PlantTime now, const PassiveEvidence* passive)
      : plant_(plant), passive_(passive), evidence_(evidence), present_(present), scope_(scope), now_(now) {
    judge_links();
    find_missed_agents();
    find_paths();
    list_last_words();
    of_note_.insert(scope_.unheard.begin(), scope_.unheard.end());
    of_note_.insert(not_alive_.begin(), not_alive_.end());
    if (passive_ == nullptr) return;
    judge_passive_parts();
    note_hosted_devices();
  }

  [[nodiscard]] ledger::SetHealth verdicts() const {
    ledger::SetHealth set;
    const auto add = [&](PartIndex part, const Verdict& verdict) {
      if (verdict.condition != present_[part].condition && plant_.has_part(part))
        set.verdicts.push_back({part, verdict.condition, micros(verdict.since)});
    };
    for (const LinkIndex link : judged_links_) add(link_part(link), verdict_on(link));
    for (const NodeIndex node : of_note_) {
      if (!plant_.is_passive(node))
        add(node_part(node), plant_.is_hosted(node) ? judge_hosted_device(node) : judge_node(node));
    }
    for (const auto& [part, verdict] : passive_verdicts_.parts) {
      if (!is_link_part(part)) add(part, verdict);
    }
    set.ways = passive_verdicts_.ways;
    return set;
  }

 private:
  [[nodiscard]] Verdict present(PartIndex part) const {
    return {present_[part].condition, plant_time(present_[part].since_us)};
  }
  [[nodiscard]] Duration unheard_for(NodeIndex node) const { return now_ - evidence_.of(node).sent(); }
  [[nodiscard]] bool is_heard(NodeIndex node) const { return evidence_.of(node).is_heard(now_); }
  [[nodiscard]] bool has_lease(NodeIndex node) const { return evidence_.of(node).has_lease(now_); }
  [[nodiscard]] Verdict verdict_on(LinkIndex link) const {
    const auto found = links_.find(link);
    return found == links_.end() ? Verdict{} : found->second;
  }
  // Healthy unless the node's agent is missed.
  [[nodiscard]] Condition absence_of(NodeIndex node) const {
    const auto found = missed_.find(node);
    return found == missed_.end() ? Condition::healthy : found->second;
  }
  // Nothing if there is no path at all.
  [[nodiscard]] std::optional<Condition> path_to(NodeIndex node) const {
    const auto found = paths_.find(node);
    if (found != paths_.end()) return found->second;
    return has_agent(plant_, node) ? std::optional(Condition::healthy) : std::nullopt;
  }

  [[nodiscard]] bool is_informed() const { return evidence_.is_informed(); }
  // One that had been missed before the roll call is in no queue, so it gets no new lease from the others' answers.
  [[nodiscard]] bool is_awaited(NodeIndex node) const {
    return evidence_.awaits(node, now_) && !(is_informed() && is_silent(present(node_part(node)).condition));
  }

  [[nodiscard]] const LinkReport* report_of(NodeIndex witness, LinkIndex link) const {
    return has_lease(witness) ? evidence_.of(witness).report_on(link) : nullptr;
  }
  // A witness that has just started says nothing of its link either way.
  [[nodiscard]] bool is_starting(NodeIndex witness, LinkIndex link) const {
    const LinkReport* report = report_of(witness, link);
    return report != nullptr && report->state == LinkState::starting;
  }

  // Whether `test` holds for any neighbour, on any of its links or ways. A server has ways to hundreds, and reading
  // their words is most of a judgement's work. So only those are read whose far node `is_wanted`.
  bool any_neighbour(NodeIndex node, const auto& is_wanted, const auto& test) const {
    const auto says = [](const LinkReport* report, LinkState state) {
      return report != nullptr && report->state == state;
    };
    for (const Plant::Port& port : plant_.ports(node)) {
      if (!plant_.is_paced(port.out) && is_wanted(port.to) &&
          test(Neighbour{port.to, verdict_on(port.link), is_starting(port.to, port.link),
                         says(evidence_.of(node).report_on(port.link), LinkState::silent)}))
        return true;
    }
    if (passive_ == nullptr) return false;
    for (const KnownWay* way : passive_->words.ways().on(node_part(node))) {
      const NodeIndex other = way->ends[way->ends[0] == node ? 1 : 0];
      if (way->is_stretch || way->settled_uses == 0 || !is_wanted(other)) continue;
      const bool has_not_started =
          evidence_.of(other).exists()
              ? has_lease(other) && says(report_on(evidence_, *way, other), LinkState::starting)
              : evidence_.of(node).exists();
      if (test(Neighbour{other, judge_way(*way), has_not_started,
                         says(report_on(evidence_, *way, node), LinkState::silent)}))
        return true;
    }
    return false;
  }

  // Calls `visit` with the far node of each link and way, and reads no word.
  void for_each_far_node(NodeIndex node, const auto& visit) const {
    const auto pass_over = [&](NodeIndex other) {
      visit(other);
      return false;
    };
    any_neighbour(node, pass_over, [](const Neighbour&) { return false; });
  }

  [[nodiscard]] absl::InlinedVector<Neighbour, 8> neighbours_of(NodeIndex node) const {
    absl::InlinedVector<Neighbour, 8> all;
    const auto add = [&](const Neighbour& other) {
      all.push_back(other);
      return false;
    };
    any_neighbour(
        node, [](NodeIndex) { return true; }, add);
    return all;
  }

  // As a link between its two agents. With no word from either, it is as silent as they have been.
  [[nodiscard]] Verdict judge_way(const KnownWay& way) const {
    const WayWord& word = passive_->words.of(way);
    const Verdict ends =
        std::ranges::max({present(node_part(way.ends[0])), present(node_part(way.ends[1]))}, {}, &Verdict::condition);
    if (word.kind == WayWord::none && is_silent(ends.condition)) return ends;
    if (!word.is_silent() || !(is_silent(ends.condition) || passive_->words.is_ripe(word.since))) return {};
    return {evidence_.condition_for(word.said - word.since), word.since};
  }

  void judge_links() {
    for (const PartIndex part : scope_.unwell) {
      if (present_[part].condition == Condition::healthy || !plant_.has_part(part)) continue;
      const std::uint32_t index = index_of_part(part);
      if (is_link_part(part) ? plant_.is_paced(link_resource(index, false)) : plant_.is_passive(index)) {
        unwell_passive_parts_.push_back(part);
      } else if (is_link_part(part)) {
        judged_links_.emplace_back(index);
      } else {
        of_note_.insert(index);
      }
    }
    for (const NodeIndex node : evidence_.reporters()) {
      for (const LinkReport& report : evidence_.of(node).reports) {
        if (!report.way && !plant_.is_paced(link_resource(report.link, false))) judged_links_.push_back(report.link);
        if (report.way && is_long_unanswered(report)) of_note_.insert(plant_.to(report.way->last));
      }
    }
    sort_and_drop_repeats(judged_links_);
    for (const LinkIndex link : judged_links_) set_link(link, judge_link(link));
  }

  void set_link(LinkIndex link, const Verdict& verdict) {
    links_[link] = verdict;
    if (is_silent(verdict.condition)) of_note_.insert({plant_.links()[link].a, plant_.links()[link].b});
  }

  // A host has pinged along that stretch in vain, but has never had enough answers to call that a silence.
  [[nodiscard]] bool is_long_unanswered(const LinkReport& report) const {
    return report.state == LinkState::starting && report.since_us != 0 &&
           plant_.is_hosted(plant_.to(report.way->last)) && now_ - plant_time(report.since_us) >= kUnwatchedAfter;
  }

  // A link is what the worse of its ends says. With no word from either, it stays as it is.
  [[nodiscard]] Verdict judge_link(LinkIndex link) const {
    const Verdict was = present(link_part(link));
    std::optional<Verdict> worst;
    for (const NodeIndex end : {plant_.links()[link].a, plant_.links()[link].b}) {
      const std::optional<Verdict> word = word_of(end, link, was);
      if (word && (!worst || word->condition > worst->condition)) worst = word;
    }
    if (worst && is_silent(worst->condition)) return *worst;
    if (!worst && has_died_with_an_end(link, was)) return {Condition::failed, was.since};
    return judge_unkeyed(link, was).value_or(worst.value_or(was));
  }

  // Its witnesses have fallen silent before their word was final, and chains would wait for that word for ever.
  [[nodiscard]] bool has_died_with_an_end(LinkIndex link, const Verdict& was) const {
    const Link& ends = plant_.links()[link];
    const auto has_failed = [&](NodeIndex end) { return present_[node_part(end)].condition == Condition::failed; };
    return is_silent(was.condition) && is_informed() && !has_lease(ends.a) && !has_lease(ends.b) &&
           (has_failed(ends.a) || has_failed(ends.b));
  }

  // The node's own verdict need not show it. Nobody may have missed the old process, or a neighbour may have vouched
  // for the new one before that has spoken.
  [[nodiscard]] Verdict silence_before_restart(NodeIndex node) const {
    const Verdict own = present(node_part(node));
    const PlantTime ended = plant_time(evidence_.of(node).restarted_us);
    const bool is_recent = now_ - ended < timers::kLease + timers::kNewcomerGrace;
    return is_recent && !is_silent(own.condition) ? Verdict{Condition::suspect, ended} : own;
  }

  // An agent that has restarted has a new key, and a neighbour that is out of touch cannot learn it. So their link has
  // been silent since the old process ended, though that neighbour's last word vouches for it.
  [[nodiscard]] std::optional<Verdict> judge_unkeyed(LinkIndex link, const Verdict& was) const {
    const Link& ends = plant_.links()[link];
    for (const auto& [end, other] : {std::pair(ends.a, ends.b), std::pair(ends.b, ends.a)}) {
      const Verdict silence = is_silent(was.condition) ? was : silence_before_restart(end);
      if (!is_silent(silence.condition) || !is_starting(end, link) || !evidence_.of(other).exists() || is_heard(other))
        continue;
      if (!is_informed() || !is_out_of_touch(present(node_part(other)).condition)) return silence;
      return Verdict{std::max(silence.condition, condition_after(evidence_.of(end).sent() - silence.since)),
                     silence.since};
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<Verdict> word_of(NodeIndex end, LinkIndex link, const Verdict& was) const {
    // It has lost the controllers since the silence began, and tells them through its neighbours how that ends.
    if (const auto* relayed = evidence_.of(end).relayed_on(link, std::nullopt, now_);
        relayed != nullptr && is_silent(was.condition)) {
      const Duration age = plant_time(relayed->at_us) - was.since;
      if (relayed->silent_for_us > 0) return Verdict{std::max(was.condition, evidence_.condition_for(age)), was.since};
      if (age >= timers::kHeartbeatEvery) return Verdict{Condition::healthy, now_};
    }
    if (!has_lease(end) || is_starting(end, link)) return std::nullopt;
    const LinkReport* report = report_of(end, link);
    const PlantTime sent = evidence_.of(end).sent();
    // It is from a backlog, in which the word that ends the alarm may come next.
    if (!is_silent(was.condition) && sent < evidence_.roll_called()) return std::nullopt;
    if (report != nullptr && report->state == LinkState::silent) {
      const NodeIndex other = plant_.links()[link].a == end ? plant_.links()[link].b : plant_.links()[link].a;
      // It has yet to hear of the plant in which that device is its own, and misses the device's former agent.
      if (plant_.home(other) == end && evidence_.of(other).exists() &&
          evidence_.of(other).boot != evidence_.of(end).boot)
        return std::nullopt;
      // By now the other end knows of the silence too, so its word alone says whether that goes on.
      if (!is_heard(end) && is_heard(other) &&
          evidence_.of(other).sent() - plant_time(report->since_us) >= timers::kFailAfter)
        return std::nullopt;
      // The first witness dates a silence, so a verdict is the same whoever hears of it, and however late. That date
      // stands, also if the witness then restarts or its clock steps.
      const PlantTime since = is_silent(was.condition) ? was.since : std::min(plant_time(report->since_us), sent);
      if (!is_silent(was.condition) && evidence_.may_be_stall(evidence_.of(end), evidence_.of(other), sent - since))
        return std::nullopt;
      return Verdict{std::max(evidence_.condition_for(sent - since), silence_of(was.condition)), since};
    }
    // The last heartbeat of an agent that died still vouches for its links.
    if (is_silent(was.condition) && sent < was.since + timers::kHeartbeatEvery) return std::nullopt;
    if (report == nullptr) return Verdict{Condition::healthy, now_};
    return Verdict{report->state == LinkState::held ? Condition::held : Condition::degraded, now_};
  }

  // The nodes that were last heard in the same heartbeat as this one, and are joined to it.
  [[nodiscard]] std::vector<NodeIndex> agent_of(NodeIndex start, NodeSet& seen) const {
    std::vector<NodeIndex> nodes{start};
    for (std::size_t next = 0; next < nodes.size(); ++next) {
      for_each_far_node(nodes[next], [&](NodeIndex other) {
        if (share_heartbeat(start, other) && seen.insert(other).second) nodes.push_back(other);
      });
    }
    return nodes;
  }

  [[nodiscard]] bool share_heartbeat(NodeIndex a, NodeIndex b) const {
    if (!evidence_.of(a).exists()) return !evidence_.of(b).exists() && plant_.home(a) == plant_.home(b);
    return evidence_.of(a).boot == evidence_.of(b).boot && evidence_.of(a).sent_us == evidence_.of(b).sent_us;
  }

  // An agent is missed if every neighbour that is heard has lost it, and its heartbeats stopped at the same time.
  // That holds from the first reports on. Returns the best of those links, or healthy if it is not missed.
  // The `fellows` have fallen silent with it, so their last heartbeats do not speak for it.
  [[nodiscard]] Condition missed(const std::vector<NodeIndex>& agent, const NodeSet& fellows = {}) const {
    Condition best = Condition::failed;
    bool together = false;
    bool lacks_a_witness = false;
    Duration longest{};
    PlantTime last_crossed = plant_time(-kNever);
    for (const NodeIndex node : agent) {
      for (const Neighbour& other : neighbours_of(node)) {
        // A switch's own devices notice its failure no sooner than other agents, and must not vouch for it meanwhile.
        if (share_heartbeat(node, other.node) || plant_.home(other.node) == node) continue;
        const Verdict& link = other.link;
        if (!is_silent(link.condition) && fellows.contains(other.node)) continue;
        // With no heartbeat to go by, every link must say so.
        const bool may_wait = is_awaited(node);
        if ((may_wait || !evidence_.of(node).exists()) && !is_silent(link.condition)) return Condition::healthy;
        lacks_a_witness |= !is_silent(link.condition);
        if (!has_lease(other.node) || other.is_starting) continue;
        if (!is_silent(link.condition)) {
          if (is_heard(other.node)) return Condition::healthy;
          continue;
        }
        best = std::min(best, link.condition);
        longest = std::max(longest, now_ - link.since);
        last_crossed = std::max(last_crossed, link.since);
        const Testimony& own = evidence_.of(node);
        const bool outlived_it = other.is_missed || own.sent() > link.since + timers::kHeartbeatEvery;
        together |= !outlived_it && (may_wait || link.since - own.sent() < timers::kOverdueAfter);
      }
    }
    // One cut link is all that there may be to it, and the agent's own report of that may come next.
    if (lacks_a_witness && std::min(longest, unheard_for(agent.front())) < 2 * timers::kHeartbeatEvery)
      return Condition::healthy;
    // Its word has come round by a neighbour that is not heard either.
    const PlantTime fresh = std::max(last_crossed + 2 * timers::kTick, now_ - timers::kLease);
    const bool is_relayed = together && std::ranges::any_of(agent, [&](NodeIndex node) {
                              return std::ranges::any_of(evidence_.of(node).relayed, [&](const auto& report) {
                                return plant_time(report.at_us) > fresh;
                              });
                            });
    return together && !is_relayed ? best : Condition::healthy;
  }

  // A witness misses the agent, which has not spoken since. By now it would have, if it were their link that had
  // failed.
  [[nodiscard]] bool has_fallen_silent(const std::vector<NodeIndex>& agent) const {
    return std::ranges::any_of(agent, [&](NodeIndex node) {
      const Testimony& own = evidence_.of(node);
      const auto is_witness = [&](NodeIndex other) { return is_heard(other) && !share_heartbeat(node, other); };
      return own.exists() && !is_awaited(node) && any_neighbour(node, is_witness, [&](const Neighbour& other) {
               return is_silent(other.link.condition) && now_ - other.link.since >= WayWords::kRipeAfter &&
                      own.sent() <= other.link.since + 2 * timers::kTick;
             });
    });
  }

  // The servers of a room watch each other, so their last heartbeats vouch for each other until they are overdue. They
  // are missed together as soon as no agent outside their group speaks for any of them.
  void find_missed_groups(std::vector<std::vector<NodeIndex>> group) {
    const auto is_vouching = [&](const auto& agent) { return is_heard(agent.front()); };
    std::erase_if(group, [&](const auto& agent) { return !has_lease(agent.front()) || !has_fallen_silent(agent); });
    if (group.size() < 2 || std::ranges::none_of(group, is_vouching)) return;
    NodeSet fellows;
    for (const std::vector<NodeIndex>& agent : group) fellows.insert(agent.begin(), agent.end());
    const auto is_spoken_for = [&](const std::vector<NodeIndex>& agent) {
      if (is_silent(absence_of(agent.front())) || is_silent(missed(agent, fellows))) return false;
      for (const NodeIndex node : agent) fellows.erase(node);
      return true;
    };
    while (std::erase_if(group, is_spoken_for) > 0) continue;
    for (const std::vector<NodeIndex>& agent : group) note_absence(agent, missed(agent, fellows));
  }

  void note_absence(const std::vector<NodeIndex>& agent, Condition condition) {
    if (!is_silent(condition)) return;
    for (const NodeIndex node : agent) missed_.try_emplace(node, condition);
  }

  void find_missed_agents() {
    NodeSet seen;
    std::vector<std::vector<NodeIndex>> agents;
    const auto look_at = [&](NodeIndex end) {
      if (seen.insert(end).second) agents.push_back(agent_of(end, seen));
    };
    for (const LinkIndex link : judged_links_) {
      if (is_silent(verdict_on(link).condition))
        std::ranges::for_each(std::array{plant_.links()[link].a, plant_.links()[link].b}, look_at);
    }
    for (const KnownWay* way : passive_ != nullptr ? passive_->words.unwell() : std::span<const KnownWay* const>()) {
      if (!way->is_stretch && passive_->words.of(*way).is_silent()) std::ranges::for_each(way->ends, look_at);
    }
    for (const std::vector<NodeIndex>& agent : agents) note_absence(agent, missed(agent));
    find_missed_groups(std::move(agents));
  }

  [[nodiscard]] bool is_alive(NodeIndex node) const { return is_heard(node) && !missed_.contains(node); }

  // No path to a node is better than its own witnesses' word.
  [[nodiscard]] bool has_best_path(NodeIndex node) const {
    const std::optional<Condition> path = path_to(node);
    return path && *path <= absence_of(node);
  }

  // Takes the best path that comes by one of its neighbours. Returns whether that is better than the one it had.
  bool improve_path(NodeIndex node) {
    std::optional<Condition>& best = paths_.at(node);
    const std::optional<Condition> before = best;
    const auto may_help = [&](NodeIndex other) {
      const std::optional<Condition> path = path_to(other);
      return path && (!best || *path < *best);
    };
    any_neighbour(node, may_help, [&](const Neighbour& other) {
      const Condition link = silence_of(other.link.condition);
      if (!is_silent(link) && other.is_starting) return false;
      const Condition path = std::max({*path_to(other.node), link, absence_of(node)});
      best = std::min(path, best.value_or(path));
      return has_best_path(node);
    });
    return best != before;
  }

  // For each node, the best path to it from one that is alive. A path is as bad as its worst silence.
  void find_paths() {
    std::ranges::copy(scope_.unheard, std::back_inserter(not_alive_));
    for (const auto& [node, condition] : missed_) not_alive_.push_back(node);
    std::erase_if(not_alive_, [&](NodeIndex node) { return is_alive(node) || !has_agent(plant_, node); });
    sort_and_drop_repeats(not_alive_);
    for (const NodeIndex node : not_alive_) paths_.try_emplace(node);
    // Most have a neighbour that is alive, and are done at the first look.
    for (const NodeIndex node : not_alive_) improve_path(node);
    std::vector<NodeIndex> pending = not_alive_;
    std::erase_if(pending, [&](NodeIndex node) { return has_best_path(node); });
    // Two agents may share many ways, so each node stands in line only once at a time.
    NodeSet in_line(pending.begin(), pending.end());
    for (std::size_t next = 0; next < pending.size(); ++next) {
      const NodeIndex node = pending[next];
      in_line.erase(node);
      if (!improve_path(node)) continue;
      for_each_far_node(node, [&](NodeIndex other) {
        const auto far = paths_.find(other);
        if (far == paths_.end() || has_best_path(other) || (far->second && far->second <= paths_.at(node))) return;
        if (in_line.insert(other).second) pending.push_back(other);
      });
    }
  }

  // Its agent has yet to be started.
  [[nodiscard]] bool is_new(NodeIndex node) const {
    return !evidence_.of(node).exists() && present_[node_part(node)].condition == Condition::unreachable;
  }

  void list_last_words() {
    plant_size_ = scope_.homes;
    for (const NodeIndex node : not_alive_) {
      if (!is_home(plant_, node) || is_heard(node)) continue;
      is_new(node) ? static_cast<void>(--plant_size_) : last_words_.push_back(evidence_.of(node).sent());
    }
    std::ranges::sort(last_words_);
  }

  // Then the controllers may be the island. Regions that fall silent one after another are judged one by one.
  [[nodiscard]] bool fell_silent_with_most_of_the_plant(NodeIndex node) const {
    const PlantTime last = evidence_.of(node).sent();
    const auto together = std::ranges::upper_bound(last_words_, last + timers::kLease) -
                          std::ranges::lower_bound(last_words_, last - timers::kLease);
    return 2 * together > plant_size_;
  }

  // The stretch's host is heard, and no keep-alive at all arrives there, though its pings have been answered since. So
  // neither its cable nor its clock is why it misses the others. When a cable is back, a ping may be first to cross it.
  // Agents without a controller cannot learn a new process's key, so the keep-alives must have stopped with
  // `last_word`, and not with a restart of the host.
  [[nodiscard]] bool is_of_the_last_host(const KnownWay& stretch, PlantTime last_word) const {
    const NodeIndex host = passive_->words.host_of(stretch);
    const Testimony& own = evidence_.of(host);
    const WayWord& pings = passive_->words.of(stretch);
    if (!is_alive(host) || !pings.passes() || own.sent() - plant_time(own.regained_us) < timers::kOverdueAfter)
      return false;
    return std::ranges::all_of(passive_->words.ways().on(node_part(host)), [&](const KnownWay* way) {
      if (way->is_stretch || way->settled_uses == 0) return true;
      const LinkReport* report = report_on(evidence_, *way, host);
      if (report == nullptr || report->state != LinkState::silent || report->loss_ppm != protocol::kAllLostPpm)
        return false;
      const PlantTime since = plant_time(report->since_us);
      return pings.said - since >= timers::kDownAfter && since < last_word + timers::kOverdueAfter &&
             since > plant_time(own.restarted_us) + timers::kLease + timers::kNewcomerGrace;
    });
  }

  // The controllers are no island for a node if they hear that packets cross its passive switch. One agent's word on
  // its keep-alives is not enough, since its own cable or clock may be all that is wrong, or was until a moment ago.
  [[nodiscard]] bool is_on_a_switch_that_works(NodeIndex node) const {
    const auto works = [&](const Plant::Port& port) {
      if (!plant_.is_passive(port.to)) return false;
      const Crossings& ways = crossings_of(port.to);
      return ways.has_keep_alives || std::ranges::any_of(ways.stretches, [&](const KnownWay* stretch) {
               return is_of_the_last_host(*stretch, evidence_.of(node).sent());
             });
    };
    return passive_ != nullptr && std::ranges::any_of(plant_.ports(node), works);
  }

  // All agents on a switch ask this, so it is worked out once.
  [[nodiscard]] const Crossings& crossings_of(NodeIndex passive_switch) const {
    const auto [entry, is_new] = crossings_.try_emplace(passive_switch);
    Crossings& found = entry->second;
    if (!is_new) return found;
    for (const KnownWay* way : passive_->words.ways().on(node_part(passive_switch))) {
      if (way->is_stretch) {
        found.stretches.push_back(way);
      } else if (is_alive(way->ends[0]) && is_alive(way->ends[1]) && passive_->words.of(*way).passes()) {
        found.has_keep_alives = true;
        break;
      }
    }
    return found;
  }

  // Nobody has been heard through its controller since, so that may be what has fallen silent.
  [[nodiscard]] bool may_be_changing_controller(NodeIndex node) const {
    const Testimony& last = evidence_.of(node);
    if (!last.controller || unheard_for(node) >= timers::kFailover) return false;
    // If that controller works, one of the first few agents shows it.
    auto& [next, newest] = heard_through_[*last.controller];
    for (; newest <= last.sent() + timers::kHeartbeatEvery; ++next) {
      if (next == plant_.nodes().size()) return newest != plant_time(-kNever);
      const Testimony& other = evidence_.of(next);
      if (other.controller == last.controller && is_home(plant_, next)) newest = std::max(newest, other.sent());
    }
    return false;
  }

  [[nodiscard]] Verdict best_link(NodeIndex node) const {
    std::optional<Verdict> best;
    for (const Plant::Port& port : plant_.ports(node)) {
      if (const Verdict link = verdict_on(port.link); !best || link.condition < best->condition) best = link;
      if (!is_silent(best->condition)) break;
    }
    return best.value_or(Verdict{});
  }

  // A node is no better than its best link, even if its agent is heard.
  [[nodiscard]] Verdict judge_node(NodeIndex node) const {
    const Verdict link = best_link(node);
    const Verdict own = is_alive(node) ? Verdict{Condition::healthy, now_} : judge_silent_node(node);
    // The doubt about its links has lost its witnesses, so it would never end.
    if (own.condition == Condition::unheard && link.condition != Condition::failed) return own;
    return silence_of(link.condition) > own.condition ? link : own;
  }

  [[nodiscard]] bool has_bad_ways() const {
    return passive_ != nullptr && !(passive_->bad_ways.empty() && passive_verdicts_.ways.empty());
  }

  // Healthy unless the stretch has a silence of its own, with the verdicts that are being made.
  [[nodiscard]] Verdict own_silence(const KnownWay& stretch) const {
    const ledger::BadWay* bad = ledger::find_bad_way(passive_verdicts_.ways, stretch.name);
    if (bad == nullptr) bad = ledger::find_bad_way(passive_->bad_ways, stretch.name);
    return bad != nullptr && is_silent(bad->condition) ? Verdict{bad->condition, plant_time(bad->since_us)} : Verdict{};
  }

  [[nodiscard]] Verdict worst_part(const KnownWay& way) const {
    return present(std::ranges::max(way.parts, {}, [&](PartIndex part) { return present_[part].condition; }));
  }

  // Whether a host misses the device. A part in doubt explains that, unless the device was silent already.
  [[nodiscard]] bool is_missed_by_a_host(NodeIndex device) const {
    return std::ranges::any_of(probes_of(plant_).stretches_at(device), [&](const Way& name) {
      const KnownWay& way = *passive_->words.ways().find(name);
      const WayWord& word = passive_->words.of(way);
      // The ledger's word stands for a host that has yet to answer the roll call.
      const bool is_missed = word.kind == WayWord::none ? is_awaited(passive_->words.host_of(way)) : word.is_silent();
      return is_missed && is_silent(own_silence(way).condition) &&
             (worst_part(way).condition < Condition::doubted || is_silent(present(node_part(device)).condition));
    });
  }

  // One that passes a part in doubt says nothing against its device. But while a host misses the device, only an answer
  // speaks for it: a stretch without one neither ends the device's silence, nor is any better than its own parts.
  [[nodiscard]] Verdict judge_stretch(NodeIndex device, const KnownWay& way) const {
    const Verdict own = own_silence(way);
    const Verdict part = worst_part(way);
    if (is_silent(own.condition) && part.condition < Condition::doubted) return own;
    if (passive_->words.of(way).passes() || !is_missed_by_a_host(device)) return {};
    Verdict was = present(node_part(device));
    if (is_silent(was.condition)) was.condition = std::max(was.condition, evidence_.condition_for(now_ - was.since));
    const Verdict worse = std::ranges::max({was, part}, {}, &Verdict::condition);
    return is_silent(worse.condition) ? worse : Verdict{};
  }

  // The best of the stretches between the two.
  [[nodiscard]] Verdict best_stretch(NodeIndex device, NodeIndex host) const {
    std::optional<Verdict> best;
    for (const Way& name : has_bad_ways() ? probes_of(plant_).stretches_at(device) : std::span<const Way>()) {
      const KnownWay& way = *passive_->words.ways().find(name);
      if (std::ranges::count(way.ends, host) == 0) continue;
      const Verdict own = judge_stretch(device, way);
      if (!best || own.condition < best->condition) best = own;
    }
    return best.value_or(Verdict{});
  }

  // It is no better than its switch, or than the best of its hosts that it answers.
  [[nodiscard]] Verdict judge_hosted_device(NodeIndex device) const {
    std::optional<Verdict> best;
    for (const NodeIndex host : plant_.nodes()[device].hosts) {
      const Verdict own = std::ranges::max({judge_node(host), best_stretch(device, host)}, {}, &Verdict::condition);
      if (!best || own.condition < best->condition) best = own;
    }
    const Verdict link = best_link(device);
    if (!best || silence_of(link.condition) > best->condition) return link;
    return is_well(best->condition) && is_unwatched(device) ? Verdict{Condition::unwatched, now_} : *best;
  }

  // It answers none of its hosts, so its death would not be noticed. Only an answer ends that.
  [[nodiscard]] bool is_unwatched(NodeIndex device) const {
    if (passive_ == nullptr) return false;
    bool is_unanswered = present_[node_part(device)].condition == Condition::unwatched;
    for (const Way& name : probes_of(plant_).stretches_at(device)) {
      const KnownWay& way = *passive_->words.ways().find(name);
      if (passive_->words.of(way).passes()) return false;
      const NodeIndex host = passive_->words.host_of(way);
      const LinkReport* report = is_heard(host) ? report_on(evidence_, way, host) : nullptr;
      is_unanswered |= report != nullptr && is_long_unanswered(*report);
    }
    return is_unanswered;
  }

  void judge_passive_parts() {
    absl::btree_map<NodeIndex, Verdict> lost;
    for (const NodeIndex node : not_alive_) {
      const Verdict own = judge_silent_node(node);
      if (is_silent(own.condition) && plant_.has_part(node_part(node))) lost.emplace(node, own);
    }
    passive_verdicts_ = judge_passive(*passive_, evidence_, present_, unwell_passive_parts_, lost, now_);
    for (const auto& [part, verdict] : passive_verdicts_.parts) {
      if (!is_link_part(part)) continue;
      set_link(judged_links_.emplace_back(index_of_part(part)), verdict);
    }
  }

  // Those with a host of note, or a bad stretch.
  void note_hosted_devices() {
    std::vector<NodeIndex> ends;
    const auto note_ends = [&](const Way& way) {
      ends.insert(ends.end(), {plant_.from(way.first), plant_.to(way.last)});
    };
    for (const NodeIndex node : of_note_) std::ranges::for_each(probes_of(plant_).stretches_at(node), note_ends);
    std::ranges::for_each(passive_verdicts_.ways, note_ends, &ledger::BadWay::way);
    std::ranges::for_each(passive_->bad_ways, note_ends, &ledger::BadWay::way);
    for (const NodeIndex end : ends) {
      if (plant_.is_hosted(end)) of_note_.insert(end);
    }
  }

  // An agent that is out of touch works on until its ways fall silent, and no link's verdict has that date.
  [[nodiscard]] PlantTime last_sign_of_life(NodeIndex node, PlantTime heard) const {
    if (passive_ == nullptr) return heard;
    for (const KnownWay* way : passive_->words.ways().on(node_part(node))) {
      const WayWord& word = passive_->words.of(*way);
      if (word.is_silent() && way->settled_uses > 0) heard = std::max(heard, word.since);
    }
    return heard;
  }

  // Its cables have no verdicts that would speak for it, and its ways would be blamed one by one in its place.
  [[nodiscard]] bool is_missed_on_a_way(NodeIndex node) const {
    return passive_ != nullptr &&
           std::ranges::any_of(passive_->words.ways().on(node_part(node)), [&](const KnownWay* way) {
             return !way->is_stretch && passive_->words.of(*way).is_silent();
           });
  }

  // Each device that it hosts asks this too, so it is worked out once.
  [[nodiscard]] Verdict judge_silent_node(NodeIndex node) const {
    const auto [entry, is_new] = silent_nodes_.try_emplace(node);
    if (is_new) entry->second = weigh_silence_of(node);
    return entry->second;
  }

  [[nodiscard]] Verdict weigh_silence_of(NodeIndex node) const {
    const Verdict was = present(node_part(node));
    const Testimony& last = evidence_.of(node);
    // A controller that has restarted goes on from the date of a silence that the ledger has.
    const PlantTime since = last.exists()              ? last.sent()
                            : is_silent(was.condition) ? was.since
                                                       : evidence_.roll_called();
    const Duration silence = now_ - since;
    if (is_awaited(node) && !is_informed() && !is_silent(absence_of(node))) return was;

    const bool island = fell_silent_with_most_of_the_plant(node);
    // If the controllers may be the island, only the word of a node's own witnesses counts.
    // So too while it may only be on its way here, after the controller that relayed it has gone.
    const bool has_only_witnesses = !last.exists() && is_missed_on_a_way(node);
    const bool may_be_in_line = evidence_.may_be_in_line(node, now_) && !has_only_witnesses;
    const bool may_wait = (may_be_in_line || may_be_changing_controller(node)) && !is_silent(was.condition);
    const bool goes_by_paths = is_informed() && !may_wait && (!island || is_on_a_switch_that_works(node));
    const Condition path = goes_by_paths ? path_to(node).value_or(absence_of(node)) : absence_of(node);
    // Its word may be waiting to be read. If all its neighbours miss it, it takes no grant, but its chains stay.
    // That ends when their word is final, unless it is this controller that has been away. Ways have no verdicts that
    // would move the chains, as cables do. So after a restart their witnesses' word counts for the node.
    if (is_awaited(node) && !(has_only_witnesses && is_silent(path)) &&
        !(absence_of(node) == Condition::failed && evidence_.has_heard_since_own_absence(node)))
      return is_silent(absence_of(node)) && !is_silent(was.condition) ? Verdict{Condition::unreachable, since} : was;
    if (is_silent(path)) {
      const Condition floor = has_lease(node) ? Condition::suspect : silence_of(was.condition);
      return {std::max(floor, std::min(path, condition_after(silence))), last_sign_of_life(node, since)};
    }
    if (has_lease(node)) return {Condition::healthy, now_};
    const bool reached = path_to(node) == Condition::healthy;
    if (silence < timers::kLease || evidence_.may_be_in_line(node, now_) ||
        (was.condition == Condition::healthy && evidence_.may_follow_a_return(node, now_)) ||
        (was.condition == Condition::failed && !reached))
      return was;

    const auto is_one_heard = [&](NodeIndex other) { return is_heard(other); };
    const bool unheard = (island || !path_to(node)) && !is_new(node) &&
                         !any_neighbour(node, is_one_heard, [](const Neighbour&) { return true; });
    return {unheard ? Condition::unheard : Condition::unreachable, since};
  }

  const Plant& plant_;
  const PassiveEvidence* passive_;
  const Evidence& evidence_;
  const SharedVector<Health>& present_;
  const Scope& scope_;
  PlantTime now_;
  std::vector<LinkIndex> judged_links_;  // the others are healthy
  absl::flat_hash_map<LinkIndex, Verdict> links_;
  absl::btree_set<NodeIndex> of_note_;  // the others stay healthy
  absl::flat_hash_map<NodeIndex, Condition> missed_;
  std::vector<NodeIndex> not_alive_;                                // of those that have agents, ascending
  absl::flat_hash_map<NodeIndex, std::optional<Condition>> paths_;  // to those
  std::vector<PartIndex> unwell_passive_parts_;
  PassiveVerdicts passive_verdicts_;
  std::ptrdiff_t plant_size_ = 0;                                     // in switches and edge nodes
  std::vector<PlantTime> last_words_;                                 // of those that are not heard, ascending
  mutable absl::flat_hash_map<std::uint32_t, Search> heard_through_;  // by controller
  mutable absl::flat_hash_map<NodeIndex, Verdict> silent_nodes_;
  mutable absl::flat_hash_map<NodeIndex, Crossings> crossings_;
};

}  // namespace

std::ptrdiff_t count_homes(const Plant& plant) {
  std::ptrdiff_t homes = 0;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) homes += is_home(plant, node) ? 1 : 0;
  return homes;
}

ledger::SetHealth judge_parts(const Plant& plant, const Evidence& evidence, const SharedVector<Health>& present,
                              const Scope& scope, PlantTime now, const PassiveEvidence* passive) {
  return Evaluation(plant, evidence, present, scope, now, passive).verdicts();
}

}  // namespace hollowmere::health

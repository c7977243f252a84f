#include "controller/health_judge.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace hollowmere::controller {
namespace {

// An alarm that came later is from hosts that are stalling. Many such end by themselves, so they get their full time.
constexpr Micros kPromptWithin = 300 * kMillisecond;
// An early verdict waits so long for a witness that is between two controllers.
constexpr Micros kFinalAfter = 1'500 * kMillisecond;
constexpr Micros kUnreachableAfter = kSecond;
// A new leader waits less for a node that its neighbours have given up too, or an election would restart the 2 s.
constexpr Micros kCutOffAfterElection = 300 * kMillisecond;
// How long after a link fell silent its witness has surely noticed.
constexpr Micros kNoticeWithin = 100 * kMillisecond;
// The same for the most patient of witnesses.
constexpr Micros kAllNoticeWithin = 500 * kMillisecond;
constexpr Micros kSettledAfter = 2 * kSecond;

bool is_down(Condition condition) { return condition >= Condition::suspect; }

}  // namespace

// One look at all the evidence.
class HealthJudge::Hearing {
 public:
  Hearing(HealthJudge& judge, const ledger::Tables& tables, const Evidence& evidence, Micros now, Tenure tenure)
      : judge_(judge),
        tables_(tables),
        plant_(*tables.plant),
        now_(now),
        tenure_(tenure),
        speakers_(plant_.nodes().size()),
        mute_(plant_.nodes().size()),
        links_(plant_.links().size()) {
    for (const auto& [first, witness] : evidence.witnesses()) {
      for (const NodeIndex node : witness.report.nodes) {
        const Evidence::Witness*& speaker = speakers_[node];
        if (speaker == nullptr || speaker->report.heard_us < witness.report.heard_us) speaker = &witness;
      }
    }
    for (const auto& [first, witness] : evidence.witnesses()) {
      if (speakers_[first] != &witness) continue;
      hear(witness);
      heard_agents_ += witness.is_fresh(now_) ? 1 : 0;
    }
  }

  ledger::SetHealth verdicts(bool short_of_room) && {
    if (all_is_well()) return {};
    for (LinkIndex link = 0; link < links_.size(); ++link) {
      const Health& health = tables_.health[link_part(link)];
      links_[link] = health.condition;
      if (health.condition == Condition::healthy || charges_.contains(link)) continue;
      review(link, health);
      const bool early = health.condition == Condition::failed && now_ - health.since_us < kFinalAfter;
      if (early) note_early(link);
      if (links_[link] == Condition::suspect || (early && is_down(links_[link])))
        note_doubts(link, {.since_us = health.since_us});
    }
    for (const auto& [link, charge] : charges_) {
      note_doubts(link, charge);
      const bool failed = charge.upheld || (charge.lossy && short_of_room) || links_[link] == Condition::failed;
      if (failed && !charge.upheld) note_early(link);
      rule(link_part(link), failed ? Condition::failed : Condition::suspect, charge.since_us);
    }
    const std::vector<bool> cut_off = find_cut_off();
    for (NodeIndex node = 0; node < speakers_.size(); ++node) judge_node(node, cut_off[node]);
    return std::move(verdicts_);
  }

 private:
  [[nodiscard]] const Evidence::Witness* speaker(NodeIndex node) const { return speakers_[judge_.homes_[node]]; }

  [[nodiscard]] bool speaks(NodeIndex node) const {
    return speaker(node) != nullptr && speaker(node)->is_fresh(now_) && !mute_[node];
  }

  // The usual case, which spares a large plant the walk over every link.
  [[nodiscard]] bool all_is_well() const {
    if (tables_.closed_parts > 0 || !charges_.empty()) return false;
    for (NodeIndex node = 0; node < speakers_.size(); ++node) {
      if (!speaks(node)) return false;
    }
    return true;
  }

  [[nodiscard]] bool heard_after(NodeIndex node, Micros instant) const {
    return speaks(node) && speaker(node)->report.heard_us > instant;
  }

  // When the ledger took the link for suspect, or kNever.
  [[nodiscard]] Micros suspect_since(LinkIndex link) const {
    const auto found = judge_.suspicions_.find(link);
    const Health& health = tables_.health[link_part(link)];
    // After a snapshot the last suspicion on record may be an earlier one.
    const bool current =
        health.condition == Condition::suspect && found != judge_.suspicions_.end() && found->second >= health.since_us;
    return current ? found->second : kNever;
  }

  // Only the witness's own dates count, so it does not matter who has heard it before, or how late.
  void weigh(const protocol::Silence& silence, Micros told_us) {
    const Health& health = tables_.health[link_part(silence.link)];
    const Micros on_record = health.condition == Condition::failed ? health.since_us : suspect_since(silence.link);
    // A witness that has restarted, and so begun again, does not keep the case open for longer.
    const Micros since_us = std::min(silence.since_us, on_record);
    Charge& charge = charges_[silence.link];
    charge.witnesses[silence.witness == plant_.links()[silence.link].b ? 1 : 0] = true;
    charge.since_us = std::min(charge.since_us, since_us);
    charge.upheld |= told_us - since_us >= protocol::kFailAfter;
    charge.lossy |= told_us - since_us >= protocol::kLossAfter && on_record - since_us < kPromptWithin;
  }

  void note_early(LinkIndex index) {
    const Link& link = plant_.links()[index];
    judge_.doubts_.early.insert(judge_.doubts_.early.end(), {link_part(index), node_part(link.a), node_part(link.b)});
  }

  void hear(const Evidence::Witness& witness) {
    for (const NodeIndex node : witness.report.pulse.mute) mute_[node] = true;
    for (const LinkIndex link : witness.report.pulse.content) {
      if (witness.is_fresh(now_)) content_.insert({speaker(plant_.links()[link].a), speaker(plant_.links()[link].b)});
    }
    for (const protocol::Silence& silence : witness.report.pulse.silences) {
      if (speaks(silence.witness)) weigh(silence, witness.report.pulse.plant_us);
    }
  }

  // A node that is heard may still be at fault. Once it misses the link too, it has named the others that it misses.
  void note_doubts(LinkIndex index, const Charge& charge) {
    if (!is_down(tables_.health[link_part(index)].condition)) judge_.doubts_.avoid.push_back(link_part(index));
    const Link& link = plant_.links()[index];
    for (const NodeIndex end : {link.a, link.b}) {
      if (!charge.witnesses[end == link.b ? 1 : 0] && !heard_after(end, charge.since_us + kAllNoticeWithin))
        judge_.doubts_.avoid.push_back(node_part(end));
    }
  }

  // Nobody accuses the link now. That clears it only if a witness is there who would have.
  void review(LinkIndex index, const Health& health) {
    if (health.condition == Condition::held) {
      if (now_ - health.since_us >= protocol::kHoldFor) rule(link_part(index), Condition::healthy, now_);
      return;
    }
    const Link& link = plant_.links()[index];
    const Micros after = std::max(health.since_us + kNoticeWithin, tenure_.in_office_since);
    // An agent that has just started accuses nobody yet, and one that has just moved to another controller is about to
    // be heard again.
    const auto vouches_alone = [&](NodeIndex end, NodeIndex other) {
      return heard_after(end, after) && now_ - speaker(end)->first_heard_us > kSettledAfter && is_unreachable(other);
    };
    if ((heard_after(link.a, after) && heard_after(link.b, after)) || vouches_alone(link.a, link.b) ||
        vouches_alone(link.b, link.a)) {
      const auto sees_it_flap = [&](NodeIndex end) {
        return speaks(end) && std::ranges::count(speaker(end)->report.pulse.flapping, index) > 0;
      };
      rule(link_part(index), sees_it_flap(link.a) || sees_it_flap(link.b) ? Condition::held : Condition::healthy, now_);
    }
  }

  [[nodiscard]] Micros unheard_for(NodeIndex node) const {
    return now_ - std::max(speaker(node) != nullptr ? speaker(node)->report.heard_us : 0, tenure_.serving_since);
  }

  [[nodiscard]] bool is_unreachable(NodeIndex node) const {
    return std::min(unheard_for(node), now_ - tenure_.in_office_since) >= kUnreachableAfter;
  }

  // Elections put this off only once, however many follow each other.
  [[nodiscard]] bool is_lost(NodeIndex node) const {
    const Micros overdue = unheard_for(node) - kUnreachableAfter;
    const Micros watching_since = overdue < kCutOffAfterElection ? tenure_.in_office_since : tenure_.informed_since;
    return mute_[node] || (overdue >= 0 && now_ - watching_since >= kCutOffAfterElection);
  }

  // A silent node's links to nodes that speak, and have had time to form a view.
  struct Borders {
    std::size_t all = 0;
    std::size_t failed = 0;
    bool sudden = false;    // one of them fell silent just when the controllers last heard the node
    bool rumoured = false;  // a silent neighbour has passed on that it misses nobody

    [[nodiscard]] bool closed() const { return all > 0 && failed == all; }
  };

  using SilentAgents = absl::flat_hash_map<const Evidence::Witness*, Borders>;

  // It has lost every other agent, one that is heard among them. Then its own fault explains whom it accuses.
  [[nodiscard]] bool is_at_fault(NodeIndex witness) const {
    bool accuses_the_living = false;
    for (const Plant::Port& port : plant_.ports(witness)) {
      if (speaker(port.to) == speaker(witness)) continue;
      if (!is_down(links_[port.link])) return false;
      accuses_the_living |= speaks(port.to);
    }
    return accuses_the_living;
  }

  void add_borders(NodeIndex node, Borders& borders) const {
    for (const Plant::Port& port : plant_.ports(node)) {
      const Evidence::Witness* far = speaker(port.to);
      borders.rumoured |= far != nullptr && !far->is_fresh(now_) && content_.contains(far);
      if (!speaks(port.to) || std::ranges::binary_search(far->report.pulse.awaited, port.link)) continue;
      ++borders.all;
      // An earlier verdict is not enough: the witness may be the one that had failed, and be back.
      const auto charge = charges_.find(port.link);
      if (charge == charges_.end() || !charge->second.upheld) continue;
      ++borders.failed;
      borders.sudden |=
          speaker(node) != nullptr &&
          std::abs(speaker(node)->report.heard_us - charge->second.since_us) < 2 * protocol::kPulseEvery &&
          !is_at_fault(port.to);
    }
  }

  // Its other neighbours cannot be asked. But it is mute by its agent's own word, or that whole agent fell silent to
  // the controllers and to all witnesses at one moment.
  [[nodiscard]] bool has_vanished(NodeIndex node, const SilentAgents& agents) const {
    Borders own;
    add_borders(node, own);
    if (!own.closed() || speaker(node) == nullptr) return false;
    const Borders& whole = agents.at(speaker(node));
    return mute_[node] || (whole.closed() && whole.sudden && !whole.rumoured);
  }

  [[nodiscard]] std::vector<NodeIndex> silent_region(NodeIndex start, std::vector<bool>& seen) const {
    std::vector<NodeIndex> region{start};
    seen[start] = true;
    for (std::size_t next = 0; next < region.size(); ++next) {
      for (const Plant::Port& port : plant_.ports(region[next])) {
        if (seen[port.to] || speaks(port.to)) continue;
        seen[port.to] = true;
        region.push_back(port.to);
      }
    }
    return region;
  }

  // Silent nodes that can be reached only through failed links. A silent region that no witness borders is unknown.
  [[nodiscard]] std::vector<bool> find_cut_off() const {
    std::vector<bool> cut_off(speakers_.size());
    std::vector<bool> seen(speakers_.size());
    SilentAgents agents;
    for (NodeIndex node = 0; node < speakers_.size(); ++node) {
      if (!speaks(node)) add_borders(node, agents[speaker(node)]);
    }
    for (NodeIndex start = 0; start < speakers_.size(); ++start) {
      if (seen[start] || speaks(start)) continue;
      const std::vector<NodeIndex> region = silent_region(start, seen);
      Borders borders;
      for (const NodeIndex node : region) add_borders(node, borders);
      if (borders.failed == 0 || outnumbers_the_heard(region)) continue;
      // One of them that was heard just now may only be between two controllers, and about to vouch for the others.
      const bool lost = borders.closed() && std::ranges::all_of(region, [&](NodeIndex node) { return is_lost(node); });
      for (const NodeIndex node : region) cut_off[node] = lost || has_vanished(node, agents);
    }
    return cut_off;
  }

  // When two thirds of the agents are silent, it is likelier that the few who speak are the island, and that the rest
  // run on without a controller.
  [[nodiscard]] bool outnumbers_the_heard(const std::vector<NodeIndex>& region) const {
    const auto is_agent = [&](NodeIndex node) {
      return judge_.homes_[node] == node && (speaker(node) == nullptr || speaker(node)->report.nodes.front() == node);
    };
    const auto is_heard = [&](NodeIndex node) { return speaker(node) != nullptr && speaker(node)->is_fresh(now_); };
    const auto silent =
        std::ranges::count_if(region, [&](NodeIndex node) { return is_agent(node) && !is_heard(node); });
    return silent >= 2 * heard_agents_;
  }

  void judge_node(NodeIndex node, bool cut_off) {
    Condition best_link = plant_.ports(node).empty() ? Condition::healthy : Condition::failed;
    for (const Plant::Port& port : plant_.ports(node)) {
      best_link = std::min(best_link, links_[port.link]);
      if (!is_down(best_link)) break;
    }
    if (is_down(best_link)) {
      rule(node_part(node), best_link, now_);
    } else if (speaks(node)) {
      rule(node_part(node), Condition::healthy, now_);
    } else if (cut_off && is_lost(node)) {
      rule(node_part(node), Condition::failed, now_);
    } else if (is_unreachable(node)) {
      rule(node_part(node), Condition::unreachable, now_);
    }
  }

  void rule(PartIndex part, Condition condition, Micros since_us) {
    if (tables_.health[part].condition == condition || !plant_.has_part(part)) return;
    if (is_link_part(part)) links_[index_of_part(part)] = condition;
    verdicts_.verdicts.push_back({part, condition, since_us});
    judge_.grounds_.push_back({plant_.part_id(part), is_link_part(part), condition});
    if (!is_link_part(part)) return cite(index_of_part(part), std::nullopt);
    const Link& link = plant_.links()[index_of_part(part)];
    for (const NodeIndex end : {link.a, link.b}) cite(end, index_of_part(part));
  }

  void cite(NodeIndex node, std::optional<LinkIndex> link) {
    if (speaker(node) == nullptr) return;
    const Report& report = speaker(node)->report;
    Grounds::Word word{plant_.nodes()[node].id, speaker(node)->controller, now_ - report.heard_us};
    for (const protocol::Silence& silence : report.pulse.silences) {
      if (silence.link == link && silence.witness == node) word.silent_us = report.pulse.plant_us - silence.since_us;
    }
    judge_.grounds_.back().words.push_back(std::move(word));
  }

  HealthJudge& judge_;
  const ledger::Tables& tables_;
  const Plant& plant_;
  Micros now_;
  Tenure tenure_;
  std::vector<const Evidence::Witness*> speakers_;  // by home node
  std::ptrdiff_t heard_agents_ = 0;
  std::vector<bool> mute_;
  absl::flat_hash_set<const Evidence::Witness*> content_;
  std::map<LinkIndex, Charge> charges_;
  std::vector<Condition> links_;  // with this hearing's verdicts
  ledger::SetHealth verdicts_;
};

ledger::SetHealth HealthJudge::judge(const ledger::Tables& tables, const Evidence& evidence, Micros now, Tenure tenure,
                                     bool short_of_room) {
  if (plant_ != tables.plant) {
    plant_ = tables.plant;
    homes_.resize(plant_->nodes().size());
    for (NodeIndex node = 0; node < homes_.size(); ++node) homes_[node] = plant_->home(node);
  }
  doubts_ = {};
  grounds_.clear();
  ledger::SetHealth verdicts = Hearing(*this, tables, evidence, now, tenure).verdicts(short_of_room);
  for (std::vector<PartIndex>* parts : {&doubts_.avoid, &doubts_.early}) {
    std::ranges::sort(*parts);
    parts->erase(std::unique(parts->begin(), parts->end()), parts->end());
  }
  return verdicts;
}

}  // namespace hollowmere::controller

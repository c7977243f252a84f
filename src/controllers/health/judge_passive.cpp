#include "health/judge_passive.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <ranges>

#include "health/culprits.h"
#include "model/probes.h"
#include "model/timers.h"

namespace hollowmere::health {
namespace {

using ledger::BadWay;

// The last heartbeats of agents that died together vouch for their ways until they are overdue. Only after that is it
// clear that no part will explain a way's silence.
constexpr Duration kUnexplainedAfter = timers::kOverdueAfter + timers::kHeartbeatEvery;
// By this age even the busiest host has reported a silence. Until then a verdict gives way to a better explanation.
constexpr Duration kAllReportedAfter = timers::kMostPatience + timers::kHeartbeatEvery;
// The last keep-alives over the ways of one failure lie within a tick of each other, or within a stall of a busy host.
constexpr Duration kAtOnce = timers::kHeartbeatEvery;
// Once its last chain has left a silent way, nobody watches it. After this long a chain may try it again.
constexpr Duration kRetryWayAfter = timers::kFailuresCountFor;

class Inquiry {
 public:
  Inquiry(const PassiveEvidence& passive, const Evidence& evidence, const SharedVector<Health>& present,
          const absl::btree_map<NodeIndex, Verdict>& lost, PlantTime now)
      : passive_(passive),
        words_(passive.words),
        plant_(words_.ways().plant()),
        evidence_(evidence),
        present_(present),
        lost_(lost),
        now_(now) {}

  PassiveVerdicts run(std::span<const PartIndex> unwell) && {
    for (const PartIndex part : unwell) examine(part);
    for (const KnownWay* way : words_.unwell()) {
      for (const PartIndex part : way->parts) examine(part);
    }
    for (const auto& [node, verdict] : lost_) {
      for (const KnownWay* way : words_.ways().on(node_part(node))) {
        for (const PartIndex part : way->parts) examine(part);
      }
    }
    for (const auto& [part, view] : views_) out_.parts[part] = verdict_without_blame(part, view);
    blame_for_broken_ways();
    for (const auto& [part, view] : views_) {
      end_doubt_of_host(part, view);
      renew_doubt_of_host(part);
    }
    for (const auto& [part, view] : views_) {
      if (!is_link_part(part) && is_dark(part) && !is_silent(verdict(part).condition))
        judge_by_its_agents(index_of_part(part), view);
    }
    blame_for_poor_ways();
    keep_degraded_links();
    for (const auto& [part, view] : views_) {
      if (!is_link_part(part)) pass_on_to_links(index_of_part(part));
    }
    judge_ways();
    return std::move(out_);
  }

 private:
  // What the ways over one part say together.
  struct View {
    WayWord::Kind best = WayWord::none;  // of those that have a word
    bool is_cleared = false;             // a keep-alive has crossed it since any silence that it is blamed for began
    // The rest is complete only if no way passes.
    std::optional<PlantTime> last_broken;  // when the last of its broken ways fell silent
    bool has_lost_agent = false;
    bool is_host_connected =
        false;  // it is the cable of a host whose pings are answered, and whose clock is not at fault
    PlantTime last_crossed = plant_time(-kNever);
    PlantTime said = plant_time(-kNever);  // of the latest report of a silence
  };

  [[nodiscard]] Verdict present(PartIndex part) const {
    return {present_[part].condition, plant_time(present_[part].since_us)};
  }
  [[nodiscard]] Verdict verdict(PartIndex part) const {
    const auto found = out_.parts.find(part);
    return found == out_.parts.end() ? present(part) : found->second;
  }
  [[nodiscard]] bool is_dark(PartIndex part) const { return !WayWord{views_.at(part).best}.passes(); }

  [[nodiscard]] bool has_lost_end(const KnownWay& way) const {
    return lost_.contains(way.ends[0]) || lost_.contains(way.ends[1]);
  }

  // A silence keeps the date that it was first given.
  [[nodiscard]] Verdict aged(const Verdict& was, PlantTime since, PlantTime said) const {
    if (is_silent(was.condition)) since = was.since;
    return {std::max(was.condition, evidence_.condition_for(said - since)), since};
  }

  void examine(PartIndex part) {
    const auto [entry, is_new] = views_.try_emplace(part);
    if (!is_new) return;
    View& view = entry->second;
    const Verdict was = present(part);
    const bool awaits_probes =
        passive_.is_plant_new && (was.condition == Condition::doubted || was.condition == Condition::failed);
    PlantTime last_silence = is_blamed(part) ? was.since : plant_time(-kNever);
    for (const KnownWay* way : words_.ways().on(part)) {
      if (way->is_stretch) continue;
      const WayWord& word = words_.of(*way);
      if (word.kind != WayWord::none && (view.best == WayWord::none || word.kind < view.best)) view.best = word.kind;
      // The last heartbeat before a failure still vouches for its ways.
      view.is_cleared |=
          word.passes() && !awaits_probes && (!is_blamed(part) || word.said >= was.since + timers::kHeartbeatEvery);
      if (view.is_cleared && view.best == WayWord::works) return;
      if (word.kind == WayWord::broken) view.last_broken = std::max(view.last_broken, std::optional(word.since));
      view.has_lost_agent |= has_lost_end(*way);
      if (!word.is_silent()) continue;
      if (way->settled_uses > 0) view.last_crossed = std::max(view.last_crossed, word.since);
      view.said = std::max(view.said, word.said);
      last_silence = std::max(last_silence, word.since);
    }
    if (awaits_probes || !is_dark(part) || !has_passed_a_ping(part, last_silence + timers::kLeastPatience)) return;
    // A ping does not clear its host's own cable. That also stands for the host's clock and its firewall, which can
    // stop keep-alives and let pings through.
    if (const std::optional<NodeIndex> host = agent_on(part)) {
      view.is_host_connected = !refuses_keep_alives(*host, part);
    } else {
      view = {WayWord::works, true};
    }
  }

  // Nothing unless the part is an agent's own cable.
  [[nodiscard]] std::optional<NodeIndex> agent_on(PartIndex part) const {
    if (!is_link_part(part)) return std::nullopt;
    const Link& link = plant_.links()[index_of_part(part)];
    const NodeIndex end = plant_.is_passive(link.a) ? link.b : link.a;
    return plant_.is_passive(end) || plant_.is_hosted(end) ? std::nullopt : std::optional(end);
  }

  // The host's report that the way is silent though its keep-alives arrive, as they do from a wrong clock. Else null.
  [[nodiscard]] const protocol::LinkReport* refusal_on(const KnownWay& way, NodeIndex host) const {
    const protocol::LinkReport* report = way.is_stretch ? nullptr : report_on(evidence_, way, host);
    const bool is_refusal =
        report != nullptr && report->state == protocol::LinkState::silent && report->loss_ppm < protocol::kAllLostPpm;
    return is_refusal ? report : nullptr;
  }
  [[nodiscard]] bool refuses_keep_alives(NodeIndex host, PartIndex cable) const {
    return std::ranges::any_of(words_.ways().on(cable), [&](const KnownWay* way) { return refusal_on(*way, host); });
  }

  // Of parts that the keep-alives cannot tell apart, one that passes pings is the less likely to have failed.
  void prefer_parts_without_pings(Culprit& culprit) const {
    const auto passes_pings = [&](PartIndex part) { return views_.at(part).is_host_connected; };
    if (!std::ranges::all_of(culprit.parts, passes_pings)) std::erase_if(culprit.parts, passes_pings);
  }

  // A host may have no other agent left to hear, so no keep-alive would ever end the doubt about its cable.
  void end_doubt_of_host(PartIndex part, const View& view) {
    const Verdict own = verdict(part);
    if (!view.is_host_connected || own.condition < Condition::doubted) return;
    const bool has_other_explanation = !culprits_.contains(part) && (view.last_broken || view.has_lost_agent);
    if ((own.condition == Condition::doubted && has_other_explanation) || has_lost_only_its_witnesses(part, own.since))
      out_.parts[part] = {Condition::unwatched, now_};
  }

  // When all other servers' cables are cut at once, the switch is blamed at first, and the host's cable with it. So
  // this asks whether each way over that cable has another part, without pings, that is blamed for a silence as old.
  [[nodiscard]] bool has_lost_only_its_witnesses(PartIndex cable, PlantTime since) const {
    const auto explains = [&](PartIndex other) {
      const Verdict its = verdict(other);
      return its.condition >= Condition::doubted && its.since <= since + kAtOnce && views_.contains(other) &&
             !views_.at(other).is_host_connected;
    };
    return std::ranges::all_of(words_.ways().on(cable), [&](const KnownWay* way) {
      return way->is_stretch || has_lost_end(*way) || std::ranges::any_of(way->parts, explains);
    });
  }

  // A witness has come back, and one of the two clocks is wrong. An earlier failure of the way does not tell which.
  void renew_doubt_of_host(PartIndex part) {
    const std::optional<NodeIndex> host = agent_on(part);
    if (!host || !is_dark(part) || !is_well(verdict(part).condition)) return;
    for (const KnownWay* way : words_.ways().on(part)) {
      const protocol::LinkReport* refusal = refusal_on(*way, *host);
      if (refusal == nullptr || words_.of(*way).kind != WayWord::broken || !has_old_failure(*way)) continue;
      const PlantTime since = plant_time(refusal->since_us);
      const auto explains_it = [&](PartIndex other) {
        return is_silent(present_[other].condition) && since - present(other).since <= kAtOnce;
      };
      if (std::ranges::none_of(way->parts, explains_it)) out_.parts[part] = {Condition::doubted, since};
    }
  }

  [[nodiscard]] bool has_passed_a_ping(PartIndex part, PlantTime after) const {
    return std::ranges::any_of(words_.ways().on(part), [&](const KnownWay* way) {
      return way->is_stretch && words_.of(*way).kind == WayWord::works && words_.of(*way).said > after;
    });
  }

  // Only a keep-alive ends a silence or a doubt.
  [[nodiscard]] Verdict verdict_without_blame(PartIndex part, const View& view) const {
    const Verdict was = present(part);
    if (view.is_cleared || !probes_of(plant_).pass(part)) return {Condition::healthy, now_};
    if (!is_dark(part) || was.condition == Condition::doubted) return was;
    // If its witnesses have died before their word was final, chains would wait for that word for ever.
    if (is_silent(was.condition))
      return aged(was, was.since, view.best == WayWord::none && view.has_lost_agent ? now_ : view.said);
    const bool is_hidden =
        view.best == WayWord::none ? view.has_lost_agent : now_ - view.last_crossed >= kUnexplainedAfter;
    return is_hidden || is_out_of_touch(was.condition) ? Verdict{Condition::unwatched, now_} : was;
  }

  // When a part is mended, its ways are heard again one by one. Those that are last must not condemn another part. So a
  // silence counts only from the last time that anything on its way became healthy.
  [[nodiscard]] PlantTime last_recovery(const std::array<NodeIndex, 2>& ends, std::span<const PartIndex> parts,
                                        Duration before_a_return = {}) const {
    PlantTime last = plant_time(-kNever);
    const auto consider = [&](PartIndex part, bool is_back) {
      if (present_[part].condition == Condition::healthy) last = std::max(last, present(part).since);
      if (present_[part].condition >= Condition::doubted && is_back) last = now_;
    };
    for (const auto& [end, cable] : {std::pair(ends[0], parts.front()), std::pair(ends[1], parts.back())})
      consider(node_part(end), !lost_.contains(end) && !plant_.is_hosted(end) && !is_silent(present_[cable].condition));
    last -= before_a_return;
    for (const PartIndex part : parts) consider(part, views_.contains(part) && views_.at(part).is_cleared);
    return last;
  }
  [[nodiscard]] PlantTime silent_since(const KnownWay& way) const {
    return std::max(words_.of(way).since, last_recovery(way.ends, way.parts));
  }

  // The date for a silence that has outlasted the return of one of its agents. As on a cable, it is taken to have
  // lasted through the end of that agent's stall.
  [[nodiscard]] PlantTime date_of(const KnownWay& way) const {
    return std::max(words_.of(way).since, last_recovery(way.ends, way.parts, timers::kMostPatience));
  }

  // What an earlier failure explains says nothing about a new one.
  [[nodiscard]] bool has_old_failure(const KnownWay& way) const {
    return std::ranges::any_of(way.parts, [&](PartIndex part) {
      return is_silent(present_[part].condition) && now_ - present(part).since >= kAllReportedAfter;
    });
  }

  // One failure silences all its ways at once. So ways that fell silent at different times have different culprits,
  // even if one part lies on them all.
  void blame_for_broken_ways() {
    struct Failure {
      std::vector<const KnownWay*> ways;
      std::vector<std::vector<PartIndex>> dark_parts;  // of each
      std::vector<Culprit> culprits;
    };
    std::vector<const KnownWay*> broken;
    std::ranges::copy_if(words_.unwell(), std::back_inserter(broken), [&](const KnownWay* way) {
      return words_.of(*way).kind == WayWord::broken && !has_lost_end(*way) && !has_old_failure(*way);
    });
    const auto onset_of = [&](const KnownWay* way) { return words_.of(*way).since; };
    std::ranges::stable_sort(broken, {}, onset_of);
    std::vector<Failure> failures;
    for (const KnownWay* way : broken) {
      if (failures.empty() || onset_of(way) - onset_of(failures.back().ways.back()) > kAtOnce) failures.emplace_back();
      failures.back().ways.push_back(way);
      std::ranges::copy_if(way->parts, std::back_inserter(failures.back().dark_parts.emplace_back()),
                           [&](PartIndex part) { return is_dark(part); });
    }
    for (Failure& failure : failures) {
      failure.culprits = find_culprits(failure.dark_parts);
      for (Culprit& culprit : failure.culprits) {
        prefer_parts_without_pings(culprit);
        culprits_.insert(culprit.parts.begin(), culprit.parts.end());
      }
    }
    for (const auto& [ways, dark_parts, culprits] : failures) {
      for (const Culprit& culprit : culprits) {
        if (!blame(culprit, ways)) continue;
        for (const std::size_t way : culprit.ways) acquit(dark_parts[way], verdict(culprit.parts.front()).since);
      }
    }
  }

  // Reports that came late have shown a better explanation for the silence that began then.
  void acquit(std::span<const PartIndex> parts, PlantTime since) {
    for (const PartIndex part : parts) {
      const bool is_same_silence = std::chrono::abs(since - present(part).since) < timers::kLeastPatience / 2;
      if (!culprits_.contains(part) && is_blamed(part) && is_same_silence && now_ - since < kAllReportedAfter)
        out_.parts[part] = {Condition::unwatched, now_};
    }
  }

  [[nodiscard]] bool is_blamed(PartIndex part) const { return present_[part].condition >= Condition::doubted; }

  // Whether the ledger blames a part of the way that is neither one of the culprit's nor a link of one of those.
  [[nodiscard]] bool has_other_cause(const KnownWay& way, const Culprit& culprit) const {
    const auto is_own = [&](PartIndex part) { return std::ranges::binary_search(culprit.parts, part); };
    return std::ranges::any_of(way.parts, [&](PartIndex part) {
      if (!is_blamed(part) || is_own(part)) return false;
      if (!is_link_part(part)) return true;
      const Link& link = plant_.links()[index_of_part(part)];
      return !is_own(node_part(link.a)) && !is_own(node_part(link.b));
    });
  }

  // Returns false if it is too early for that, or too late.
  bool blame(const Culprit& culprit, const std::vector<const KnownWay*>& all_ways) {
    const auto ways = culprit.ways | std::views::transform([&](std::size_t index) { return all_ways[index]; });
    const View& view = views_.at(culprit.parts.front());
    PlantTime since = view.last_crossed;
    PlantTime date = since;
    for (const KnownWay* way : ways) {
      // A new grant's way is silent from when it was opened, and may never have worked.
      if (way->settled_uses == 0 && since != plant_time(-kNever)) continue;
      since = std::max(since, silent_since(*way));
      date = std::max(date, date_of(*way));
    }
    // While the ways of a failure come back, those that are left may happen to point at another part. So a new verdict
    // needs a way that nothing else explains yet.
    const bool has_own_way =
        std::ranges::any_of(ways, [&](const KnownWay* way) { return !has_other_cause(*way, culprit); });
    const bool is_due =
        has_own_way && std::ranges::any_of(ways, [&](const KnownWay* way) {
          const PlantTime own = silent_since(*way);
          const PlantTime onset = own >= since - timers::kTick ? own : since;
          return words_.is_ripe(onset) && words_.of(*way).both_said - onset >= timers::kLeastPatience - timers::kTick;
        });
    if (!is_due && !std::ranges::all_of(culprit.parts, [&](PartIndex part) { return is_blamed(part); })) return false;
    for (const PartIndex part : culprit.parts) {
      if (is_due && culprit.is_certain()) out_.parts[part] = aged(present(part), date, view.said);
      if (!culprit.is_certain() && !is_blamed(part)) out_.parts[part] = {Condition::doubted, date};
    }
    if (culprit.is_certain() || !culprit.is_needed) return true;
    // Whichever of these parts has failed, it has cut the stretches that pass them all.
    for (const KnownWay* way : words_.ways().on(culprit.parts.front())) {
      const auto is_on_it = [&](PartIndex part) { return std::ranges::count(way->parts, part) > 0; };
      if (std::ranges::all_of(culprit.parts, is_on_it)) surely_cut_[way] = {WayWord::broken, date, view.said};
    }
    return true;
  }

  // A switch that dies may take its agents' management network with it, and then they seem to have died. One agent's
  // death is no reason to think so, unless a way through the switch broke at the same time.
  void judge_by_its_agents(NodeIndex passive_switch, const View& view) {
    const PartIndex part = node_part(passive_switch);
    const Verdict was = present(part);
    absl::flat_hash_map<std::uint64_t, PlantTime> deaths;  // by process
    bool has_survivor = false;
    bool has_returned = false;
    bool is_implicated = culprits_.contains(part);
    for (const Plant::Port& port : plant_.ports(passive_switch)) {
      is_implicated |= culprits_.contains(link_part(port.link));
      const Testimony& agent = evidence_.of(port.to);
      if (!agent.exists()) continue;
      if (const auto lost = lost_.find(port.to); lost != lost_.end()) {
        deaths[agent.boot] = lost->second.since;
        continue;
      }
      has_survivor = true;
      const Verdict own = present(node_part(port.to));
      has_returned |= own.condition == Condition::healthy && own.since > was.since;
    }
    // Its partners may stay away for good, and it would never get a chain with which to clear the switch.
    if (was.condition == Condition::doubted && has_returned && !view.last_broken)
      out_.parts[part] = {Condition::unwatched, now_};
    if (has_survivor || deaths.empty()) return;
    const auto deaths_at = [&](PlantTime time) {
      return std::ranges::count_if(
          deaths, [&](const auto& death) { return std::chrono::abs(time - death.second) < timers::kOverdueAfter; });
    };
    const PlantTime last = std::ranges::max(deaths | std::views::values);
    if (is_implicated && view.last_broken && words_.is_ripe(*view.last_broken) && deaths_at(*view.last_broken) > 0) {
      out_.parts[part] = aged(was, *view.last_broken, view.said);
    } else if (deaths_at(last) > 1) {
      out_.parts[part] = {Condition::doubted, last};
    }
  }

  // A link is as good as the best way over it. Being held or degraded stops no chain, so a doubt about which link it
  // is needs no condition of its own.
  void blame_for_poor_ways() {
    for (const auto& level :
         {std::pair(WayWord::held, Condition::held), std::pair(WayWord::degraded, Condition::degraded)}) {
      std::vector<std::vector<PartIndex>> poor_links;
      for (const KnownWay* way : words_.unwell()) {
        if (words_.of(*way).kind != level.first) continue;
        std::ranges::copy_if(way->parts, std::back_inserter(poor_links.emplace_back()), [&](PartIndex part) {
          return is_link_part(part) && views_.at(part).is_cleared && views_.at(part).best == level.first;
        });
      }
      for (const Culprit& culprit : find_culprits(poor_links)) {
        for (const PartIndex part : culprit.parts) out_.parts[part] = {level.second, now_};
      }
    }
  }

  // A way that has only just come to be watched seems sound, so it does not clear a degraded link. That stays so while
  // a way over it is degraded for no other link's sake, and until the probes of a new plant have had time to measure.
  void keep_degraded_links() {
    std::vector<PartIndex> kept;
    const auto is_unexplained = [&](const KnownWay* way) {
      return !way->is_stretch && words_.of(*way).kind == WayWord::degraded &&
             worst_of(way->parts) < Condition::degraded;
    };
    for (const auto& [part, view] : views_) {
      if (present(part).condition == Condition::degraded && verdict(part).condition < Condition::degraded &&
          (passive_.are_probes_new || std::ranges::any_of(words_.ways().on(part), is_unexplained)))
        kept.push_back(part);
    }
    for (const PartIndex part : kept) out_.parts[part] = present(part);
  }

  // The links of a switch carry nothing while it is dead. They come back with it, since some may have no witness left.
  void pass_on_to_links(NodeIndex passive_switch) {
    const Verdict own = verdict(node_part(passive_switch));
    const Verdict was = present(node_part(passive_switch));
    if (std::max(own.condition, was.condition) < Condition::doubted) return;
    for (const Plant::Port& port : plant_.ports(passive_switch)) {
      const PartIndex link = link_part(port.link);
      const auto view = views_.find(link);
      const bool is_watched = view != views_.end() && probes_of(plant_).pass(link);
      if (own.condition >= Condition::doubted) {
        const PlantTime since = is_silent(present(link).condition) ? present(link).since : own.since;
        if (own.condition > verdict(link).condition && (is_watched || is_silent(own.condition)))
          out_.parts[link] = {own.condition, since};
      } else if (is_watched && verdict(link).condition >= Condition::doubted && !view->second.last_broken &&
                 std::chrono::abs(present(link).since - was.since) < kUnexplainedAfter &&
                 (!plant_.is_passive(port.to) || verdict(node_part(port.to)).condition < Condition::doubted)) {
        out_.parts[link] = {Condition::unwatched, now_};
      }
    }
  }

  void judge_ways() {
    absl::btree_set<Way> names;
    for (const KnownWay* way : words_.unwell()) names.insert(way->name);
    for (const auto& [way, word] : surely_cut_) names.insert(way->name);
    for (const BadWay& bad : passive_.bad_ways) names.insert(bad.way);
    for (const Way& name : names) {
      const BadWay* listed = ledger::find_bad_way(passive_.bad_ways, name);
      const Verdict was = listed != nullptr ? Verdict{listed->condition, plant_time(listed->since_us)} : Verdict{};
      const KnownWay* way = words_.ways().find(name);
      const Verdict next = way != nullptr ? judge_way(*way, was) : judge_unused_way(name, was);
      if (next.condition == was.condition) continue;
      out_.ways.push_back(
          {name, listed != nullptr ? listed->link : likeliest_link(*way), next.condition, micros(next.since)});
    }
  }

  [[nodiscard]] Condition worst_of(std::span<const PartIndex> parts) const {
    Condition worst = Condition::healthy;
    for (const PartIndex part : parts) worst = std::max(worst, verdict(part).condition);
    return worst;
  }

  // A way needs a condition of its own only if none of its parts or ends has one that makes its chains leave.
  [[nodiscard]] Verdict judge_way(const KnownWay& way, const Verdict& was) const {
    const auto cut = surely_cut_.find(&way);
    const WayWord& word = cut != surely_cut_.end() ? cut->second : words_.of(way);
    const Condition worst = worst_of(way.parts);
    if (word.kind == WayWord::none) {
      const bool is_word_due = way.is_stretch ? evidence_.awaits(words_.host_of(way), now_) : way.settled_uses > 0;
      const bool has_witnesses = is_word_due && !has_lost_end(way);
      return has_witnesses ? was : judge_unused_way(way.name, was);
    }
    if (word.kind == WayWord::degraded && worst < Condition::degraded) return {Condition::degraded, now_};
    if (word.passes()) return {};
    if (is_silent(was.condition)) return aged(was, was.since, word.said);
    const auto is_lost = [&](NodeIndex end) {
      // A hosted device's condition follows from those of its stretches. An agent that is awaited may yet be lost.
      return !plant_.is_hosted(end) &&
             (lost_.contains(end) || is_silent(present_[node_part(end)].condition) ||
              (word.kind == WayWord::missed && !way.is_stretch && evidence_.awaits(end, now_)));
    };
    if (is_silent(worst) || std::ranges::any_of(way.ends, is_lost)) return was;
    if (cut != surely_cut_.end()) return aged(was, word.since, word.said);
    const PlantTime since = silent_since(way);
    const bool is_due = worst == Condition::doubted ? words_.is_ripe(since) : word.said - since >= kUnexplainedAfter;
    return is_due ? aged(was, date_of(way), word.said) : was;
  }

  // Nobody will say how its silence ends, and a chain that has given up its grant may be waiting for the verdict.
  [[nodiscard]] Verdict judge_unused_way(const Way& name, const Verdict& was) const {
    const std::vector<PartIndex> parts = parts_between_ends(plant_, links_of(plant_, name));
    const Duration age = now_ - was.since;
    if (parts.empty() || was.condition == Condition::healthy) return {};
    if (!is_silent(was.condition)) return age < timers::kHoldFor ? was : Verdict{};
    const bool may_be_mended =
        age >= kRetryWayAfter || last_recovery({plant_.from(name.first), plant_.to(name.last)}, parts) > was.since;
    return may_be_mended && worst_of(parts) < Condition::doubted ? Verdict{} : aged(was, was.since, now_);
  }

  // Among equals it is the one in the middle, since a host's own cable is the last to be at fault for just one way.
  // Of a stretch it is the device's cable, which no keep-alive can clear.
  [[nodiscard]] LinkIndex likeliest_link(const KnownWay& way) const {
    PartIndex likeliest = way.parts[way.parts.size() / 4 * 2];
    if (way.is_stretch) likeliest = plant_.is_hosted(way.ends[0]) ? way.parts.front() : way.parts.back();
    for (const PartIndex part : way.parts) {
      if (is_link_part(part) && verdict(part).condition > verdict(likeliest).condition) likeliest = part;
    }
    return index_of_part(likeliest);
  }

  const PassiveEvidence& passive_;
  const WayWords& words_;
  const Plant& plant_;
  const Evidence& evidence_;
  const SharedVector<Health>& present_;
  const absl::btree_map<NodeIndex, Verdict>& lost_;
  PlantTime now_;
  absl::btree_map<PartIndex, View> views_;                    // of every part that a verdict may concern
  absl::flat_hash_map<const KnownWay*, WayWord> surely_cut_;  // by one of several doubted parts
  absl::flat_hash_set<PartIndex> culprits_;                   // of the broken ways
  PassiveVerdicts out_;
};

}  // namespace

PassiveVerdicts judge_passive(const PassiveEvidence& passive, const Evidence& evidence,
                              const SharedVector<Health>& present, std::span<const PartIndex> unwell,
                              const absl::btree_map<NodeIndex, Verdict>& lost, PlantTime now) {
  return Inquiry(passive, evidence, present, lost, now).run(unwell);
}

}  // namespace hollowmere::health
